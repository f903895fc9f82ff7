package flat

import (
	"fmt"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/tombstones"
)

// change is a [backend.Update] with the locations (spots) of its entries in place of the entries.
type change struct {
	group backend.GroupID
	erase bool
	cut   uint64
	state *backend.State
	first uint64 // the index of the entry at spots[0]
	spots []spot
}

// bounds is the range of entries that a group has: those after base, up to last.
type bounds struct {
	stored     bool
	base, last uint64
}

// after returns the bounds after a change, or an error if the change breaks the backend contract.
func (b bounds) after(c *change) (bounds, error) {
	if c.erase {
		b = bounds{}
	}
	if c.cut != 0 {
		b.last = max(b.base, min(b.last, c.cut-1))
	}
	if c.state != nil {
		base := c.state.Base.Index
		if base < b.base {
			return b, fmt.Errorf("group %d: its base cannot move back from %d to %d", c.group, b.base, base)
		}
		b = bounds{true, base, max(base, b.last)}
	}
	switch n := uint64(len(c.spots)); {
	case !b.stored && (n > 0 || !c.erase):
		return b, fmt.Errorf("group %d: it is not stored, and was given no state", c.group)
	case n > 0 && (c.first != b.last+1 || b.last+n < n):
		return b, fmt.Errorf("group %d: entry %d cannot follow entry %d", c.group, c.first, b.last)
	default:
		b.last += n
		return b, nil
	}
}

// group is what the index knows of one group.
type group struct {
	id    backend.GroupID
	state *backend.State
	// spots has the file locations of the entries after state.Base. Only Reclaim overwrites a location, so Reclaim may
	// read a copy of the list without the lock.
	spots spotList

	// savedState and savedLast are the group's state and last index in the last checkpoint. savedUpTo is the index up
	// to which the entry locations there are still right.
	savedState           *backend.State
	savedLast, savedUpTo uint64
}

func (g *group) bounds() bounds {
	if g == nil || g.state == nil {
		return bounds{}
	}
	return bounds{true, g.state.Base.Index, g.state.Base.Index + uint64(g.spots.len())}
}

func (g *group) replica() backend.Replica {
	return backend.Replica{State: *g.state, Last: g.bounds().last}
}

// index is the in-memory result of all batches so far: each group's state, and the location of each live entry.
type index struct {
	sequence uint64
	groups   map[backend.GroupID]*group
	erased   []backend.GroupID // since the last checkpoint
	entries  int
	// Tombstones are kept apart from groups. savedTombstones are in the last checkpoint, and freshTombstones must go
	// into the next.
	savedTombstones, freshTombstones tombstones.Set
	// liveBytes has, by segment, the total size of the entries in it that are still part of a log. It holds no zeros.
	liveBytes map[uint32]int64
}

func newIndex() index {
	return index{groups: map[backend.GroupID]*group{}, liveBytes: map[uint32]int64{}}
}

// find returns a group, or nil. For a tombstone it builds a temporary group, which is not in x.groups.
func (x *index) find(id backend.GroupID) *group {
	if g := x.groups[id]; g != nil {
		return g
	}
	if t, found := x.freshTombstones.Get(id); found {
		return &group{id: id, state: t.State()}
	}
	if t, found := x.savedTombstones.Get(id); found {
		state := t.State()
		return &group{id: id, state: state, savedState: state}
	}
	return nil
}

func (x *index) erase(g *group) {
	x.discount(g, 0, g.spots.len())
	delete(x.groups, g.id)
	if g.savedState != nil {
		x.erased = append(x.erased, g.id)
	}
}

// apply makes a change to the index. The caller must have validated it with [bounds.after].
func (x *index) apply(c *change) {
	g := x.find(c.group)
	if g != nil && g.state.Removed != 0 {
		x.savedTombstones.Take(g.id)
		x.freshTombstones.Take(g.id)
		x.groups[g.id] = g
	}
	if c.erase && g != nil {
		x.erase(g)
		g = nil
	}
	if g == nil {
		if c.state == nil {
			return
		}
		g = &group{id: c.group, state: c.state}
		x.groups[c.group] = g
	}
	if b := g.bounds(); c.cut != 0 && c.cut <= b.last {
		keep := max(c.cut-1, b.base) - b.base
		x.discount(g, int(keep), g.spots.len())
		g.spots.keepFirst(int(keep))
		g.savedUpTo = min(g.savedUpTo, b.base+keep)
	}
	if c.state != nil {
		drop := int(min(c.state.Base.Index-g.state.Base.Index, uint64(g.spots.len())))
		x.discount(g, 0, drop)
		g.spots.dropFirst(drop)
		g.state = c.state
	}
	x.count(c.spots, +1)
	g.spots.push(c.spots)
	if t, ok := tombstones.Of(c.state); ok && g.spots.len() == 0 {
		x.erase(g)
		x.freshTombstones.Put(t)
	}
}

func (x *index) discount(g *group, start, end int) {
	for run := range g.spots.runs(start, end) {
		x.count(run, -1)
	}
}

// count adds the entries at the given locations to the totals of live entries and bytes, or takes them out if sign is
// -1.
func (x *index) count(spots []spot, sign int) {
	x.entries += sign * len(spots)
	for len(spots) > 0 {
		segment, bytes := spots[0].segment, int64(0)
		for ; len(spots) > 0 && spots[0].segment == segment; spots = spots[1:] {
			bytes += int64(spots[0].length)
		}
		if x.liveBytes[segment] += int64(sign) * bytes; sign < 0 && x.liveBytes[segment] == 0 {
			delete(x.liveBytes, segment)
		}
	}
}

// relocate points an entry at a copy of its record, unless the entry has been dropped or replaced since it was copied.
// A file location is never used twice, so an entry that still has the old location is the one that was copied.
func (x *index) relocate(m move) {
	g := x.groups[m.group]
	b := g.bounds()
	if m.index <= b.base || m.index > b.last || *g.spots.at(int(m.index - b.base - 1)) != m.from {
		return
	}
	*g.spots.at(int(m.index - b.base - 1)) = m.to
	g.savedUpTo = min(g.savedUpTo, m.index-1)
	x.count([]spot{m.from}, -1)
	x.count([]spot{m.to}, +1)
}
