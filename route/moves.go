package route

import (
	"cmp"
	"slices"
	"sort"

	"github.com/afloat-raft/afloat"
)

// Moved says to which group some slots have moved. Each move of a slot has a higher epoch than the one before it.
type Moved struct {
	Slots Range          `json:"slots"`
	Group afloat.GroupID `json:"group"`
	Epoch uint64         `json:"epoch"`
}

// Moves has the latest known move of each slot that has moved. Its ranges are sorted, and do not overlap. It is never
// modified in place.
type Moves []Moved

// GroupOf returns the group to which a slot has last moved, or 0 if no move of it is known.
func (m Moves) GroupOf(s Slot) afloat.GroupID { return m.find(s).Group }

func (m Moves) find(s Slot) Moved {
	if i := sort.Search(len(m), func(i int) bool { return m[i].Slots.Last >= s }); i < len(m) && m[i].Slots.First <= s {
		return m[i]
	}
	return Moved{}
}

// Merge returns, for each slot, the later of its moves in the two lists. If two moves have the same epoch, which only
// forced recoveries can cause, the move to the higher group id wins.
func (m Moves) Merge(other Moves) (merged Moves) {
	var edges []Slot
	for _, moved := range slices.Concat(m, other) {
		if moved.Slots.Valid() {
			edges = append(edges, moved.Slots.First, moved.Slots.Last+1)
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i := 1; i < len(edges); i++ {
		first, last := edges[i-1], edges[i]-1
		next := m.find(first)
		if theirs := other.find(first); cmp.Or(cmp.Compare(theirs.Epoch, next.Epoch), cmp.Compare(theirs.Group, next.Group)) > 0 {
			next = theirs
		}
		switch n := len(merged) - 1; {
		case next.Group == 0:
		case n >= 0 && merged[n].Slots.Last+1 == first && merged[n].Group == next.Group && merged[n].Epoch == next.Epoch:
			merged[n].Slots.Last = last
		default:
			merged = append(merged, Moved{Range{first, last}, next.Group, next.Epoch})
		}
	}
	return merged
}

// Update is like [Moves.Merge], but heard may be in any order and may overlap, and its work follows the length of heard,
// apart from one copy of m. news are those of heard that have changed anything. Without any, updated is m itself.
func (m Moves) Update(heard Moves) (updated, news Moves) {
	updated = m
	for _, moved := range heard {
		if !moved.Slots.Valid() {
			continue
		}
		// The neighbors are included, since the move may join them.
		from := sort.Search(len(updated), func(i int) bool { return updated[i].Slots.Last+1 >= moved.Slots.First })
		to := from + sort.Search(len(updated)-from, func(i int) bool { return updated[from+i].Slots.First > moved.Slots.Last+1 })
		merged := updated[from:to].Merge(Moves{moved})
		if slices.Equal(merged, updated[from:to]) {
			continue
		}
		if news = append(news, moved); len(news) == 1 {
			updated = slices.Clone(m)
		}
		updated = slices.Replace(updated, from, to, merged...)
	}
	return updated, news
}

// RangesOf returns a group's slots, sorted. founding are the slots that it had before any move.
func (m Moves) RangesOf(group afloat.GroupID, founding []Range) []Range {
	var come, gone []Range
	for _, moved := range m {
		if moved.Group == group {
			come = append(come, moved.Slots)
		} else {
			gone = append(gone, moved.Slots)
		}
	}
	return Union(Minus(founding, gone), come)
}

// Without returns a copy of ranges without the slots in gone.
func Without(ranges []Range, gone Range) (left []Range) {
	for _, r := range ranges {
		if r.First < gone.First {
			left = append(left, Range{r.First, min(r.Last, gone.First-1)})
		}
		if r.Last > gone.Last {
			left = append(left, Range{max(r.First, gone.Last+1), r.Last})
		}
	}
	return left
}

// With returns a copy of ranges with the slots in added. The result is sorted, and adjacent ranges are joined.
func With(ranges []Range, added Range) (joined []Range) {
	all := append(Without(ranges, added), added)
	slices.SortFunc(all, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	for _, r := range all {
		if n := len(joined) - 1; n >= 0 && joined[n].Last+1 == r.First {
			joined[n].Last = r.Last
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}
