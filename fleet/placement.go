package fleet

import (
	"cmp"
	"slices"

	"github.com/afloat-raft/afloat"
)

// Placement says which hosts hold a group.
type Placement struct {
	Group afloat.GroupID `json:"group"`
	// Hosts are the group's voters. The first is the preferred leader.
	Hosts []afloat.HostID `json:"hosts"`
	// Replicas is how many voters the group should have. With fewer up it is under-replicated, and a repair adds more.
	Replicas int `json:"replicas,omitempty"`
	// Founded means that the group has existed, so it must never be created again.
	Founded bool `json:"founded,omitempty"`
}

// Has reports whether a host holds the group.
func (p Placement) Has(host afloat.HostID) bool { return slices.Contains(p.Hosts, host) }

// with returns p with one more host.
func (p Placement) with(host afloat.HostID) Placement {
	if !p.Has(host) {
		p.Hosts = append(slices.Clip(p.Hosts), host)
	}
	return p
}

// without returns p without some hosts.
func (p Placement) without(hosts ...afloat.HostID) Placement {
	p.Hosts = except(p.Hosts, hosts...)
	return p
}

// replacing returns p with one host in the place of another.
func (p Placement) replacing(old, with afloat.HostID) Placement {
	p.Hosts = slices.Clone(p.Hosts)
	p.Hosts[slices.Index(p.Hosts, old)] = with
	return p
}

// wanted returns how many voters the group should have.
func (p Placement) wanted() int { return cmp.Or(p.Replicas, len(p.Hosts)) }

func (p Placement) equal(q Placement) bool {
	return slices.Equal(p.Hosts, q.Hosts) && p.Replicas == q.Replicas
}

// preferring returns p with one of its hosts as the preferred leader.
func (p Placement) preferring(host afloat.HostID) Placement {
	p.Hosts = append([]afloat.HostID{host}, except(p.Hosts, host)...)
	return p
}

func except(hosts []afloat.HostID, unwanted ...afloat.HostID) []afloat.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(h afloat.HostID) bool { return slices.Contains(unwanted, h) })
}

// layout counts the replicas on each of some hosts, in order to choose hosts for more replicas.
type layout struct {
	hosts []Host
	index map[afloat.HostID]int
	zone  []int // by index, numbered from 0
	load  []int // by index
	zones int
}

func newLayout(hosts []Host, placements []Placement) *layout {
	l := &layout{hosts: hosts, index: map[afloat.HostID]int{}, load: make([]int, len(hosts))}
	numbers := map[string]int{}
	for i, h := range hosts {
		if _, ok := numbers[h.Zone]; !ok {
			numbers[h.Zone] = len(numbers)
		}
		l.index[h.ID], l.zone = i, append(l.zone, numbers[h.Zone])
	}
	l.zones = len(numbers)
	for _, p := range placements {
		l.count(p, +1)
	}
	return l
}

// count adds a group's replicas to the load of its hosts, or with -1 takes them off.
func (l *layout) count(p Placement, replicas int) {
	for _, id := range p.Hosts {
		if i, ok := l.index[id]; ok {
			l.load[i] += replicas
		}
	}
}

// busiest returns the load of the busiest of a group's hosts.
func (l *layout) busiest(p Placement) int {
	most := 0
	for _, id := range p.Hosts {
		if i, ok := l.index[id]; ok {
			most = max(most, l.load[i])
		}
	}
	return most
}

// complete adds hosts to a placement until it has p.Replicas, or no host is left. It does not update the layout's
// loads.
func (l *layout) complete(p Placement, prefer preference) Placement {
	for len(p.Hosts) < p.Replicas {
		i := l.next(p, prefer)
		if i < 0 {
			break
		}
		p = p.with(l.hosts[i].ID)
	}
	return p
}

// crowding counts a group's replicas in each zone.
func (l *layout) crowding(p Placement) []int {
	counts := make([]int, l.zones)
	for _, id := range p.Hosts {
		if i, ok := l.index[id]; ok {
			counts[l.zone[i]]++
		}
	}
	return counts
}

// A preference ranks a host for a new replica. 0 is best, and unfit excludes the host.
type preference func(afloat.HostID) int

const unfit = -1

func anyHost(afloat.HostID) int { return 0 }

