package hashicorp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
)

// Afloat's store has the snapshot that peers are sent. Each snapshot also passes through the application's snapshot
// store, both when it is taken and when it is restored. That is needed because what an FSM persists need not be what it
// restores: a snapshot store may merge a series of increments into one whole. holding.go says which of the two
// the FSM is given.

// snapshotHeader begins each of the group's snapshots. The FSM's state follows, and after that, in an import, the old log.
type snapshotHeader struct {
	View     view
	Position position
	// State describes the FSM's state that follows. It is zero only in a group's initial snapshot, if nothing was
	// imported from an old snapshot. It may be ahead of Afloat's snapshot, whose log is then skipped up to there.
	State stateInfo
}

// stateInfo describes a snapshot of the FSM, by the application's index and term.
type stateInfo struct {
	Index, Term uint64
	Size        int64
}

// Snapshot takes a snapshot on this server. If it hears from a leader, it also drops the log that the snapshot covers.
func (r *Raft) Snapshot() raft.SnapshotFuture {
	f := &snapshotFuture{future: newFuture(), snaps: r.machine.snaps}
	go func() {
		r.snapshotting.Lock()
		defer r.snapshotting.Unlock()
		before, err := f.snaps.stored.Load(), r.ctx.Err()
		if err == nil && r.leader.Load().host != 0 {
			err = r.snapshotGroup()
		}
		// Afloat takes no snapshot without a quorum, or without a new entry.
		if f.stored = f.snaps.stored.Load(); err == nil && f.stored == before || errors.Is(err, afloat.ErrUnavailable) || errors.Is(err, afloat.ErrNoReplica) {
			f.stored, err = r.machine.snapshotLocally()
		}
		f.finish(r.translate(err))
	}()
	return f
}

// snapshotGroup has Afloat take a snapshot of all that is committed.
func (r *Raft) snapshotGroup() error {
	failure, taken := r.machine.nextFailedSnapshot.Load(), make(chan error, 1)
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	go func() { taken <- r.group.Snapshot(ctx) }()
	select {
	case err := <-taken:
		return err
	case <-failure.done: // Afloat goes on trying, but the caller expects to hear of this attempt.
		return failure.err
	}
}

// snapshotLocally puts the FSM's state into the snapshot store, and not into Afloat's.
func (m *machine) snapshotLocally() (*raft.SnapshotMeta, error) {
	m.persisting.Lock()
	defer m.persisting.Unlock()
	m.mu.Lock()
	store, err := func() (*raft.SnapshotMeta, error) { return nil, raft.ErrNothingNewToSnapshot }, error(nil)
	if m.loaded && m.holds.Index > 0 {
		store, err = m.captureFSM(logEnd{m.holds.Term, max(m.holds.Index, m.capturedAt)}, m.view.Load(), math.MaxUint64)
	}
	if m.mu.Unlock(); err != nil {
		return nil, err
	}
	return store()
}

type snapshotFuture struct {
	*future
	snaps  *snapshotStore
	stored *raft.SnapshotMeta
}

func (f *snapshotFuture) Open() (*raft.SnapshotMeta, io.ReadCloser, error) {
	if err := f.Error(); err != nil {
		return nil, nil, err
	}
	return f.snaps.open(f.stored)
}

// snapshotPeriodically takes snapshots according to SnapshotInterval and SnapshotThreshold, except that Afloat skips a
// log that is very short. Afloat also takes snapshots by itself, by the size of the log.
func (r *Raft) snapshotPeriodically() {
	for last := time.Now(); pause(r.ctx, min(r.conf.Load().SnapshotInterval, r.config.ElectionTimeout)); {
		conf := r.conf.Load()
		if time.Since(last) < conf.SnapshotInterval {
			continue
		}
		if st := r.status(); st.Applied >= st.Snapshot && st.Applied-st.Snapshot >= conf.SnapshotThreshold {
			_ = r.host.SnapshotLongLogs(r.ctx) // It fails only in a shutdown. The host logs a snapshot that fails.
		}
		last = time.Now()
	}
}

func (m *machine) Snapshot(at afloat.Point) func(io.Writer) error {
	defer crashOnPanic()
	if !m.persisting.TryLock() { // Waiting would hold up the replica, and Afloat tries again.
		return func(io.Writer) error { return errors.New("another snapshot is being taken") }
	}
	m.mu.Lock()
	write := m.capture(at)
	m.mu.Unlock()
	return func(w io.Writer) error {
		defer crashOnPanic()
		err := write(w)
		m.persisting.Unlock()
		if err != nil {
			m.nextFailedSnapshot.Swap(newFuture()).finish(err)
		}
		return err
	}
}

