package move

import (
	"cmp"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// Count returns how many slots a group has.
func (l Layout) Count(group afloat.GroupID) (slots int) {
	for _, r := range l[group].Owned {
		slots += r.Len()
	}
	return slots
}

// Halve returns the moves that give the upper half of a group's slots to another.
func (l Layout) Halve(from, to afloat.GroupID) []Move {
	moves, _ := shed(l[from].Owned, l.Count(from)/2, from, to)
	return moves
}

// Even returns the moves after which the layout's groups have equally many slots, give or take one. It moves as few slots as that takes.
func (l Layout) Even() (moves []Move) {
	groups, surplus := l.Groups(), map[afloat.GroupID]int{}
	slices.SortStableFunc(groups, func(a, b afloat.GroupID) int { return cmp.Compare(l.Count(b), l.Count(a)) })
	for i, group := range groups {
		if surplus[group] = l.Count(group) - route.Slots/len(groups); i < route.Slots%len(groups) {
			surplus[group]--
		}
	}
	takers := slices.DeleteFunc(l.Groups(), func(group afloat.GroupID) bool { return surplus[group] >= 0 })
	for _, from := range l.Groups() {
		for owned := l[from].Owned; surplus[from] > 0 && len(takers) > 0; {
			to := takers[0]
			n := min(surplus[from], -surplus[to])
			var more []Move
			more, owned = shed(owned, n, from, to)
			if moves, surplus[from], surplus[to] = append(moves, more...), surplus[from]-n, surplus[to]+n; surplus[to] == 0 {
				takers = takers[1:]
			}
		}
	}
	return moves
}

// shed returns the moves that give away the last n of some slots, and the slots that are left.
func shed(owned []route.Range, n int, from, to afloat.GroupID) (moves []Move, left []route.Range) {
	for n > 0 {
		r := owned[len(owned)-1]
		r.First = r.Last + 1 - route.Slot(min(n, r.Len()))
		moves, owned, n = append(moves, Move{r, from, to}), route.Without(owned, r), n-r.Len()
	}
	return moves, owned
}
