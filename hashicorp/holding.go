package hashicorp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat/disk"
)

// The FSM, the application's snapshot store and Afloat's snapshot each have an index, and any of them may be the
// highest. Programs rely on one rule of hashicorp/raft: the FSM's state is the store's newest snapshot, plus the entries
// after it, each applied once. So the FSM is only ever restored from the store's newest snapshot.
//
// If the FSM or the store already has all that Afloat's snapshot has, it keeps that, and the log is skipped up to there.
// That is right only if it is of the same history, which the file holdingName records. Otherwise Afloat's snapshot
// first becomes the store's newest.

const (
	holdingName = "HASHICORP-FSM"
	// noHistory stands for a state that may never be committed.
	noHistory = math.MaxUint64
)

// holding is what the file holdingName records. It is zero if there is no such file.
type holding struct {
	// History is the view.History to which the FSM's state and the store's newest snapshot belong, or noHistory.
	History uint64
	// Restoring means that the FSM may not have taken the store's newest snapshot.
	Restoring bool
}

func readHolding(dir string) (h holding, err error) {
	path := filepath.Join(dir, holdingName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return holding{}, nil
	} else if err != nil {
		return h, err
	}
	if h, err = readRecord[holding](bytes.NewReader(data)); err != nil {
		return holding{History: noHistory}, nil //nolint:nilerr // A damaged record vouches for nothing, so the FSM is rebuilt.
	}
	return h, nil
}

// record makes h durable.
func (m *machine) record(h holding) error {
	if h == m.holding {
		return nil
	}
	var b bytes.Buffer
	if err := writeRecord(&b, h); err != nil {
		return err
	}
	if err := disk.ReplaceFile(disk.OS(), filepath.Join(m.dir, holdingName), b.Bytes()); err != nil {
		m.holding = holding{History: noHistory - 1} // The file may have either value, so the next record is written.
		return err
	}
	m.holding = h
	return nil
}

// disown records that neither the FSM's state nor the store's newest snapshot can be built on.
func (m *machine) disown() error { return m.record(holding{History: noHistory}) }

// covers reports whether a state that ends at e has all of one that ends at other, in the same history.
func (e logEnd) covers(other logEnd) bool { return e.Index >= other.Index && e.Term >= other.Term }

func endOf(meta *raft.SnapshotMeta) logEnd { return logEnd{meta.Term, meta.Index} }

// reach brings the FSM to the state of one of Afloat's snapshots, or to a later state of the same history.
func (m *machine) reach(h *snapshotHeader, recovered bool, state io.Reader) error {
	newest, err := m.snaps.newest()
	if err != nil {
		return err
	}
	wanted, history := logEnd{h.State.Term, h.State.Index}, h.View.History
	own := m.holding.History == history
	if recovered && history == 0 { // Version 0.1.0 names no history, so only that very snapshot is known to belong to it.
		own = own && !m.used && newest.Index == wanted.Index && newest.Size == h.State.Size
	}
	if m.isNew && !m.used && wanted.Index > 0 { // Beside a new host's folder, the snapshot store may be another cluster's.
		own = false
	}
	if !m.used && (m.recoversItself && !m.holding.Restoring || newest.Index == 0) {
		m.hold(endOf(newest))
	}
	switch {
	case own && m.loaded && m.holds.covers(wanted):
		return nil
	case own && newest.Index > 0 && endOf(newest).covers(wanted):
		if err = m.load(newest); err == nil {
			return m.record(holding{History: history})
		}
		m.logger.Warn("cannot use the snapshot store's newest snapshot", "err", err)
	}
	switch {
	case wanted.Index > 0:
		return m.install(h.State, &h.View, state)
	case newest.Index == 0 && !m.used:
		return m.record(holding{History: history})
	}
	return fsmError{errors.Join(err, errors.New("the FSM must begin again from the empty state: stop this server, "+
		"delete its snapshot store's and its FSM's files but not Host.Dir, and start it again"))}
}

// fsmError is a failure to give the FSM a state. It ends a start.
type fsmError struct{ error }

func (e fsmError) Unwrap() error { return e.error }

func (m *machine) hold(end logEnd) {
	m.holds, m.capturedAt, m.loaded = end, end.Index, true
	m.changedAt.Store(end.Index)
}

// install makes a committed state the store's newest snapshot, and restores the FSM from it.
func (m *machine) install(at stateInfo, v *view, state io.Reader) error {
	during := holding{History: noHistory}
	if m.holding.History == v.History {
		during = holding{History: v.History, Restoring: true}
	}
	if err := m.record(during); err != nil {
		return err
	}
	if err := m.replace(at, v, state); err != nil {
		return err
	}
	return m.record(holding{History: v.History})
}

// replace makes a state the store's newest snapshot, and restores the FSM from it.
func (m *machine) replace(at stateInfo, v *view, state io.Reader) error {
	m.replacements.Add(1)
	m.loaded = false
	stored, err := m.snaps.put(logEnd{at.Term, at.Index}, v, true, func(sink raft.SnapshotSink) error { return copyExactly(sink, state, at.Size) })
	if err != nil {
		return err
	}
	if err := m.load(stored); err != nil {
		return err
	}
	m.hold(logEnd{at.Term, at.Index})
	return nil
}

// load restores the FSM from a snapshot of the store.
func (m *machine) load(listed *raft.SnapshotMeta) error {
	meta, state, err := m.snaps.open(listed)
	if err != nil {
		return err
	}
	defer state.Close()
	m.loaded, m.used = false, true
	if err := m.fsm.Restore(wrappedReader{state}); err != nil {
		return fsmError{fmt.Errorf("the FSM cannot restore the snapshot of index %d: %w", meta.Index, err)}
	}
	m.hold(endOf(meta))
	return nil
}

// wrappedReader is a raft.ReadCloserWrapper, through which an FSM can reach its snapshot store's own reader.
type wrappedReader struct{ io.ReadCloser }

func (r wrappedReader) WrappedReadCloser() io.ReadCloser { return r.ReadCloser }
