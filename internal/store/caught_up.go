package store

import (
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/runs"
)

// The news that a store is an old copy may come late, from a host that has been away. A replica that has meanwhile caught up with a
// leader is spared, as it would have been had the news come then. So the store keeps the last run in which each replica has caught up.

// catchUps is saved with the notes of the peers. If it lags or is lost, fewer replicas are spared.
type catchUps struct {
	// run is the one in which each replica has caught up or was made, unless it is in earlier.
	run uint64
	// earlier has 0 for a replica that is not known to have caught up.
	earlier map[backend.GroupID]uint64
}

func (c catchUps) runOf(group backend.GroupID) uint64 {
	if run, ok := c.earlier[group]; ok {
		return run
	}
	return c.run
}

// begin returns the record for a new run, in which none of the replicas has caught up yet.
func (c catchUps) begin(run uint64, replicas []backend.Replica) catchUps {
	next := catchUps{run, map[backend.GroupID]uint64{}}
	for i := range replicas {
		if r := &replicas[i]; r.Removed == 0 {
			next.earlier[r.Group] = c.runOf(r.Group)
		}
	}
	return next
}

func (c catchUps) append(b []byte) []byte {
	b = field.AppendUint(field.AppendUint(b, c.run), len(c.earlier))
	for _, group := range slices.Sorted(maps.Keys(c.earlier)) {
		b = field.AppendUint(field.AppendUint(b, group), c.earlier[group])
	}
	return b
}

func readCatchUps(in *field.Reader) catchUps {
	c := catchUps{in.Uint(), map[backend.GroupID]uint64{}}
	for range in.Count(2) {
		group := backend.GroupID(in.Uint())
		c.earlier[group] = in.Uint()
	}
	return c
}

// NoteCaughtUp says that a replica is proven, and holds all that it has heard a present leader commit. It does no I/O.
func (s *Store) NoteCaughtUp(group backend.GroupID) {
	s.peers.mu.Lock()
	defer s.peers.mu.Unlock()
	if _, ok := s.peers.catchUps.earlier[group]; ok {
		delete(s.peers.catchUps.earlier, group)
		s.peers.changes++
	}
}

// HasHealed reports whether a replica has caught up since this store parted from each disk that some notes show it to be behind.
// It must be asked before [Store.Renew].
func (s *Store) HasHealed(group backend.GroupID, notes []runs.Point) bool {
	s.peers.mu.Lock()
	run := s.peers.catchUps.runOf(group)
	s.peers.mu.Unlock()
	id, past := s.ID(), s.past.Load()
	return !slices.ContainsFunc(notes, func(p runs.Point) bool { return p.Store == id && !past.Covers(p) && !past.FollowsFork(run, p) })
}
