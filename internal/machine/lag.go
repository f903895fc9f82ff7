package machine

import (
	"io"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/statemachine"
)

// A thin snapshot at some index lets the log be cut there, so every command up to that index must be durable in the state
// machine's files. A Sync that lags cannot promise that for the present. The machine then keeps the snapshot as a draft, and
// completes that draft once a later Sync has passed it. So a state machine that is always somewhat behind still has its log cut.

// draft is a thin snapshot that lacks only the state machine's promise.
type draft struct {
	// index is the last entry that the snapshot covers, and lastCommand the last of those that the state machine was given.
	index, lastCommand uint64
	// head has the session table as of that index.
	head []byte
}

// captureThin is Capture for a thin snapshot, which begins with head if it is of the present.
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

// CapturedAt returns the last entry that the last Capture covers. That is before [Machine.Applied] only if the state machine's Sync lags.
func (m *Machine) CapturedAt() uint64 { return m.capturedAt }
