// Package grouptable keeps every group's record in memory, for a backend that is built on a key-value engine. It works
// out which stored entries each update drops, so that the backend has only plain writes and deletions to make. Callers
// do their own locking.
package grouptable

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// Table holds the record of each stored group.
type Table map[backend.GroupID]*backend.Replica

// Effect says what an update has dropped from a group's stored log.
type Effect struct {
	// Erased means that a stored group lost its state and entries.
	Erased bool
	// Cut, unless 0, is the first stored entry dropped from the end.
	Cut uint64
	// Compacted means that the base of a stored group moved on.
	Compacted bool
	// Dropped is how many stored entries were lost in all these ways.
	Dropped uint64
}

// Apply changes a group's record by one update. After an error, which means
// that the update breaks the contract, the table must not be used.
func (t Table) Apply(u *backend.Update) (effect Effect, err error) {
	r := t[u.Group]
	if u.Erase && r != nil {
		delete(t, u.Group)
		r, effect = nil, Effect{Erased: true, Dropped: r.Last - r.Base.Index}
	}
	if r == nil {
		if u.State == nil {
			if u.Erase && len(u.Entries) == 0 {
				return effect, nil
			}
			return effect, fmt.Errorf("group %d is not stored, and its update has no state", u.Group)
		}
		r = &backend.Replica{State: *u.State, Last: u.State.Base.Index}
		t[u.Group] = r
	}
	if cut := max(u.Cut, r.Base.Index+1); u.Cut != 0 && cut <= r.Last {
		effect.Dropped += r.Last - cut + 1
		effect.Cut, r.Last = cut, cut-1
	}
	if s := u.State; s != nil {
		if s.Group != u.Group || s.Base.Index < r.Base.Index {
			return effect, fmt.Errorf("group %d, with base %d, was given a state of group %d with base %d",
				u.Group, r.Base.Index, s.Group, s.Base.Index)
		}
		effect.Compacted = s.Base.Index > r.Base.Index
		effect.Dropped += min(r.Last, s.Base.Index) - r.Base.Index
		r.State, r.Last = *s, max(r.Last, s.Base.Index)
	}
	for i := range u.Entries {
		if index := u.Entries[i].Index; index != r.Last+1 || index == math.MaxUint64 {
			return effect, fmt.Errorf("group %d: entry %d cannot follow entry %d", u.Group, index, r.Last)
		}
		r.Last++
	}
	return effect, nil
}

// Replica returns one group's record, or ErrNotFound.
func (t Table) Replica(group backend.GroupID) (backend.Replica, error) {
	if r := t[group]; r != nil {
		return *r, nil
	}
	return backend.Replica{}, fmt.Errorf("group %d: %w", group, backend.ErrNotFound)
}

// Replicas returns every record, by group.
func (t Table) Replicas() []backend.Replica {
	byGroup := func(a, b *backend.Replica) int { return cmp.Compare(a.Group, b.Group) }
	replicas := make([]backend.Replica, 0, len(t))
	for _, r := range slices.SortedFunc(maps.Values(t), byGroup) {
		replicas = append(replicas, *r)
	}
	return replicas
}

// Holds returns ErrNotFound unless all entries from first to last are stored.
func (t Table) Holds(group backend.GroupID, first, last uint64) error {
	if r := t[group]; r == nil || first <= r.Base.Index || first > last || last > r.Last {
		return fmt.Errorf("group %d, entries %d to %d: %w", group, first, last, backend.ErrNotFound)
	}
	return nil
}
