package fleet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A rebalance is planned in three steps, each of which keeps what it can: hosts are divided into cells (copysets),
// groups among the cells, and each cell's replicas among its hosts.

// regroup divides hosts into cells (copysets), each with the same number of hosts per zone as one of models. It keeps
// hosts that share groups together.
func regroup(hosts []Host, models [][]Host, groups []Placement) [][]Host {
	vacancies := make([]map[string]int, len(models)) // how many hosts each cell still needs, by zone
	for i, model := range models {
		vacancies[i] = countZones(model)
	}
	cells, free := make([][]Host, len(models)), slices.Clone(hosts)
	join := func(cell int, h Host) {
		cells[cell] = append(cells[cell], h)
		vacancies[cell][h.Zone]--
		free = slices.DeleteFunc(free, func(other Host) bool { return other.ID == h.ID })
	}

	// An existing copyset stays as it is, if a new fleet would have one with the same number of hosts in each zone.
	for _, present := range presentCells(hosts, groups) {
		zones := countZones(present)
		if i := slices.IndexFunc(vacancies, func(v map[string]int) bool { return maps.Equal(v, zones) }); i >= 0 {
			for _, h := range present {
				join(i, h)
			}
		}
	}

	// Each other copyset starts with the busiest free host, and keeps adding the host that shares the most groups with
	// it.
	held := map[afloat.HostID][]Placement{}
	for _, p := range groups {
		for _, id := range p.Hosts {
			held[id] = append(held[id], p)
		}
	}
	for i := range cells {
		shared := map[afloat.HostID]int{}
		score := func(h Host) int {
			switch {
			case vacancies[i][h.Zone] == 0:
				return 0
			case len(cells[i]) == 0:
				return len(held[h.ID])
			}
			return shared[h.ID]
		}
		for len(free) > 0 {
			best := slices.MaxFunc(free, func(a, b Host) int { return score(a) - score(b) })
			if score(best) == 0 {
				break
			}
			join(i, best)
			for _, p := range held[best.ID] {
				for _, id := range p.Hosts {
					shared[id]++
				}
			}
		}
	}

	// The remaining vacancies are filled last, so that no copyset takes a host that shares groups with another.
	for _, h := range slices.Clone(free) {
		join(slices.IndexFunc(vacancies, func(v map[string]int) bool { return v[h.Zone] > 0 }), h)
	}
	sortCells(cells)
	return cells
}

func countZones(hosts []Host) map[string]int {
	counts := map[string]int{}
	for _, h := range hosts {
		counts[h.Zone]++
	}
	return counts
}

// presentCells returns the fleet's current copysets (cells): the sets of hosts that hold groups with each other.
func presentCells(hosts []Host, groups []Placement) [][]Host {
	cellOf, members := cellsOf(groups), map[afloat.HostID][]Host{}
	for _, h := range hosts {
		if cell := cellOf[h.ID]; cell != 0 {
			members[cell] = append(members[cell], h)
		}
	}
	cells := slices.Collect(maps.Values(members))
	sortCells(cells)
	return cells
}

// overlap counts a group's replicas on some hosts.
func overlap(hosts []Host, p Placement) int {
	n := 0
	for _, h := range hosts {
		if p.Has(h.ID) {
			n++
		}
	}
	return n
}

// assignGroups returns, for each cell (copyset), the indexes of the groups that it is to hold. A cell gets as many
// groups as it would in a new fleet, starting with those of which it already has the most replicas.
func assignGroups(cells [][]Host, groups []Placement, replicas int) [][]int {
	type candidate struct{ group, cell, overlap int }
	var candidates []candidate
	cellOf, present := map[afloat.HostID]int{}, make([]int, len(cells))
	for i, cell := range cells {
		for _, h := range cell {
			cellOf[h.ID] = i
		}
	}
	for g, p := range groups {
		counts := map[int]int{}
		for _, id := range p.Hosts {
			counts[cellOf[id]]++
			present[cellOf[id]]++
		}
		for _, cell := range sortedKeys(counts) {
			candidates = append(candidates, candidate{g, cell, counts[cell]})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return b.overlap - a.overlap })

	// If the groups do not divide evenly, the first copysets get one more, so put the fullest copysets first.
	fullestFirst := slices.Clone(cells)
	slices.SortStableFunc(fullestFirst, func(a, b []Host) int { return cmp.Compare(present[cellOf[b[0].ID]], present[cellOf[a[0].ID]]) })
	room := make([]int, len(cells))
	for _, p := range placeGroups(fullestFirst, len(groups), replicas) {
		room[cellOf[p.Hosts[0]]]++
	}

	members, assigned := make([][]int, len(cells)), make([]bool, len(groups))
	assign := func(group, cell int) {
		members[cell] = append(members[cell], group)
		assigned[group] = true
		room[cell]--
	}
	for _, c := range candidates {
		if !assigned[c.group] && room[c.cell] > 0 {
			assign(c.group, c.cell)
		}
	}
	for g := range groups {
		if !assigned[g] {
			assign(g, slices.IndexFunc(room, func(n int) bool { return n > 0 }))
		}
	}
	return members
}

// evenOut puts groups on a copyset's hosts, and evens out their loads.
func evenOut(cell []Host, groups []Placement) {
	l := newLayout(cell, groups)
	for i, p := range groups {
		l.count(p, -1)
		groups[i] = l.settle(p, cell)
		l.count(groups[i], +1)
	}
	for moved := true; moved; {
		moved = false
		for _, h := range cell {
			moved = l.fill(groups, h.ID, nil) || moved
		}
	}
}

// settle chooses the wanted number of hosts for a group, spread over as many zones as possible. Within that rule it
// prefers the hosts of cell, and then the group's current hosts, which keep their order.
func (l *layout) settle(p Placement, cell []Host) Placement {
	inCell := map[afloat.HostID]bool{}
	for _, h := range cell {
		inCell[h.ID] = true
	}
	next := p
	next.Hosts, next.Replicas = nil, p.wanted()
	next = l.complete(next, func(id afloat.HostID) int {
		tier := 0
		if !inCell[id] {
			tier += 2
		}
		if !p.Has(id) {
			tier++
		}
		return tier
	})
	kept := except(p.Hosts, except(p.Hosts, next.Hosts...)...)
	next.Hosts = append(kept, except(next.Hosts, kept...)...)
	return next
}
