package fleet

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A repair uses another zone if no host in the dead host's zone can take its replicas, and hosts can change their
// zones. So the spread of groups over zones is always computed from their current voters, and never assumed from how
// they were placed. See journal/design/spread-over-zones.md.

// Spread says how well the groups, the fleet directory's too, are spread over the zones.
type Spread struct {
	// Zones is the number of zones that the fleet's hosts are in, whether those hosts are up or not.
	Zones int `json:"zones"`
	// SurvivesZoneLoss means that every group would keep a majority after the loss of any one zone.
	SurvivesZoneLoss bool `json:"survives_zone_loss"`
	// Exposed are the groups that the loss of some one zone would leave without a majority of their voters.
	Exposed []afloat.GroupID `json:"exposed,omitempty"`
	// Narrow are the groups that are spread worse than the fleet's zones allow.
	Narrow []afloat.GroupID `json:"narrow,omitempty"`
}

// zoning evaluates how well a set of voters is spread over the zones of some hosts.
type zoning struct {
	hosts []Host
	zone  map[afloat.HostID]string
	best  map[int][]int // [zoneSpread] of all hosts, by the number of voters
}

func newZoning(hosts []Host) zoning {
	z := zoning{hosts: hosts, zone: map[afloat.HostID]string{}, best: map[int][]int{}}
	for _, h := range hosts {
		z.zone[h.ID] = h.Zone
	}
	return z
}

// spreadOf returns the [zoneSpread] of some voters. Its length is the largest number of them in one zone.
func (z zoning) spreadOf(voters []afloat.HostID) []int {
	members := make([]Host, len(voters))
	for i, id := range voters {
		members[i].Zone = z.zone[id]
	}
	return zoneSpread(members, len(voters))
}

func (z zoning) isExposed(voters []afloat.HostID) bool {
	return len(voters)-len(z.spreadOf(voters)) <= len(voters)/2
}

func (z zoning) isNarrow(voters []afloat.HostID) bool {
	n := len(voters)
	if z.best[n] == nil {
		z.best[n] = zoneSpread(z.hosts, n)
	}
	return slices.Compare(z.spreadOf(voters), z.best[n]) < 0
}

// SpreadOf computes the [Spread] of the groups that their leaders have reported in leads.
func (d *Directory) SpreadOf(leads []Replica) Spread {
	z, spread := newZoning(d.Hosts), Spread{Zones: len(countZones(d.Hosts))}
	for i := range leads {
		lead := &leads[i]
		// A joint membership needs a majority of each half.
		halves := [][]afloat.HostID{except(lead.Voters, lead.Incoming...), except(lead.Voters, lead.Outgoing...)}
		if slices.ContainsFunc(halves, z.isExposed) {
			spread.Exposed = append(spread.Exposed, lead.Group)
		}
		if z.isNarrow(halves[1]) {
			spread.Narrow = append(spread.Narrow, lead.Group)
		}
	}
	slices.Sort(spread.Exposed)
	slices.Sort(spread.Narrow)
	spread.SurvivesZoneLoss = len(spread.Exposed) == 0
	return spread
}

// spread computes the fleet's [Spread], including the application's own groups. It uses the voters that each leader
// reports, or the placement for a group without a leader.
func (s *survey) spread() Spread {
	var leads []Replica
	for _, p := range append(s.dir.all(), s.unlistedWithLeaders()...) {
		if lead := s.leaderOf(p.Group); lead != nil {
			leads = append(leads, *lead)
		} else {
			leads = append(leads, Replica{Group: p.Group, Voters: p.Hosts})
		}
	}
	return s.dir.SpreadOf(leads)
}

// spreadNotices names the groups that use fewer zones than they could, and says how to fix that.
func (s *survey) spreadNotices(spread Spread) []string {
	if len(spread.Narrow) == 0 || !s.dir.founded() {
		return nil
	}
	notice := "spread over the zones worse than the fleet allows: " + listed("group", spread.Narrow)
	if exposed := slices.DeleteFunc(slices.Clone(spread.Narrow), func(group afloat.GroupID) bool {
		_, isExposed := slices.BinarySearch(spread.Exposed, group)
		return !isExposed
	}); len(exposed) > 0 {
		notice += fmt.Sprintf("; the loss of one zone would stop %d of them", len(exposed))
	}
	up := slices.DeleteFunc(slices.Clone(s.dir.Hosts), func(h Host) bool { return s.reports[h.ID] == nil })
	if z := newZoning(up); !slices.ContainsFunc(s.dir.all(), func(p Placement) bool { return z.isNarrow(p.Hosts) }) && len(s.down) > 0 {
		return []string{notice + "; that lasts until the zones that are down have hosts again"}
	}
	return []string{notice + "; unless automatic repair widens them, run `afloat rebalance`"}
}

// mostWidenedLoad limits the replicas that automatically spreading groups over more zones may put on one host, as a
// multiple of the busiest host's load before. If a host would get more, its zone is too small to hold a replica of
// every group, as when one host has joined under a new zone name. Nothing is then moved automatically.
const mostWidenedLoad = 3

// widen changes groups, in place, so that healthy groups which use fewer zones than they could are spread over more. It
// uses only the hosts for which takes is true.
func (s *survey) widen(groups []Placement, doubts map[afloat.GroupID]string, takes, deaf func(afloat.HostID) bool) error {
	heirs, z, widened := s.successionAmong(takes, nil), newZoning(s.dir.Hosts), slices.Clone(groups)
	heirs.optional = true
	busiest := slices.Max(heirs.load)
	for i, p := range groups {
		if !z.isNarrow(p.Hosts) || doubts[p.Group] != "" || s.whole([]Placement{p}) != nil || s.misplaced(p) || slices.ContainsFunc(p.Hosts, deaf) {
			continue
		}
		// The leader stays, so the host that runs automatic repair does not move itself out of the fleet directory.
		if next := heirs.widen(p, s.leads[p.Group].Leader); len(s.toAcceptForMoves(next)) == 0 {
			widened[i] = next
		}
	}
	if most := slices.Max(heirs.load); most > mostWidenedLoad*busiest+1 {
		return fmt.Errorf("to widen the groups would give host %d as many as %d replicas; add hosts to its zone, or run `afloat rebalance`",
			heirs.hosts[slices.Index(heirs.load, most)].ID, most)
	}
	copy(groups, widened)
	return nil
}

// widen keeps moving a group's replicas out of its most crowded zone, while a zone with at least two fewer of them has
// a host that can take one. The replica on stays is never moved.
func (s *succession) widen(p Placement, stays afloat.HostID) Placement {
	takes := s.fit
	defer func() { s.fit = takes }()
	for {
		crowding := s.crowding(p)
		crowd := func(id afloat.HostID) int { return crowding[s.zone[s.index[id]]] }
		leaver := slices.MaxFunc(except(p.Hosts, stays), func(a, b afloat.HostID) int {
			return cmp.Or(crowd(a)-crowd(b), s.load[s.index[a]]-s.load[s.index[b]])
		})
		s.fit = func(id afloat.HostID) bool { return takes(id) && crowd(id)+2 <= crowd(leaver) }
		heir, ok := s.heir(p.without(leaver), leaver)
		if !ok {
			return p
		}
		s.load[s.index[leaver]]--
		p = p.replacing(leaver, heir)
	}
}