// next returns the index of the best host to add to a group, or -1. It prefers the zones with the fewest of the group's
// replicas, then the hosts that prefer ranks best, and then the least loaded. A hash breaks ties.
func (l *layout) next(p Placement, prefer preference) int {
	crowding := l.crowding(p)
	best, bestRank := -1, uint64(0)
	for i := range l.hosts {
		id := l.hosts[i].ID
		tier := prefer(id)
		if tier == unfit {
			continue
		}
		rank := uint64(crowding[l.zone[i]])<<56 | uint64(tier)<<52 | uint64(l.load[i])<<32 | scramble(p.Group, id)>>32
		if (best < 0 || rank < bestRank) && !p.Has(id) {
			best, bestRank = i, rank
		}
	}
	return best
}

// fill moves replicas to a host from the most loaded hosts until it has its share, and reports whether it moved any. No
// move leaves a group in fewer zones. Unless cells is nil, all replicas come from one copyset. It prefers the groups
// that give the host the fewest new peers.
func (l *layout) fill(placements []Placement, host afloat.HostID, cells map[afloat.HostID]afloat.HostID) (moved bool) {
	to, peers := l.index[host], map[afloat.HostID]bool{}
	for _, p := range placements {
		if p.Has(host) {
			mark(peers, p.Hosts)
		}
	}
	for cell := cells[host]; ; moved = true {
		group, from, fewest := -1, -1, 0
		for g, p := range placements {
			if p.Has(host) || (cell != 0 && cells[p.Hosts[0]] != cell) {
				continue
			}
			donor := l.donor(p, to)
			if donor < 0 || (from >= 0 && l.load[donor] < l.load[from]) {
				continue
			}
			strangers := len(slices.DeleteFunc(except(p.Hosts, l.hosts[donor].ID), func(id afloat.HostID) bool { return peers[id] }))
			if from < 0 || l.load[donor] > l.load[from] || strangers < fewest {
				group, from, fewest = g, donor, strangers
			}
		}
		if group < 0 {
			return moved
		}
		cell = cells[l.hosts[from].ID]
		placements[group] = placements[group].replacing(l.hosts[from].ID, host)
		mark(peers, placements[group].Hosts)
		l.load[from]--
		l.load[to]++
	}
}

// donor returns the index of the most loaded host that could give its replica of a group to the host at index to, or
// -1. The donor must hold at least two more replicas than the receiver, and the move must not leave the group in fewer
// zones.
func (l *layout) donor(p Placement, to int) int {
	best := -1
	var crowding []int
	for _, id := range p.Hosts {
		i, ok := l.index[id]
		if !ok || l.load[i] < l.load[to]+2 || (best >= 0 && l.load[i] <= l.load[best]) {
			continue
		}
		if crowding == nil {
			crowding = l.crowding(p)
		}
		if l.zone[i] == l.zone[to] || crowding[l.zone[to]] < crowding[l.zone[i]] {
			best = i
		}
	}
	return best
}

// evenLeadersOfChanged evens out the preferred leaders in groups, the new placements for all of d's groups, unless the
// policy concentrates leaders. It changes only the groups whose hosts change, so the others keep the leaders that the
// operator gave them.
func (d *Directory) evenLeadersOfChanged(groups []Placement) {
	if d.Policy.Leaders != LeadersConcentrated {
		spreadLeaders(groups[:len(d.Groups)], func(i int) bool { return !groups[i].equal(d.Groups[i]) })
	}
}

// spreadLeaders changes the preferred leaders of the groups for which may is true, until no host leads two more groups
// than a peer that could take one over. Each change lowers the sum of the squared counts, so the loop ends.
func spreadLeaders(placements []Placement, may func(i int) bool) {
	leads := map[afloat.HostID]int{}
	for _, p := range placements {
		leads[p.Hosts[0]]++
	}
	for changed := true; changed; {
		changed = false
		for i, p := range placements {
			idlest := slices.MinFunc(p.Hosts, func(a, b afloat.HostID) int { return leads[a] - leads[b] })
			if leads[idlest]+2 <= leads[p.Hosts[0]] && may(i) {
				leads[p.Hosts[0]]--
				leads[idlest]++
				placements[i], changed = p.preferring(idlest), true
			}
		}
	}
}

// scramble hashes a group and a host with SplitMix64's finalizer. It must never change, since hosts of every release
// must compute the same initial placement.
func scramble(group afloat.GroupID, host afloat.HostID) uint64 {
	x := uint64(group)*0x9e3779b97f4a7c15 + uint64(host)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
