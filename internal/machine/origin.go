package machine

import (
	"context"
	"errors"
	"io"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/statemachine"
)

// Every history (incarnation) of a group begins with a full snapshot, its origin. A bootstrap makes the origin from the
// application's first state, and a forced recovery makes it from the state of the one replica that it keeps.

// WriteOrigin opens the machine, and writes the full snapshot with which a bootstrap or a forced recovery begins the
// group's history.
func (m *Machine) WriteOrigin(w io.Writer) error {
	if err := m.Open(); err != nil {
		return err
	}
	m.recovering = m.firstTentative != 0
	write, err := m.Capture(false)
	if m.recovering = false; err != nil {
		return err
	}
	return write(w)
}

// CaptureBehind is Capture for a full snapshot with which a group is restored behind the other groups.
func (m *Machine) CaptureBehind() (write func(io.Writer) error, fault error) {
	at := m.point()
	at.Recovering, at.Behind = true, true
	writeRest, fault := captureBy("Snapshot", func() func(io.Writer) error { return m.sm.Snapshot(at) })
	if fault != nil {
		return nil, fault
	}
	return withHead(field.AppendBytes(nil, m.sessions.appendTo(nil)), writeRest), nil
}

// PrepareBootstrap readies a new machine for WriteOrigin, after which it may only be closed. The group's first snapshot
// will hold what the function first writes. If first is nil, it will hold the state in the state machine's own files.
func (m *Machine) PrepareBootstrap(levels backend.Levels, first func(io.Writer) error) {
	if m.levels = levels; first != nil {
		m.kind, m.sm = &statemachine.Kind{}, firstState(first)
	}
}

// AdoptFiles tells a new machine that the group's first snapshot was made from its state machine's own files. Those
// files do not yet record which group they belong to, so Restore would otherwise quarantine them.
func (m *Machine) AdoptFiles() { m.isOrigin = true }

// firstState is a state machine that can only write a snapshot.
type firstState func(io.Writer) error

func (f firstState) Snapshot(statemachine.Point) func(io.Writer) error { return f }
func (firstState) Apply([]*statemachine.Command) error                 { return errors.ErrUnsupported }
func (firstState) Restore(statemachine.Point, io.Reader) error         { return errors.ErrUnsupported }
func (firstState) Query(context.Context, []byte) ([]byte, error)       { return nil, errors.ErrUnsupported }

// BeginRecovery makes the state machine's files record that the entries from firstTentative on are tentative, since
// only the forced recovery counts them as committed. If the recovery is interrupted, such files are refused.
func (m *Machine) BeginRecovery(firstTentative uint64) { m.firstTentative = firstTentative }

// SkipToFiles advances the applied index to the last entry in the state machine's own files, and sets the given levels,
// if the files hold more than the machine has applied. A forced recovery needs that when the log lacks the files' last
// entries.
func (m *Machine) SkipToFiles(levels backend.Levels) {
	if m.kept.Index > m.applied {
		m.ForgetRequestsUpTo(m.kept.Index) // The session table does not know which requests the files hold.
		m.applied, m.appliedTerm, m.levels = m.kept.Index, m.kept.Term, levels
	}
}

// EndRecovery ends a forced recovery. From then on, the state machine's files record the group's new history
// (incarnation), and no entry counts as tentative.
func (m *Machine) EndRecovery(incarnation backend.Incarnation) {
	m.history.Incarnation, m.firstTentative = incarnation, 0
}
