package freshness

import (
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// catchUps records, for each local replica, the last run (the time from one start of the store to the next) in which it
// has caught up with a leader. The news that a store is an old copy may come late, from a host that has been away. A
// replica that has caught up since the disk was restored need not be marked as out of date then. If this record lags or
// is lost, the only cost is that more replicas are.
type catchUps struct {
	// runs has, by group, the id of the store's start after which the replica last caught up, or 0 if it is not known
	// to have.
	runs map[backend.GroupID]uint64
	// otherwise is the default for each group that is not in runs. Such a group's replica has caught up after the
	// store's start with that id, or was created after it. After begin, it is the present start's id.
	otherwise uint64
	// encoded caches the result of encode, and is nil after a change.
	encoded []byte
}

func (c *catchUps) runOf(group backend.GroupID) uint64 {
	if run, ok := c.runs[group]; ok {
		return run
	}
	return c.otherwise
}

// begin returns the record for a new start of the store, with the id run, since which none of the replicas has caught
// up yet.
func (c *catchUps) begin(run uint64, replicas []backend.Replica) catchUps {
	next := catchUps{runs: map[backend.GroupID]uint64{}, otherwise: run}
	for i := range replicas {
		if r := &replicas[i]; r.Removed == 0 {
			next.runs[r.Group] = c.runOf(r.Group)
		}
	}
	return next
}

// encode writes the commonest value in c.runs once, and lists only the replicas that have another.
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
