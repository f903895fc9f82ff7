package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A cell is a small set of hosts that holds whole groups (a copyset, in the literature). A host then has
// few peers, so its groups share packets and syncs, and few sets of hosts can cost a group its quorum.

// The ways to choose preferred leaders, for [Policy.Leaders].
const (
	// LeadersSpread has every host lead about as many groups as its peers.
	LeadersSpread = "spread"
	// LeadersConcentrated has as few hosts of a copyset (cell) as possible lead all its groups.
	LeadersConcentrated = "concentrated"
)

// Policy says how groups are placed. The directory keeps it, and later changes to the fleet follow it.
type Policy struct {
	// CellSize is the number of hosts in a cell, which is a set of hosts that hold their groups together. The default
	// is the number of replicas. Some cells are larger if hosts are left over, or if one zone has more hosts than the
	// others. If it equals the number of hosts, groups are scattered over all of them.
	CellSize int `json:"cell_size,omitempty"`
	// Leaders is [LeadersSpread], which is the default, or [LeadersConcentrated].
	Leaders string `json:"leaders,omitempty"`
}

// Validate reports what is wrong with p for groups of so many replicas.
func (p Policy) Validate(replicas int) error {
	switch {
	case p.CellSize != 0 && p.CellSize < replicas:
		return fmt.Errorf("a cell of %d hosts cannot hold %d replicas of a group", p.CellSize, replicas)
	case p.Leaders != "" && p.Leaders != LeadersSpread && p.Leaders != LeadersConcentrated:
		return fmt.Errorf("leaders must be %q or %q, not %q", LeadersSpread, LeadersConcentrated, p.Leaders)
	}
	return nil
}

// InitialPlacement is the part of the cluster file that says where a new fleet's groups go.
type InitialPlacement struct {
	Policy
	// Groups, if it is given, lists the hosts of each group from 1 on, the preferred leader first.
	Groups [][]afloat.HostID `json:"groups,omitempty"`
	// Directory, if it is given, lists the fleet directory's hosts. The first bootstraps the cluster, and must have the
	// lowest id of all.
	Directory []afloat.HostID `json:"directory,omitempty"`
}

// validatePlacement checks the cluster file's placement. The hosts must already have been validated.
func (c Cluster) validatePlacement() error {
	given := c.Placement
	if err := given.Validate(c.replicas()); err != nil {
		return err
	}
	if len(given.Groups) > 0 && len(given.Groups) != c.Groups {
		return fmt.Errorf("it places %d groups, and \"groups\" is %d", len(given.Groups), c.Groups)
	}
	if len(given.Directory) > 0 && given.Directory[0] != slices.MinFunc(c.Hosts, byID).ID {
		return errors.New("the directory's first host founds the cluster, and must be the one with the lowest id")
	}
	switch {
	case len(given.Groups) > 0:
		return c.draft().validate()
	case len(given.Directory) > 0:
		return c.outline().validate()
	}
	return nil
}

// placeOwn chooses the hosts of a new fleet's directory group.
func (d *Directory) placeOwn(given InitialPlacement) {
	d.Own = placeDirectory(formCells(d.Hosts, given.CellSize, d.Replicas), min(max(d.Replicas, 3), len(d.Hosts)))
	if len(given.Directory) > 0 {
		d.Own.Hosts = given.Directory
	}
	d.Own.Replicas = len(d.Own.Hosts)
}

// place chooses the hosts and preferred leaders of a new fleet's groups.
func (d *Directory) place(given InitialPlacement, groups int) {
	if len(given.Groups) == 0 {
		d.Groups = placeGroups(formCells(d.Hosts, given.CellSize, d.Replicas), groups, d.Replicas)
		d.Policy.chooseLeaders(d.Hosts, d.Groups)
		return
	}
	for i, hosts := range given.Groups {
		d.Groups = append(d.Groups, Placement{Group: afloat.GroupID(i + 1), Hosts: hosts, Replicas: len(hosts)})
	}
}

// formCells divides hosts into as many cells (copysets, whose hosts hold groups only with each other) of at least the
// given size as it can, provided that a group spreads over the zones as well in each cell as it would in the whole
// fleet.
func formCells(hosts []Host, size, replicas int) [][]Host {
	if replicas <= 1 {
		return [][]Host{hosts} // no host has a peer, so there is nothing to divide
	}
	best := zoneSpread(hosts, replicas)
	for n := len(hosts) / max(size, replicas); n > 1; n-- {
		cells := deal(hosts, n)
		if !slices.ContainsFunc(cells, func(cell []Host) bool { return !slices.Equal(zoneSpread(cell, replicas), best) }) {
			return cells
		}
	}
	return [][]Host{hosts}
}

