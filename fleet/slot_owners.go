package fleet

import (
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// slotProblems names the first slots that two groups of a kit service have, and those that none has. That can follow a
// vouching for old disks, or forced recoveries amid moves.
func (s *survey) slotProblems() (problems []string) {
	type holding struct {
		first, last int
		group       afloat.GroupID
	}
	var all []holding
	groups, allSteady := s.dir.GroupsOf(s.dir.Kind), len(s.dir.Pending) == 0
	for _, p := range groups {
		ranges, steady := s.steadySlots(p.Group)
		for _, r := range ranges {
			all = append(all, holding{r[0], r[1], p.Group})
		}
		allSteady = allSteady && steady
	}
	slices.SortStableFunc(all, func(a, b holding) int { return a.first - b.first })
	var shared, orphaned []string
	before := holding{last: -1}
	for _, h := range append(all, holding{first: ServiceSlots}) {
		if h.first <= before.last {
			shared = append(shared, fmt.Sprintf("groups %d and %d both have slots %d-%d", before.group, h.group, h.first, min(h.last, before.last)))
		} else if h.first > before.last+1 && allSteady && len(groups) > 0 {
			orphaned = append(orphaned, fmt.Sprintf("no group has slots %d-%d", before.last+1, h.first-1))
		}
		if h.last > before.last {
			before = h
		}
	}
	for _, found := range [][]string{shared, orphaned} {
		if len(found) > 0 {
			problems = append(problems, found[0]+", since a group has gone back to before a move; stop the clients, and restore a backup")
		}
	}
	return problems
}

// steadySlots returns a group's slots, if its leader reports them in [ServiceReport.Slots].
func (s *survey) steadySlots(group afloat.GroupID) (ranges [][2]int, steady bool) {
	if lead := s.leads[group]; lead != nil {
		if r := s.reports[lead.Leader]; r != nil && r.Service != nil {
			ranges, steady = r.Service.Slots[group]
		}
	}
	return ranges, steady
}
