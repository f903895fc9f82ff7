// Package machine applies a group's committed entries to the application's state machine.
//
// It owns all that must stay in step with the state machine: the session table that makes a retried request take
// effect once, the active level, the stamp on the state machine's own files, and the contents of a snapshot. It makes
// every call into the application, and turns a panic into an error.
//
// It assumes that it is given only committed entries, in order, by one goroutine at a time. It guarantees that
// replicas which apply the same entries run the same commands and refuse the same ones, and that the application
// never gets bytes that the log or a client still uses. It has no clock and no goroutine.
package machine

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/statemachine"
)

// Machine is one replica's state machine, together with the state that must stay in step with it, such as the session
// table. It has no lock. While one of the replica's background jobs runs, only that job may use it; between jobs, only
// the shard's event loop may.
type Machine struct {
	sample sample

	kind    *statemachine.Kind
	history History
	log     *slog.Logger
	// sm is nil while the machine is closed.
	sm       statemachine.StateMachine
	sessions *sessions
	// diverted, unless nil, is called instead of the state machine's Apply. It is set only on a machine that replays a
	// copy of a log outside any replica: see fork.go.
	diverted func(statemachine.StateMachine, []*statemachine.Command) error
	// requestBase is the offset between log indexes and the session table's indexes. It is a copy of sessions.base that
	// any goroutine may read.
	requestBase atomic.Uint64
	// results holds checksums of the results of the commands that the state machine has run since it was opened or
	// restored.
	results resultTrail
	// layout keeps concurrent queries out while the state machine converts its files to a new feature level. Each query
	// holds it shared, and the Sync that may convert the files holds it exclusively.
	layout sync.RWMutex
	// levels are the group's active and pending feature levels as of the last applied entry.
	levels backend.Levels
	// applied and appliedTerm are the index and term of the last applied entry.
	applied, appliedTerm uint64
	// kept says which history and entries the state machine's own files held when it was opened. Entries up to its
	// index are not applied again.
	kept Stamp
	// lastCommand is the index of the last command or snapshot that the state machine was given since it was opened, or 0.
	lastCommand uint64
	// draft, unless nil, is a snapshot that waits for the state machine to make its commands durable in its own files.
	// capturedAt is the index that the last Capture covers. See lag.go.
	draft      *draft
	capturedAt uint64
	// firstTentative, unless 0, is the index of the first entry that counts as committed only because of a forced
	// recovery.
	firstTentative uint64
	// recovering is set while the first snapshot of a forced recovery is being captured.
	recovering bool
	// dissolved means that the machine has applied the entry that dissolves its group.
	dissolved bool
	// isOrigin means that the group's first snapshot was made from the state machine's present files.
	isOrigin bool
	// removedAt, unless 0, is the index at which the replica was removed in an earlier run: see
	// [Machine.ResumeDeletion].
	removedAt uint64
}

// New returns a closed machine that has applied nothing. If kind is nil, the machine may only be closed.
func New(kind *statemachine.Kind, history History, limits *raft.Limits, log *slog.Logger) *Machine {
	return &Machine{
		kind: kind, history: history, log: log, sessions: &sessions{limits: limits},
		levels: backend.Levels{Active: backend.FirstLevel, Pending: backend.FirstLevel},
	}
}

// Kind returns the kind that New was given. Any goroutine may call it at any time.
func (m *Machine) Kind() *statemachine.Kind { return m.kind }

// IsOpen reports whether the state machine is open.
func (m *Machine) IsOpen() bool { return m.sm != nil }

// Applied returns the index of the last applied entry.
func (m *Machine) Applied() uint64 { return m.applied }

// Level returns the group's feature level, which says what features it may use, as of the last applied entry.
func (m *Machine) Level() backend.Level { return m.levels.Active }

// Kept returns which history and entries the state machine's own files held when it was opened.
func (m *Machine) Kept() Stamp { return m.kept }

// IsDissolved reports whether the machine has applied the entry that dissolves its group.
func (m *Machine) IsDissolved() bool { return m.dissolved }

// Open opens the state machine, unless it is open.
func (m *Machine) Open() error {
	switch {
	case m.sm != nil:
		return nil
	case m.kind.New != nil:
		return guard("New", func() error {
			m.sm = m.kind.New(m.history.Group)
			return nil
		})
	}
	var encoded statemachine.Stamp
	err := guard("Open", func() error {
		sm, stored, err := m.kind.Open(m.history.Group)
		if err == nil {
			m.sm, encoded = sm, stored
		}
		return err
	})
	if err != nil {
		return err
	}
	kept, err := m.readStamp(encoded)
	if kept.Tentative {
		err = Foreign("a forced recovery that did not end has applied entries to them that may never be committed")
	}
	if err != nil {
		return errors.Join(err, m.Close(false))
	}
	m.kept = kept
	return nil
}

// OpenUpTo is Open for a replica that can do without the state machine's files. It quarantines the files, and opens an
// empty state machine, if they are damaged, belong to another history, or go beyond index.
func (m *Machine) OpenUpTo(index uint64) error {
	if m.sm != nil {
		return nil
	}
	err := m.Open()
	if err == nil && m.kept.Index > index {
		err = Foreign("they end with entry %d, and the store, which is new or was restored, with entry %d", m.kept.Index, index)
	}
	if SpoilsFiles(err) {
		if err = m.SetFilesAside(err); err == nil {
			err = m.Open()
		}
	}
	return err
}

// isUnstamped reports whether the state machine keeps files of its own, to which no group has ever applied anything.
func (m *Machine) isUnstamped() bool {
	return m.kind.Open != nil && m.kept == Stamp{} && m.applied == 0
}

// point returns the [statemachine.Point] of the last applied entry.
func (m *Machine) point() statemachine.Point {
	return m.pointAt(backend.Position{Index: m.applied, Term: m.appliedTerm}, m.levels.Active.App)
}

// ErrNotDeleted means that a removed replica's files are still there, and that another Close may delete them.
var ErrNotDeleted = errors.New("the state machine's files are not deleted")

// ResumeDeletion prepares Close to finish deleting the files of a replica that was removed at index, in an earlier run.
// Close keeps files that go beyond that index. They belong to a later replica, and the store that asks for the deletion
// has been restored from an old copy.
func (m *Machine) ResumeDeletion(index uint64) { m.removedAt = index }

// Close closes the state machine. If the replica was removed, the state machine deletes its files.
// Apart from ErrNotDeleted, Close returns an error only if the application panics.
func (m *Machine) Close(removed bool) error {
	if removed && m.kind != nil && m.kind.Open != nil {
		// Only an open state machine can delete its files, and only files of this history may be deleted.
		err := m.Open()
		if IsFault(err) && !SpoilsFiles(err) {
			return fmt.Errorf("%w: %w", ErrNotDeleted, err)
		}
		removed = err == nil && !m.isUnstamped()
		removed = removed && (m.removedAt == 0 || m.kept.Index <= m.removedAt)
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

// checkLevel returns an error if the command or snapshot at index has an application feature level below the lowest
// that this build supports.
func (m *Machine) checkLevel(level uint16, index uint64) error {
	if level >= m.kind.MinLevel {
		return nil
	}
	return fmt.Errorf("the group was at application level %d at entry %d, and this build supports none below %d: "+
		"run the earlier build, raise the level, and take a snapshot on every replica", level, index, m.kind.MinLevel)
}
