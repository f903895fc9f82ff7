// Package route finds the group that holds a key, and a host that holds that group.
//
// A key belongs to one of 16,384 slots for ever, and each slot belongs to one group. A [Client] takes writes and reads
// to any group of a fleet, from a host or from any other process. Package kit is built on it, and most applications need only that.
package route

import (
	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat"
)

// Slots is how many slots there are. It never changes.
const Slots = 1 << 14

// Slot is a set of keys that are always in the same group.
type Slot uint16

// SlotOf returns a key's slot: the low 14 bits of its xxHash64.
func SlotOf(key string) Slot { return Slot(xxhash.Sum64String(key) % Slots) }

// Range is the slots from First to Last, both included.
type Range struct {
	First Slot `json:"first"`
	Last  Slot `json:"last"`
}

// Len counts the slots of the range.
func (r Range) Len() int { return int(r.Last) - int(r.First) + 1 }

// Valid reports whether the range has one slot or more, and none beyond the last.
func (r Range) Valid() bool { return r.First <= r.Last && r.Last < Slots }

// Overlaps reports whether two ranges share a slot.
func (r Range) Overlaps(other Range) bool { return r.First <= other.Last && other.First <= r.Last }

// Has reports whether a slot is in the range.
func (r Range) Has(s Slot) bool { return r.First <= s && s <= r.Last }

// Covers reports whether every slot of another range is in this one.
func (r Range) Covers(other Range) bool { return r.First <= other.First && other.Last <= r.Last }

// Map says which group has which slots.
//
// Only the groups know for certain where a slot is. A group that has given slots away refuses their keys, and says
// where they went. So a map may be stale: that costs a refusal, and never a wrong answer.
type Map struct {
	// Founded is the number of groups that the fleet was bootstrapped with, from 1 to Slots. They begin with equal
	// ranges, in the order of their ids.
	Founded int
	// Moves has the slots that are known to have moved since.
	Moves Moves
}

// GroupOf returns the group that has a slot.
func (m Map) GroupOf(s Slot) afloat.GroupID {
	if group := m.Moves.GroupOf(s); group != 0 {
		return group
	}
	return afloat.GroupID(((int(s)+1)*m.Founded-1)/Slots + 1)
}

// RangesOf returns a group's slots, in order. A group that was added later has none until some move to it.
func (m Map) RangesOf(group afloat.GroupID) []Range {
	if group < 1 || group > afloat.GroupID(m.Founded) {
		return m.Moves.RangesOf(group, nil)
	}
	return m.Moves.RangesOf(group, []Range{{Slot((int(group) - 1) * Slots / m.Founded), Slot(int(group)*Slots/m.Founded - 1)}})
}
