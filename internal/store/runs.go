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

// ErrOld refuses an operator's confirmation of a store that is an old copy of the host's disk.
var ErrOld = errors.New("the store is an old copy")

// beginRun adds this start to the store's history of starts, and reports whether the history lacked the previous one.
// It is called before the start advances the disk's counters, so that no number of starts can bring an old disk up to
// the position that a peer has recorded for it.
func (s *Store) beginRun(boot uint64) (unrecordedRun bool, _ error) {
	past, err := s.history.Recover(runs.Point{Generation: s.found.Generation, Sequence: s.sequence})
	if err != nil {
		return false, err
	}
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

// Reached returns how far this store has durably come, for the peers to record, so that they can later recognise an old
// copy of it. It reports false until the store has had a replica that is known to be up to date since this start. So a
// copy that is started by mistake, and never votes or counts in a quorum, does not make the real store look old.
func (s *Store) Reached() (runs.Point, bool) {
	if !s.history.HasCounted() {
		return runs.Point{}, false
	}
	point := s.Point()
	return point, s.history.Past().OldID != point.Store
}

// Point returns the store's position in its history of starts and batches, even when Reached would not report that to
// the peers.
func (s *Store) Point() runs.Point {
	r := s.current()
	s.mu.Lock()
	defer s.mu.Unlock()
	return runs.Point{Store: r.ID, Run: r.Boot, Generation: r.Generation, Sequence: s.sequence}
}

// Ancestry returns the summary of the store's earlier starts that goes with the position from Reached, which leaves it
// out.
func (s *Store) Ancestry() runs.Ancestry { return s.history.Past().Ancestry() }

// IsBehind reports whether notes, a peer's records of how far this store has come, show that this store is an old copy.
func (s *Store) IsBehind(notes []runs.Point) bool { return s.history.IsBehind(notes, s.atStart) }

// FoundOld reports whether a peer has shown this store to be an old copy, and no operator has confirmed the store
// since. It never blocks.
func (s *Store) FoundOld() bool { return s.history.Past().OldID != 0 }

// RecordOld durably records that the store is an old copy, and revokes the operator's confirmation that it is the
// host's real store. It is the first step after [Store.IsBehind] has reported true. The store stops if it fails.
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

// Renew gives a store that is an old copy a new id, once its replicas are durably marked as out of date. The store
// stops if that fails.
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

// NotesOf returns how far each store of a peer host had come when it last reported its position.
func (s *Store) NotesOf(peer backend.HostID) []runs.Point { return s.peers.NotesOf(peer) }

// NotePeer records a peer's report of how far its store has come, as [runs.Notes.Take] does. It does no I/O.
func (s *Store) NotePeer(peer backend.HostID, p runs.Point, shown []runs.Point) runs.Change {
	return s.peers.Note(peer, p, shown)
}

// SavePeerNotes durably saves the records of how far the peers' stores have come, if they have changed. Only one call
// may run at a time.
func (s *Store) SavePeerNotes() error { return s.peers.Save() }

// NoteCaughtUp records that a replica has been confirmed as up to date since the store was opened, and holds every
// entry that it knows a current leader to have committed. It does no I/O.
func (s *Store) NoteCaughtUp(group backend.GroupID) { s.peers.NoteCaughtUp(group) }

// HasHealed reports whether a replica has caught up with its group since this disk diverged from each newer copy of
// itself. notes are the peers' records of those copies. It must be called before [Store.Renew].
func (s *Store) HasHealed(group backend.GroupID, notes []runs.Point) bool {
	return s.history.FollowsForks(s.peers.CaughtUpIn(group), notes)
}
