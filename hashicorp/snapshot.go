package hashicorp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
)

// The authoritative snapshot is the one in Afloat's store. Each snapshot also passes through the application's snapshot
// store, both when it is taken and when it is restored. That is needed because what an FSM persists need not be what it
// restores: a snapshot store may merge a series of increments into one whole.

// snapshotHeader begins each of the group's snapshots. The FSM's state follows, and after that, in an import, the old log.
type snapshotHeader struct {
	View     view
	Position position
	// State describes the FSM's state that follows. It is zero only in a group's initial snapshot, if nothing was
	// imported from an old snapshot.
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
		if f.id = r.machine.stored.Load(); errors.Is(err, afloat.ErrNoReplica) || err == nil && f.id == nil {
			err = raft.ErrNothingNewToSnapshot
		}
		f.finish(err)
	}()
	return f
}

type snapshotFuture struct {
	*future
	snaps raft.SnapshotStore
	id    *string
}

func (f *snapshotFuture) Open() (*raft.SnapshotMeta, io.ReadCloser, error) {
	if err := f.Error(); err != nil {
		return nil, nil, err
	}
	return f.snaps.Open(*f.id)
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
	h.State = stateInfo{Index: at.Index + h.View.IndexBase, Term: m.position.Term + h.View.TermBase}
	var captured raft.FSMSnapshot
	var err error
	switch {
	case m.upload.file != nil:
		err = errors.New("a Restore is under way")
	case m.holds > h.State.Index:
		err = errors.New("the log has not yet been replayed as far as the FSM's state")
	default:
		captured, err = m.fsm.Snapshot()
	}
	if err != nil {
		return func(io.Writer) error { return err }
	}
	return func(w io.Writer) error {
		meta, state, err := m.store(h.State, &h.View, captured.Persist)
		captured.Release()
		if err != nil {
			return err
		}
		defer state.Close()
		h.State.Size = meta.Size
		return writeSnapshot(w, h, state)
	}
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

// peerEncoder is a stub of raft.Transport for snapshot stores. They use only EncodePeer, to fill in a field of protocol
// version 0.
type peerEncoder struct{ raft.Transport }

func (peerEncoder) EncodePeer(_ raft.ServerID, address raft.ServerAddress) []byte {
	return []byte(address)
}

// store puts a snapshot into the snapshot store, and opens it.
func (m *machine) store(at stateInfo, v *view, persist func(raft.SnapshotSink) error) (*raft.SnapshotMeta, io.ReadCloser, error) {
	sink, err := m.snaps.Create(raft.SnapshotVersionMax, at.Index, at.Term, raft.Configuration{Servers: v.Servers}, v.ServersIndex, peerEncoder{})
	if err != nil {
		return nil, nil, err
	}
	if err := persist(sink); err != nil {
		return nil, nil, errors.Join(err, sink.Cancel())
	}
	if err := sink.Close(); err != nil {
		return nil, nil, err
	}
	m.stored.Store(new(sink.ID()))
	return m.snaps.Open(sink.ID())
}

// assumeRestored implements NoSnapshotRestoreOnStart. It assumes that the FSM already has the state of the newest
// snapshot in the snapshot store.
func (m *machine) assumeRestored() error {
	list, err := m.snaps.List()
	if len(list) > 0 {
		m.assumed = stateInfo{list[0].Index, list[0].Term, list[0].Size}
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
	if at.Recovered && m.assumed != h.State { // The snapshot store's newest may be of the history that was given up.
		m.assumed = stateInfo{}
	}
	switch {
	case h.State.Index > m.assumed.Index:
		err = m.install(h.State, &h.View, state)
	case m.failure.Load() != nil:
		err = fmt.Errorf("the FSM cannot be emptied, so restart the process: %w", *m.failure.Load())
	default: // The FSM keeps what it has, which is a prefix of this same log.
		m.holds = max(m.holds, m.assumed.Index)
	}
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, state); err != nil {
		return err
	}
	if err := m.replayOldLog(from); err != nil {
		return err
	}
	m.position = h.Position
	m.assumed = stateInfo{}
	m.applied.Store(0)
	m.view.Store(&h.View)
	return nil
}

// install replaces the FSM's state. The state goes through the snapshot store, unless that store already has a snapshot
// that is as new, as after a restart.
func (m *machine) install(at stateInfo, v *view, state io.Reader) error {
	list, err := m.snaps.List()
	if err != nil {
		return err
	}
	if len(list) == 0 || (logEnd{list[0].Term, list[0].Index}).compare(logEnd{at.Term, at.Index}) < 0 {
		_, stored, err := m.store(at, v, func(sink raft.SnapshotSink) error { return copyExactly(sink, state, at.Size) })
		if err != nil {
			return err
		}
		defer stored.Close()
		state = stored
	} else {
		m.stored.Store(nil)
	}
	if err := m.fsm.Restore(io.NopCloser(state)); err != nil {
		err = fmt.Errorf("the FSM cannot restore the snapshot of index %d: %w", at.Index, err)
		m.failure.Store(&err)
		return err
	}
	m.failure.Store(nil)
	m.holds = at.Index
	return nil
}
