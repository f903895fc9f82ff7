package replica

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/statemachine"
)

// The application's side is declared, and documented, in package statemachine.
type (
	StateMachine = statemachine.StateMachine
	Command      = statemachine.Command
	Point        = statemachine.Point
	Result       = statemachine.Result
	Kind         = statemachine.Kind
)

// Supports returns the highest level that a release can read for a kind.
func Supports(protocol uint16, kinds []Kind, name string) backend.Level {
	level := backend.Level{Protocol: protocol, App: 1}
	if k := findKind(kinds, name); k != nil {
		level.App = max(1, k.Level)
	}
	return level
}

func findKind(kinds []Kind, name string) *Kind {
	for i := range kinds {
		if kinds[i].Name == name {
			return &kinds[i]
		}
	}
	return nil
}

// machine is a state machine with all that must stay in step with it. It belongs
// to whichever job of its replica is running, never to the shard.
type machine struct {
	kind     *Kind
	group    backend.GroupID
	sm       StateMachine
	sessions *sessions
	levels   backend.Levels
	applied  uint64
	// kept is how far the state machine had come by itself, on its own disk.
	kept uint64
	// lastCommand is the index of the last command that it was given since it was opened or restored, or 0.
	lastCommand uint64
	dissolved   bool
}

func newMachine(kind *Kind, group backend.GroupID, limits *raft.Limits) machine {
	return machine{
		kind: kind, group: group, sessions: &sessions{limits: limits},
		levels: backend.Levels{Active: backend.FirstLevel, Pending: backend.FirstLevel},
	}
}

func (m *machine) open() error {
	switch {
	case m.sm != nil:
		return nil
	case m.kind.New != nil:
		return guard("New", func() error {
			m.sm = m.kind.New(m.group)
			return nil
		})
	}
	return guard("Open", func() error {
		sm, kept, err := m.kind.Open(m.group)
		if err == nil {
			m.sm, m.kept = sm, kept
		}
		return err
	})
}

// close returns an error only if the application panics.
func (m *machine) close(removed bool) error {
	if removed && m.kind != nil && m.kind.Open != nil {
		_ = m.open() // only the machine can delete its files; if they stay, see lineage.go
	}
	sm := m.sm
	if m.sm = nil; sm == nil || m.kind.Close == nil {
		return nil
	}
	return guard("Close", func() error {
		m.kind.Close(sm, removed)
		return nil
	})
}

// checkLevel returns the fault of a command or a snapshot that this build no longer has the code for.
func (m *machine) checkLevel(level uint16, index uint64) error {
	if level >= m.kind.MinLevel {
		return nil
	}
	return fmt.Errorf("the group was at application level %d at entry %d, and this build supports none below %d: "+
		"run the earlier build, raise the level, and take a snapshot on every replica", level, index, m.kind.MinLevel)
}

// aheadOfGroup is the fault of a state machine that claims to have applied an entry
// made since it was opened. To go on would skip the write, and acknowledge it.
func (m *machine) aheadOfGroup(index uint64) error {
	return fmt.Errorf("the state machine has applied entry %d, but the group has only now made entry %d: "+
		"its state is from a log that was lost; move its files away, and start the host again", m.kept, index)
}

// capture returns what writes a snapshot of the present: the sessions, after
// their length, and then the application's bytes or, if it is thin, the index that the machine has made durable.
func (m *machine) capture(thin bool) (write func(io.Writer) error, fault error) {
	head := field.AppendBytes(nil, m.sessions.appendTo(nil))
	if thin {
		durable, fault := m.sync()
		if fault != nil {
			return nil, fault
		}
		return func(w io.Writer) error {
			_, err := w.Write(field.AppendUint(head, durable))
			return err
		}, nil
	}
	writeRest, fault := m.captureState()
	if fault != nil {
		return nil, fault
	}
	return func(w io.Writer) error {
		_, err := w.Write(head)
		// Called whatever happened, so that the state machine can let go of its capture.
		restErr := writeRest(w)
		if err == nil || stackOf(restErr) != nil {
			return restErr
		}
		return err
	}, nil
}

// captureState returns what writes the application's bytes alone.
func (m *machine) captureState() (write func(io.Writer) error, fault error) {
	var unguarded func(io.Writer) error
	fault = guard("Snapshot", func() error {
		unguarded = m.sm.Snapshot(Point{Index: m.applied, Level: m.levels.Active.App})
		return nil
	})
	if fault != nil {
		return nil, fault
	}
	return func(w io.Writer) error { return guard("Snapshot", func() error { return unguarded(w) }) }, nil
}

func (m *machine) restore(header *backend.Snapshot, from io.Reader) error {
	r := bufio.NewReader(from)
	size, err := binary.ReadUvarint(r)
	if err != nil || size > uint64(header.Size) {
		return fmt.Errorf("the snapshot's session table: %w", field.ErrMalformed)
	}
	table := make([]byte, size)
	if _, err := io.ReadFull(r, table); err != nil {
		return err
	}
	if m.sessions, err = decodeSessions(table, m.sessions.limits); err != nil {
		return fmt.Errorf("the snapshot's session table: %w", err)
	}
	if header.Thin {
		promised, err := binary.ReadUvarint(r)
		if err != nil {
			return fmt.Errorf("the thin snapshot's index: %w", field.ErrMalformed)
		}
		if m.kept < promised {
			return fmt.Errorf("it has applied %d, and not %d: %w", m.kept, promised, errLacksState)
		}
	} else if header.Index > m.kept {
		if err := m.checkLevel(header.Levels.Active.App, header.Index); err != nil {
			return err
		}
		at := Point{Index: header.Index, Level: header.Levels.Active.App}
		if err := guard("Restore", func() error { return m.sm.Restore(at, r) }); err != nil {
			return err
		}
		m.lastCommand = 0
	}
	m.applied, m.levels = header.Index, header.Levels
	return nil
}
