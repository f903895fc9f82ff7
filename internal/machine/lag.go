package machine

import (
	"io"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/statemachine"
)

// A thin snapshot, which omits the application's state, lets the log be compacted up to its index. So every command up
// to that index must be durable in the state machine's own files. A Sync that returns ErrLags has not made the latest
// commands durable. The machine then keeps the snapshot as a draft, and completes it once a later Sync has passed its
// index. So a state machine that is always somewhat behind still has its log compacted.

// draft is a snapshot without the application's state (a thin one) that cannot be stored yet, because the state machine
// has yet to make its commands durable in its own files.
type draft struct {
	// index is the last entry that the snapshot covers. lastCommand is the last command up to there that the state
	// machine was given.
	index, lastCommand uint64
	// head is the encoded session table as of index.
	head []byte
}

// captureThin is Capture for a snapshot that omits the application's state, and relies on the state machine's own
// files. head is the present session table. If the state machine's Sync has not made the latest commands durable, the
// snapshot is one captured earlier (a draft) instead, or write returns ErrLags.
func (m *Machine) captureThin(head []byte) (write func(io.Writer) error, fault error) {
	durable, fault := m.sync()
	if fault != nil {
		return nil, fault
	}
	ready := &draft{index: m.applied, lastCommand: max(m.lastCommand, m.kept.Index), head: head}
	switch {
	case durable.Index >= ready.lastCommand:
		m.draft = nil
	case m.draft != nil && durable.Index >= m.draft.lastCommand:
		ready, m.draft = m.draft, ready
	default:
		if m.draft == nil {
			m.draft = ready
		}
		return func(io.Writer) error { return statemachine.ErrLags }, nil
	}
	m.capturedAt = ready.index
	return func(w io.Writer) error {
		_, err := w.Write(field.AppendUint(field.AppendUint(ready.head, durable.Index), durable.Term))
		return err
	}, nil
}

// CapturedAt returns the index of the last entry that the last Capture covers. It is below [Machine.Applied] only if
// the state machine's Sync had not made the latest commands durable.
func (m *Machine) CapturedAt() uint64 { return m.capturedAt }
