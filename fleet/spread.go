package fleet

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A repair uses another zone when the dead host's has no taker, and hosts can change their zones. So how well groups are spread
// is computed from their voters as they are, and never taken from how they were placed. See journal/design/spread-over-zones.md.

// Spread says how well the groups, the directory's too, are spread over the zones.
type Spread struct {
	// Zones counts those of the fleet's hosts, whether they are up or not.
	Zones int `json:"zones"`
	// SurvivesZoneLoss means that Exposed is empty.
	SurvivesZoneLoss bool `json:"survives_zone_loss"`
	// Exposed are the groups that the loss of some one zone would leave without a majority of their voters.
	Exposed []afloat.GroupID `json:"exposed,omitempty"`
	// Narrow are the groups that are spread worse than the fleet's zones allow.
	Narrow []afloat.GroupID `json:"narrow,omitempty"`
}

// zoning judges sets of voters among some hosts.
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

// spreadOf returns the [zoneSpread] of some voters. Its length is the most that one zone has of them.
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

// spread judges each group by the voters that its leader reports, and one without a leader by its placement. The application's own groups count too.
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

// spreadNotices names the narrow groups, and what would widen them.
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

// mostWidenedLoad bounds what widening gives a host, as a multiple of what the busiest had. A zone that needs more is too small to take
// a replica of every group, as when one host has joined under a new name. Nothing is then moved unasked.
const mostWidenedLoad = 3

// widen changes the placements of narrow groups that are sound, so that they use the zones of the hosts that take replicas.
func (s *survey) widen(groups []Placement, doubts map[afloat.GroupID]string, takes, deaf func(afloat.HostID) bool) error {
	heirs, z, widened := s.successionAmong(takes, nil), newZoning(s.dir.Hosts), slices.Clone(groups)
	busiest := slices.Max(heirs.load)
	for i, p := range groups {
		if !z.isNarrow(p.Hosts) || doubts[p.Group] != "" || s.whole([]Placement{p}) != nil || s.misplaced(p) || slices.ContainsFunc(p.Hosts, deaf) {
			continue
		}
		// The leader stays, so the healer does not move itself out of the directory.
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

// widen moves a group's replicas out of its most crowded zone, for as long as one with at least two fewer has a taker.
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
