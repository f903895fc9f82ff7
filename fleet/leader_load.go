package fleet

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
)

// A rebalance spreads load by having two hosts of a copyset (cell) swap the leadership of a busy group and a quieter
// one. After a swap, each host leads as many groups as before. So the code that evens out those counts has nothing to
// undo, and the fleet directory need not record loads. See journal/design/leaders-by-load.md.

const (
	// leastGain is the fraction by which the load of a copyset's busiest host must drop for any leader in that copyset
	// to be moved.
	leastGain = 0.1
	// evenEnough is the difference between two hosts' loads, as a fraction of the greater, below which they swap no
	// leaderships. It is far below leastGain, so that a balanced set of hosts must change a lot before it is balanced
	// again.
	evenEnough = 0.02
	// measuredSeconds is the shortest period over which a rate is measured. A gain must exceed chanceDeviations
	// standard deviations of the request count in that period, so that noise moves no leader.
	measuredSeconds, chanceDeviations = 5, 4
)

// LeaderLoads describes how a rebalance changes the load of the groups that each host leads. A load is a number of
// writes and reads a second.
type LeaderLoads struct {
	// Cells are the copysets in which leaders move for the sake of load, the busiest first.
	Cells []CellGain `json:"cells,omitempty"`
	// Hottest is the busiest group, whose load no choice of leaders can divide. Total is the load of all groups.
	Hottest ReplicaRates `json:"hottest,omitzero"`
	Total   float64      `json:"total_per_s"`
	// Unknown hosts run a build that measures no traffic. The leaders in their copysets are not balanced by load.
	Unknown []afloat.HostID `json:"unknown_hosts,omitempty"`
}

// CellGain gives the load of a copyset's busiest host, before and after some groups change their leaders.
type CellGain struct {
	Hosts  []afloat.HostID  `json:"hosts"`
	Groups []afloat.GroupID `json:"groups"`
	Before float64          `json:"before_per_s"`
	After  float64          `json:"after_per_s"`
}

func (l *LeaderLoads) String() string {
	const mostListed = 10
	var b strings.Builder
	for _, c := range l.Cells[:min(len(l.Cells), mostListed)] {
		fmt.Fprintf(&b, "  load: the busiest of %s goes from leading %.0f requests a second to %.0f (-%.0f%%), with new leaders for %s\n",
			listed("host", c.Hosts), c.Before, c.After, 100*(1-c.After/c.Before), listed("group", c.Groups))
	}
	switch {
	case len(l.Cells) > mostListed:
		fmt.Fprintf(&b, "  load: and so in %d more cells\n", len(l.Cells)-mostListed)
	case l.Total == 0 && len(l.Unknown) == 0:
		b.WriteString("  load: the fleet is idle, so no leader moves for that\n")
	case l.Total > 0 && len(l.Cells) == 0:
		b.WriteString("  load: no swap of leaders would clearly relieve the busiest host of any cell\n")
	}
	if l.Total > 0 {
		fmt.Fprintf(&b, "  load: group %d is the hottest, with %.0f of %.0f requests a second, and no rebalance divides a group\n", l.Hottest.Group, l.Hottest.Total(), l.Total)
	}
	if len(l.Unknown) > 0 {
		fmt.Fprintf(&b, "  load: unknown on %s, whose build measures none, so no leader moves for that in their cells\n", listed("host", l.Unknown))
	}
	return b.String()
}

// spreadLoad changes the preferred leaders in groups to even out the hosts' loads. The number of groups that each host
// leads must already be even.
func (s *survey) spreadLoad(groups []Placement) *LeaderLoads {
	loads, rates, avoided := new(LeaderLoads), s.groupRates(), s.avoidedAsLeaders()
	cellOf, cells := cellsOf(groups), map[afloat.HostID][]*leaderLoad{}
	hosts, unmeasured := map[afloat.HostID]*leaderLoad{}, map[afloat.HostID]bool{}
	for _, id := range sortedKeys(cellOf) {
		if !s.measuresTraffic(id) {
			loads.Unknown, unmeasured[cellOf[id]] = append(loads.Unknown, id), true
		}
		if !avoided[id] {
			hosts[id] = &leaderLoad{host: id}
			cells[cellOf[id]] = append(cells[cellOf[id]], hosts[id])
		}
	}
	for i, p := range groups {
		load := rates[p.Group].Total()
		if loads.Total += load; load > loads.Hottest.Total() {
			loads.Hottest = ReplicaRates{p.Group, rates[p.Group]}
		}
		if preferred := hosts[p.Hosts[0]]; preferred != nil {
			preferred.load += load
			preferred.groups = append(preferred.groups, ledGroup{&groups[i], load})
		} else if lead := s.leads[p.Group]; lead != nil && hosts[lead.Leader] != nil {
			hosts[lead.Leader].load += load // That host leads instead of the preferred one, so the group cannot be swapped.
		}
	}
	for _, cell := range sortedKeys(cells) {
		if unmeasured[cell] {
			continue
		}
		if gain := spreadCell(cells[cell]); len(gain.Groups) > 0 {
			loads.Cells = append(loads.Cells, gain)
		}
	}
	slices.SortStableFunc(loads.Cells, func(a, b CellGain) int { return cmp.Compare(b.Before, a.Before) })
	return loads
}