func (m *machine) capture(at afloat.Point) func(io.Writer) error {
	h, enough := snapshotHeader{View: *m.view.Load(), Position: m.position}, m.holds.Index
	fail := func(err error) func(io.Writer) error { return func(io.Writer) error { return err } }
	switch {
	case !at.Recovering && m.upload.file != nil: // A recovery ends the term, and with it the upload.
		return fail(errRestoring)
	case at.Recovering && m.tried:
		return fail(errors.New("a Restore has lost its quorum; restart this server, and recover again"))
	case at.Recovering:
		if err := m.disown(); err != nil { // If the recovery is interrupted, its last entries may never be committed.
			return fail(err)
		}
		// The new history records its own servers, and its entries must come after all that the FSM holds.
		enough = m.changedAt.Load()
		h.View.IndexBase = max(at.Index+h.View.IndexBase, m.holds.Index, m.capturedAt) - at.Index
		h.View.History = 1 + rand.Uint64N(math.MaxInt64)
	}
	holds, replacements := m.holds, m.replacements.Load()
	end := logEnd{max(m.position.Term+h.View.TermBase, holds.Term), max(at.Index+h.View.IndexBase, holds.Index, m.capturedAt)}
	store, err := m.captureFSM(end, &h.View, enough)
	if err != nil {
		return fail(err)
	}
	return func(w io.Writer) error {
		stored, err := store()
		if err != nil {
			return err
		}
		meta, state, err := m.snaps.open(stored)
		if err != nil {
			return err
		}
		defer state.Close()
		// A store that is kept in the FSM's own files opens the state as it is by now, and gives the index of that.
		h.State = stateInfo{Index: max(meta.Index, holds.Index), Term: end.Term, Size: meta.Size}
		if meta.Index > end.Index {
			h.State.Term = max(end.Term, meta.Term)
		} else if meta.Index < end.Index {
			h.State.Term = holds.Term
		}
		if err := writeSnapshot(w, h, state); err != nil || m.replacements.Load() == replacements {
			return err
		}
		return errRestoring
	}
}

var errRestoring = errors.New("a Restore is under way")

// captureFSM captures the FSM's state, and returns a function that puts it into the snapshot store. An incremental FSM
// declines if nothing has changed. The function then returns the store's newest snapshot, if its index is enough.
func (m *machine) captureFSM(end logEnd, v *view, enough uint64) (store func() (*raft.SnapshotMeta, error), err error) {
	if m.tried {
		return nil, errRestoring
	}
	captured, declined := m.fsm.Snapshot()
	if declined != nil {
		return func() (*raft.SnapshotMeta, error) {
			if newest, _ := m.snaps.newest(); newest.Index >= max(enough, 1) {
				return newest, nil
			}
			return nil, declined
		}, nil
	}
	m.capturedAt = end.Index
	return func() (*raft.SnapshotMeta, error) {
		defer captured.Release()
		return m.snaps.put(end, v, false, captured.Persist)
	}, nil
}

func writeSnapshot(w io.Writer, h snapshotHeader, state io.Reader) error {
	if err := writeRecord(w, h); err != nil {
		return err
	}
	return copyExactly(w, state, h.State.Size)
}

func copyExactly(w io.Writer, state io.Reader, size int64) error {
	n, err := io.Copy(w, state)
	if err == nil && n != size {
		return fmt.Errorf("the snapshot has %d bytes, but its metadata says %d", n, size)
	}
	return err
}

func (m *machine) Restore(at afloat.Point, from io.Reader) error {
	m.persisting.Lock()
	defer m.persisting.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	defer crashOnPanic()
	m.upload.discard()
	m.logs, m.outcomes = nil, nil
	h, err := readRecord[snapshotHeader](from)
	if err != nil {
		return err
	}
	m.pipeline.loseTrack(h.Position.Term)
	state := io.LimitReader(from, h.State.Size)
	if err := m.reach(&h, at.Recovered, state); err != nil {
		if errors.As(err, new(fsmError)) {
			m.failure.Store(&err)
		}
		return err
	}
	m.failure.Store(nil)
	m.tried = false
	if _, err := io.Copy(io.Discard, state); err != nil {
		return err
	}
	if err := m.replayOldLog(from); err != nil {
		return err
	}
	m.position = h.Position
	m.applied.Store(0)
	m.view.Store(&h.View)
	return nil
}
