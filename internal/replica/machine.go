package replica

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/raft"
)

// StateMachine is an application's replicated state. Package afloat gives the rules.
type StateMachine interface {
	Apply(cmd Command) (result []byte)
	Query(query []byte) (result []byte)
	Snapshot() (write func(io.Writer) error)
	Restore(r io.Reader) error
}

// Command is a committed write.
type Command struct {
	Index uint64
	// Level is the group's application level at Index.
	Level uint16
	// Data is valid only during the call.
	Data []byte
}

// Kind is a kind of state machine.
type Kind struct {
	// Name is stored with each group, and must never change.
	Name string
	// Level is the highest application level that this build can apply. 0 means 1.
	Level uint16
	// New makes an empty state machine.
	New func(backend.GroupID) StateMachine
	// Open replaces New for a state machine that keeps its own state on disk. It
	// also returns the Command.Index that the state reflects, which the state
	// machine must store atomically with it, and carry in its snapshots. Commands
	// up to there are not applied again.
	Open func(backend.GroupID) (sm StateMachine, applied uint64, err error)
	// Close, if set, is the last call on a state machine. With removed set, it must
	// delete what it keeps on disk.
	Close func(sm StateMachine, removed bool)
}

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
	kept      uint64
	dissolved bool
}

func (m *machine) open() (err error) {
	switch {
	case m.sm != nil:
	case m.kind.New != nil:
		m.sm = m.kind.New(m.group)
	default:
		if m.sm, m.kept, err = m.kind.Open(m.group); err != nil {
			m.sm = nil
			return fmt.Errorf("open the state machine: %w", err)
		}
	}
	return nil
}

func (m *machine) close(removed bool) {
	if m.sm != nil && m.kind.Close != nil {
		m.kind.Close(m.sm, removed)
	}
	m.sm = nil
}

// apply applies the next entry. A refusal is the answer to the entry's request;
// a fault means that this replica cannot go on.
func (m *machine) apply(e *backend.Entry) (result []byte, refusal, fault error) {
	if m.dissolved {
		return nil, ErrNoReplica, nil
	}
	m.levels = raft.NextLevels(m.levels, e)
	if e.Index != m.applied+1 || !m.levels.Active.Covers(e.Level) {
		return nil, nil, fmt.Errorf("entry %d of level %v cannot follow entry %d at level %v",
			e.Index, e.Level, m.applied, m.levels.Active)
	}
	m.applied = e.Index
	m.dissolved = e.Kind == backend.EntryDissolve
	if !isCommand(e) {
		return nil, nil, nil
	}
	id, data, err := decodeRequest(e)
	if err != nil {
		return nil, ErrInvalid, nil // every replica skips it alike
	}
	run := func() (result []byte, known bool) {
		if e.Index <= m.kept {
			return nil, false // replayed only for the sessions' sake
		}
		return m.sm.Apply(Command{Index: e.Index, Level: m.levels.Active.App, Data: data}), true
	}
	if id.Client == 0 {
		result, _ = run()
		return result, nil, nil
	}
	result, refusal = m.sessions.once(id, data, e.Index, run)
	return result, refusal, nil
}

// aheadOfGroup is the fault of a state machine that claims to have applied an entry
// made since it was opened. To go on would skip the write, and acknowledge it.
func (m *machine) aheadOfGroup(index uint64) error {
	return fmt.Errorf("the state machine has applied entry %d, but the group has only now made entry %d: "+
		"its state is from a log that was lost; move its files away, and start the host again", m.kept, index)
}

// capture returns what writes a snapshot of the present: the sessions, after
// their length, and then the application's bytes.
func (m *machine) capture() func(io.Writer) error {
	head, writeRest := field.AppendBytes(nil, m.sessions.appendTo(nil)), m.sm.Snapshot()
	return func(w io.Writer) error {
		_, err := w.Write(head)
		// Called whatever happened, so that the state machine can let go of its capture.
		if restErr := writeRest(w); err == nil {
			err = restErr
		}
		return err
	}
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
	if header.Index > m.kept {
		if err := m.sm.Restore(r); err != nil {
			return fmt.Errorf("restore the state machine: %w", err)
		}
	}
	m.applied, m.levels = header.Index, header.Levels
	return nil
}