// avoidedAsLeaders is true for the hosts that lead none of the groups that prefer them, such as those that are drained, or far from their peers.
func (s *survey) avoidedAsLeaders() map[afloat.HostID]bool {
	avoided := map[afloat.HostID]bool{}
	for _, p := range s.dir.Groups {
		if lead := s.leads[p.Group]; lead != nil && lead.Leader == p.Hosts[0] {
			avoided[p.Hosts[0]] = false
		} else if _, seen := avoided[p.Hosts[0]]; !seen {
			avoided[p.Hosts[0]] = true
		}
	}
	return avoided
}

// leaderLoad has the groups that one host is to lead, and their total load. During swaps, the groups are sorted by
// [byLoad].
type leaderLoad struct {
	host   afloat.HostID
	load   float64
	groups []ledGroup
}

type ledGroup struct {
	*Placement
	load float64
}

func byLoad(a, b ledGroup) int {
	return cmp.Or(cmp.Compare(a.load, b.load), cmp.Compare(a.Group, b.Group))
}

// swap gives the leadership of a hot group to another host, and takes a cold group in return. relief is how much the
// greater of the two hosts' loads drops.
type swap struct {
	from, to  *leaderLoad
	hot, cold ledGroup
	relief    float64
}

// spreadCell repeatedly makes the exchange of leaderships that most relieves a copyset's busiest host. It applies the
// swaps to the placements only if the total gain is large enough.
func spreadCell(cell []*leaderLoad) (gain CellGain) {
	for _, h := range cell {
		slices.SortFunc(h.groups, byLoad)
		gain.Hosts = append(gain.Hosts, h.host)
	}
	var swaps []swap
	var peaks []float64 // peaks[i] is the greatest load after i swaps
	for {               // Each swap lowers the sum of the loads' squares, so this ends.
		slices.SortStableFunc(cell, func(a, b *leaderLoad) int { return cmp.Compare(a.load, b.load) })
		busiest := cell[len(cell)-1]
		peaks = append(peaks, busiest.load)
		next := busiest.bestSwap(cell)
		if next.from == nil {
			break
		}
		next.from.exchange(next.hot, next.cold)
		next.to.exchange(next.cold, next.hot)
		swaps = append(swaps, next)
	}
	before, best := peaks[0], peaks[len(swaps)]
	if before-best <= max(leastGain*before, chanceDeviations*math.Sqrt(before/measuredSeconds)) {
		return CellGain{}
	}
	// Skip the last swaps, which may be many and gain almost nothing.
	enough := slices.IndexFunc(peaks, func(peak float64) bool { return peak <= best*(1+evenEnough) })
	leaders := map[*Placement]afloat.HostID{}
	for _, s := range swaps[:enough] {
		leaders[s.hot.Placement], leaders[s.cold.Placement] = s.to.host, s.from.host
	}
	for p, leader := range leaders {
		if p.Hosts[0] != leader {
			*p, gain.Groups = p.preferring(leader), append(gain.Groups, p.Group)
		}
	}
	slices.Sort(gain.Groups)
	gain.Before, gain.After = before, peaks[enough]
	return gain
}

// bestSwap returns the exchange of two groups' leaderships that lowers the load of l the most, or the zero value if
// there is none. others must be sorted by rising load.
func (l *leaderLoad) bestSwap(others []*leaderLoad) swap {
	best := swap{relief: l.load * 1e-9} // Less may be an error of rounding.
	for _, to := range others {
		gap := l.load - to.load
		if gap <= evenEnough*l.load || gap/2 <= best.relief {
			break
		}
		for _, hot := range slices.Backward(l.groups) {
			if hot.load <= best.relief {
				break
			}
			if !hot.Has(to.host) {
				continue
			}
			for _, cold := range to.groups {
				moved := hot.load - cold.load
				if moved <= best.relief {
					break
				}
				if relief := min(moved, gap-moved); relief > best.relief && cold.Has(l.host) {
					best = swap{l, to, hot, cold, relief}
				}
			}
		}
	}
	return best
}

func (l *leaderLoad) exchange(out, in ledGroup) {
	at, _ := slices.BinarySearchFunc(l.groups, out, byLoad)
	l.groups = slices.Delete(l.groups, at, at+1)
	at, _ = slices.BinarySearchFunc(l.groups, in, byLoad)
	l.groups = slices.Insert(l.groups, at, in)
	l.load += in.load - out.load
}

// awaitSpread waits until the hosts have handed the groups that were swapped to their new preferred leaders. loads may be nil.
func (d *driver) awaitSpread(ctx context.Context, loads *LeaderLoads) error {
	if loads == nil {
		return nil
	}
	for _, cell := range loads.Cells {
		for waiting := slices.Clone(cell.Groups); len(waiting) > 0; {
			err := d.insist(ctx, d.patience, func() error {
				s, before := d.surveyOf(ctx, cell.Hosts), len(waiting)
				waiting = slices.DeleteFunc(waiting, func(group afloat.GroupID) bool {
					p, _ := s.dir.placement(group)
					return s.leads[group] != nil && s.leads[group].Leader == p.Hosts[0]
				})
				if len(waiting) < before {
					return nil
				}
				return fmt.Errorf("the new preferred leader has yet to take over %s, as it will once it is fit to lead", listed("group", waiting))
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
