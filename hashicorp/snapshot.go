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

// Snapshot takes a snapshot on this server, and drops the log that it covers.
func (r *Raft) Snapshot() raft.SnapshotFuture {
	f := &snapshotFuture{future: newFuture(), snaps: r.machine.snaps}
	failure, taken := r.machine.nextFailedSnapshot.Load(), make(chan error, 1)
	ctx, cancel := context.WithCancel(r.ctx)
	go func() { taken <- r.translate(r.group.Snapshot(ctx)) }()
	go func() {
		defer cancel()
		var err error
		select {
		case err = <-taken:
		case <-failure.done: // Afloat goes on trying, but the caller expects to hear of this attempt.
			err = failure.err
		}
		if f.stored = f.snaps.stored.Load(); errors.Is(err, afloat.ErrNoReplica) || err == nil && f.stored == nil {
			err = raft.ErrNothingNewToSnapshot
		}
		f.finish(err)
	}()
	return f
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
	write := m.capture(at)
	return func(w io.Writer) error {
		defer crashOnPanic()
		err := write(w)
		if err != nil {
			m.nextFailedSnapshot.Swap(newFuture()).finish(err)
		}
		return err
	}
}

func (m *machine) capture(at afloat.Point) func(io.Writer) error {
	h := snapshotHeader{View: *m.view.Load(), Position: m.position}
	if at.Recovering { // The new history's entries must come after all that the FSM holds.
		h.View.IndexBase = max(at.Index+h.View.IndexBase, m.holds.Index) - at.Index
		h.View.History = 1 + rand.Uint64N(math.MaxInt64)
	}
	holds, replacements := m.holds, m.replacements.Load()
	end := logEnd{max(m.position.Term+h.View.TermBase, holds.Term), max(at.Index+h.View.IndexBase, holds.Index)}
	store, err := m.captureFSM(end, &h.View, at.Recovering)
	if err != nil {
		return func(io.Writer) error { return err }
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

// captureFSM captures the FSM's state, and returns a function that puts it into the snapshot store.
func (m *machine) captureFSM(end logEnd, v *view, recovering bool) (store func() (*raft.SnapshotMeta, error), err error) {
	switch {
	case m.tried && recovering:
		return nil, errors.New("a Restore has lost its quorum; restart this server, and recover again")
	case m.tried || m.upload.file != nil && !recovering: // A recovery ends the term, and with it the upload.
		return nil, errRestoring
	case recovering: // If the recovery is interrupted, its last entries may never be committed.
		if err := m.disown(); err != nil {
			return nil, err
		}
	}
	captured, err := m.fsm.Snapshot()
	if err == nil {
		return func() (*raft.SnapshotMeta, error) {
			defer captured.Release()
			return m.snaps.put(end, v, false, captured.Persist)
		}, nil
	}
	// An incremental FSM declines if nothing has changed, and no command can come before a recovery is over.
	if recovering {
		if newest, _ := m.snaps.newest(); newest.Index >= max(m.changedAt.Load(), 1) {
			return func() (*raft.SnapshotMeta, error) { return newest, nil }, nil
		}
	}
	return nil, err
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
