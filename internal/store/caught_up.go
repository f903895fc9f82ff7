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
	// runs has 0 for a replica that is not known to have caught up. One that it lacks has caught up in otherwise, or was made in or after that.
	runs      map[backend.GroupID]uint64
	otherwise uint64
	// encoded, unless nil, is up to date.
	encoded []byte
}

func (c *catchUps) runOf(group backend.GroupID) uint64 {
	if run, ok := c.runs[group]; ok {
		return run
	}
	return c.otherwise
}

// begin returns the record for a new run, in which none of the replicas has caught up yet.
func (c *catchUps) begin(run uint64, replicas []backend.Replica) catchUps {
	next := catchUps{runs: map[backend.GroupID]uint64{}, otherwise: run}
	for i := range replicas {
		if r := &replicas[i]; r.Removed == 0 {
			next.runs[r.Group] = c.runOf(r.Group)
		}
	}
	return next
}

// encode lists only the replicas whose run is not the commonest.
func (c *catchUps) encode() []byte {
	if c.encoded != nil {
		return c.encoded
	}
	groups, counts, commonest := slices.Sorted(maps.Keys(c.runs)), map[uint64]int{}, c.otherwise
	for _, group := range groups {
		run := c.runs[group]
		if counts[run]++; counts[run] > counts[commonest] {
			commonest = run
		}
	}
	c.encoded = field.AppendUint(field.AppendUint(nil, commonest), len(groups)-counts[commonest])
	for _, group := range groups {
		if run := c.runs[group]; run != commonest {
			c.encoded = field.AppendUint(field.AppendUint(c.encoded, group), run)
		}
	}
	return c.encoded
}

func readCatchUps(in *field.Reader) catchUps {
	c := catchUps{runs: map[backend.GroupID]uint64{}, otherwise: in.Uint()}
	for range in.Count(2) {
		group := backend.GroupID(in.Uint())
		c.runs[group] = in.Uint()
	}
	return c
}

// NoteCaughtUp says that a replica was proven anew in this run, and holds all that it has heard a present leader commit. It does no I/O.
func (s *Store) NoteCaughtUp(group backend.GroupID) {
	s.peers.mu.Lock()
	defer s.peers.mu.Unlock()
	if c := &s.peers.catchUps; c.runOf(group) != c.otherwise {
		c.runs[group], c.encoded = c.otherwise, nil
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