// deal divides hosts into n cells (copysets). Each cell gets an equal share of each zone, and the hosts that are left
// over go to the cells in turn.
func deal(hosts []Host, n int) [][]Host {
	zones := map[string][]Host{}
	for _, h := range hosts {
		zones[h.Zone] = append(zones[h.Zone], h)
	}
	cells, turn := make([][]Host, n), 0
	for _, name := range sortedKeys(zones) {
		shared := len(zones[name]) / n * n
		for i, h := range zones[name] {
			cell := i % n
			if i >= shared {
				cell = turn % n
				turn++
			}
			cells[cell] = append(cells[cell], h)
		}
	}
	sortCells(cells)
	return cells
}

// sortCells puts cells, and the hosts in each, in the order of their ids.
func sortCells(cells [][]Host) {
	for _, cell := range cells {
		slices.SortFunc(cell, byID)
	}
	slices.SortFunc(cells, func(a, b []Host) int { return byID(a[0], b[0]) })
}

// zoneSpread describes the best possible spread of a group's replicas over the zones of hosts. Element i is the number
// of zones that hold more than i of the replicas.
func zoneSpread(hosts []Host, replicas int) []int {
	var spread []int
	inZone := map[string]int{}
	for _, h := range hosts {
		if inZone[h.Zone] == len(spread) {
			spread = append(spread, 0)
		}
		spread[inZone[h.Zone]]++
		inZone[h.Zone]++
	}
	for i, zones := range spread {
		if zones >= replicas {
			return append(spread[:i], replicas)
		}
		replicas -= zones
	}
	return spread
}

// placeGroups places groups 1 to groups. Each goes to the cell (copyset) in which its busiest host would have the least
// load, and is spread over as many of that cell's zones as possible. The result is deterministic.
func placeGroups(cells [][]Host, groups, replicas int) []Placement {
	layouts := make([]*layout, len(cells))
	for i, cell := range cells {
		layouts[i] = newLayout(cell, nil)
	}
	placements := make([]Placement, groups)
	for i := range placements {
		placements[i] = placeGroup(layouts, afloat.GroupID(i+1), replicas)
	}
	return placements
}

// placeGroup places one new group, and adds its replicas to the load of the chosen cell (copyset).
func placeGroup(cells []*layout, group afloat.GroupID, replicas int) Placement {
	var best Placement
	var home *layout
	load := 0 // the load of the busiest host in best
	for _, cell := range cells {
		if home != nil && len(cell.load) > 0 && slices.Min(cell.load) >= load {
			continue // none of the cell's hosts is emptier than that, so the cell cannot win
		}
		if p := cell.complete(Placement{Group: group, Replicas: replicas}, anyHost); home == nil || cell.busiest(p) < load {
			best, home, load = p, cell, cell.busiest(p)
		}
	}
	home.count(best, +1)
	return best
}

// placeDirectory puts the fleet directory's group in the cell (copyset) that has the lowest host id, so that it gives
// no host a new peer. If that cell is too small, it continues with the next. The host with the lowest id comes first,
// since it bootstraps the cluster.
func placeDirectory(cells [][]Host, replicas int) Placement {
	p := Placement{Group: DirectoryGroup}
	hosts, inZone := slices.Concat(cells...), map[string]int{}
	for round := 0; len(p.Hosts) < replicas; round++ {
		for _, h := range hosts {
			if len(p.Hosts) < replicas && !p.Has(h.ID) && inZone[h.Zone] <= round {
				p = p.with(h.ID)
				inZone[h.Zone]++
			}
		}
	}
	return p
}

// chooseLeaders changes the preferred leaders of groups as the policy says.
func (p Policy) chooseLeaders(hosts []Host, groups []Placement) {
	if p.Leaders == LeadersConcentrated {
		concentrateLeaders(hosts, groups)
	} else {
		spreadLeaders(groups, func(int) bool { return true })
	}
}

// concentrateLeaders repeatedly lets the host that holds most of the remaining groups lead them all.
// Among equals it takes the zone that leads least, so that losing one zone does not pause every group.
func concentrateLeaders(hosts []Host, groups []Placement) {
	remaining := map[afloat.HostID]int{}
	for _, p := range groups {
		for _, id := range p.Hosts {
			remaining[id]++
		}
	}
	chosen, ledByZone := make([]bool, len(groups)), map[string]int{}
	for {
		leader := slices.MaxFunc(hosts, func(a, b Host) int {
			return cmp.Or(remaining[a.ID]-remaining[b.ID], ledByZone[b.Zone]-ledByZone[a.Zone])
		})
		if remaining[leader.ID] == 0 {
			return
		}
		for i, p := range groups {
			if chosen[i] || !p.Has(leader.ID) {
				continue
			}
			groups[i], chosen[i] = p.preferring(leader.ID), true
			ledByZone[leader.Zone]++
			for _, id := range p.Hosts {
				remaining[id]--
			}
		}
	}
}
