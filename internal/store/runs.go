package store

import (
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// When a peer shows the store to be an old copy (see package runs), the store reaches the same state as after a start
// that finds it behind its watermark, but without a restart:
//
//	1. [Store.RecordOld] durably records the finding, and clears the acceptance. Any later start does the
//	   remaining steps by itself.
//	2. The caller makes its replicas stale, and waits for those writes.
//	3. [Store.Renew] draws a new id. The peers' notes stay with the newer disk, which may yet come back.

// ErrOld refuses to accept a store that is an old copy.
var ErrOld = errors.New("the store is an old copy")

// beginRun adds this start to the history, and reports whether the history lacked the previous run. It is called before
// the start advances the disk's counters, so that no number of starts can bring an old disk up to a peer's note.
func (s *Store) beginRun(boot uint64) (unrecordedRun bool, _ error) {
	past := s.history.Recover(runs.Point{Generation: s.found.Generation, Sequence: s.sequence})
	unrecordedRun = !past.Has(s.current().Boot)
	if err := s.peers.Begin(boot, s.opened, unrecordedRun); err != nil {
		return false, err
	}
	past.History = past.Begin(boot, s.found.Generation, s.sequence)
	if past.IsNew() {
		s.forgetServedEarlier()
	}
	return unrecordedRun, s.history.Save(past)
}

// Reached returns the point to report to the peers, all of which is durable. There is none until this run has had a proven replica.
// So a copy that is started by mistake, and never votes or counts, does not make the real store look old.
func (s *Store) Reached() (runs.Point, bool) {
	if !s.history.HasCounted() {
		return runs.Point{}, false
	}
	point := s.Point()
	return point, s.history.Past().OldID != point.Store
}

// Point returns how far the store has come, whether or not that may be reported.
func (s *Store) Point() runs.Point {
	r := s.current()
	s.mu.Lock()
	defer s.mu.Unlock()
	return runs.Point{Store: r.ID, Run: r.Boot, Generation: r.Generation, Sequence: s.sequence}
}

// Ancestry returns the ancestry of this run's points, which Reached leaves out.
func (s *Store) Ancestry() runs.Ancestry { return s.history.Past().Ancestry() }

// IsBehind reports whether a peer's notes show that this store is an old copy.
func (s *Store) IsBehind(notes []runs.Point) bool { return s.history.IsBehind(notes, s.atStart) }

// FoundOld reports whether a peer has shown this store to be an old copy, and nobody has accepted it since. It never blocks.
func (s *Store) FoundOld() bool { return s.history.Past().OldID != 0 }

// RecordOld durably records that the store is an old copy, and takes its acceptance away. It is the first step
// after [Store.IsBehind] has reported true. The store stops if it fails.
func (s *Store) RecordOld() error {
	err := s.amend(func(r *record.Record) error {
		r.Accepted, s.acceptedAfresh = false, false
		r.LowerKept(backend.Stale)
		return s.history.SetOldID(r.ID)
	})
	if err != nil {
		return s.stop(fmt.Errorf("the store is an old copy, and cannot record that: %w", err))
	}
	return nil
}

// Renew gives an old copy a new id, once its replicas are durably stale. The store stops if that fails.
func (s *Store) Renew() error {
	former := s.ID()
	err := s.keepingNotes(func() error {
		return s.amend(func(r *record.Record) error {
			r.ID = s.newID()
			return s.anchor.Empty(r)
		})
	})
	if err == nil {
		err = errors.Join(s.mark.Rename(former), s.anchor.Rename())
	}
	if err != nil {
		return s.stop(fmt.Errorf("the store is an old copy, and cannot take a new id: %w", err))
	}
	return nil
}

// NotesOf returns the last point that each store of a peer has reported.
func (s *Store) NotesOf(peer backend.HostID) []runs.Point { return s.peers.NotesOf(peer) }

// NotePeer takes a point that a peer has reported, as [runs.Notes.Take] does. It does no I/O.
func (s *Store) NotePeer(peer backend.HostID, p runs.Point, shown []runs.Point) runs.Change {
	return s.peers.Note(peer, p, shown)
}

// SavePeerNotes makes the notes durable, if they have changed. Only one call may run at a time.
func (s *Store) SavePeerNotes() error { return s.peers.Save() }

// NoteCaughtUp records that a replica was proven anew in this run, and holds every entry that it knows a current leader
// to have committed. It does no I/O.
func (s *Store) NoteCaughtUp(group backend.GroupID) { s.peers.NoteCaughtUp(group) }

// HasHealed reports whether a replica has caught up since this disk diverged from each newer copy that the notes show.
// It must be called before [Store.Renew].
func (s *Store) HasHealed(group backend.GroupID, notes []runs.Point) bool {
	return s.history.FollowsForks(s.peers.CaughtUpIn(group), notes)
}
