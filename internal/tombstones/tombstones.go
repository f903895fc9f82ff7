// Package tombstones keeps the records of removed replicas in little memory. A tombstone never expires, since an old
// disk may bring its replica back at any time. So a host that creates and dissolves groups accumulates tombstones
// without limit.
package tombstones

import (
	"cmp"
	"iter"
	"reflect"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// Tombstone is what remains of a replica that was removed from its group.
type Tombstone struct {
	Group       backend.GroupID
	Incarnation backend.Incarnation
	// Index is a committed index at which the host was not a member, or backend.Dissolved.
	Index uint64
}

// Of converts a state to a tombstone. It reports false for nil, and for a state that holds anything more than a
// tombstone's fields.
func Of(s *backend.State) (t Tombstone, ok bool) {
	if s == nil || s.Removed == 0 {
		return t, false
	}
	t = Tombstone{s.Group, s.Incarnation, s.Removed}
	return t, reflect.DeepEqual(s, t.State())
}

// State returns the tombstone as it is stored.
func (t Tombstone) State() *backend.State {
	return &backend.State{Group: t.Group, Incarnation: t.Incarnation, Removed: t.Index}
}

// Set has at most one tombstone for each group. That of a dissolved group takes at most 18 bytes. The zero Set is empty.
type Set struct {
	// sorted is in the order of the groups.
	sorted []item
	// indexes has the Index of each tombstone for which it is not backend.Dissolved.
	indexes map[backend.GroupID]uint64
}

type item struct {
	group       backend.GroupID
	incarnation backend.Incarnation
}

func (s *Set) search(group backend.GroupID) (at int, found bool) {
	return slices.BinarySearchFunc(s.sorted, group, func(it item, group backend.GroupID) int { return cmp.Compare(it.group, group) })
}

func (s *Set) unpack(it item) Tombstone {
	return Tombstone{it.group, it.incarnation, cmp.Or(s.indexes[it.group], backend.Dissolved)}
}

// Len returns the number of tombstones.
func (s *Set) Len() int { return len(s.sorted) }

// Get returns a group's tombstone, if it has one.
func (s *Set) Get(group backend.GroupID) (t Tombstone, found bool) {
	at, found := s.search(group)
	if found {
		t = s.unpack(s.sorted[at])
	}
	return t, found
}

// Put adds a tombstone, in place of any that its group had.
func (s *Set) Put(t Tombstone) {
	at, found := s.search(t.Group)
	if n := len(s.sorted); !found {
		if n == cap(s.sorted) { // The built-in growth would leave up to half of the array unused.
			s.sorted = append(make([]item, 0, n+n/16+1), s.sorted...)
		}
		s.sorted = slices.Insert(s.sorted, at, item{})
	}
	s.sorted[at] = item{t.Group, t.Incarnation}
	switch {
	case t.Index == backend.Dissolved:
		delete(s.indexes, t.Group)
	case s.indexes == nil:
		s.indexes = map[backend.GroupID]uint64{t.Group: t.Index}
	default:
		s.indexes[t.Group] = t.Index
	}
}

// Take removes a group's tombstone, if it has one, and returns it.
func (s *Set) Take(group backend.GroupID) (t Tombstone, found bool) {
	at, found := s.search(group)
	if found {
		t = s.unpack(s.sorted[at])
		s.sorted = slices.Delete(s.sorted, at, at+1)
		delete(s.indexes, group)
	}
	return t, found
}

// All yields the tombstones in the order of their groups. The set must not change meanwhile.
func (s *Set) All() iter.Seq[Tombstone] {
	return func(yield func(Tombstone) bool) {
		for _, it := range s.sorted {
			if !yield(s.unpack(it)) {
				return
			}
		}
	}
}

// Absorb adds the tombstones among records to the set, and returns the other records. It returns records itself if no
// replica in it is removed, and otherwise a new slice.
func (s *Set) Absorb(records []backend.Replica) (others []backend.Replica) {
	if !slices.ContainsFunc(records, func(r backend.Replica) bool { return r.Removed != 0 }) {
		return records
	}
	for i := range records {
		if t, ok := Of(&records[i].State); ok {
			s.Put(t)
		} else {
			others = append(others, records[i])
		}
	}
	return others
}

// Among merges the set's tombstones, as records, into others, which must be sorted by group. The result is sorted too,
// and may be the same slice.
func (s *Set) Among(others []backend.Replica) []backend.Replica {
	if s.Len() == 0 {
		return others
	}
	all := make([]backend.Replica, 0, len(others)+s.Len())
	for t := range s.All() {
		for ; len(others) > 0 && others[0].Group < t.Group; others = others[1:] {
			all = append(all, others[0])
		}
		all = append(all, backend.Replica{State: *t.State()})
	}
	return append(all, others...)
}
