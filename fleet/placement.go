package fleet

import (
	"slices"

	"github.com/afloat-raft/afloat"
)

// Placement says which hosts hold a group.
type Placement struct {
	Group afloat.GroupID `json:"group"`
	// Hosts are its voters. The first is the preferred leader.
	Hosts []afloat.HostID `json:"hosts"`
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

// without returns p with one host less.
func (p Placement) without(host afloat.HostID) Placement {
	p.Hosts = except(p.Hosts, host)
	return p
}

// preferring returns p with one of its hosts as the preferred leader.
func (p Placement) preferring(host afloat.HostID) Placement {
	p.Hosts = append([]afloat.HostID{host}, except(p.Hosts, host)...)
	return p
}

func except(hosts []afloat.HostID, unwanted ...afloat.HostID) []afloat.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(h afloat.HostID) bool { return slices.Contains(unwanted, h) })
}

// layout counts the replicas on the hosts that may take more.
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

// complete gives a group hosts until it has so many, or there are no more. It counts nothing.
func (l *layout) complete(p Placement, replicas int) Placement {
	for len(p.Hosts) < replicas {
		i := l.next(p)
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

// next returns the index of the best further host for a group, or -1: the emptiest host
// of the zone that holds least of the group. Equal hosts are told apart by a hash.
func (l *layout) next(p Placement) int {
	crowding := l.crowding(p)
	best, bestRank := -1, uint64(0)
	for i := range l.hosts {
		id := l.hosts[i].ID
		rank := uint64(crowding[l.zone[i]])<<56 | uint64(l.load[i])<<32 | scramble(p.Group, id)>>32
		if (best < 0 || rank < bestRank) && !p.Has(id) {
			best, bestRank = i, rank
		}
	}
	return best
}

// pick chooses one more host for a group, and counts the replica.
func (l *layout) pick(p Placement) (afloat.HostID, bool) {
	best := l.next(p)
	if best < 0 {
		return 0, false
	}
	l.load[best]++
	return l.hosts[best].ID, true
}

// fill moves replicas to a host from those that have most, until it has its
// share. No move leaves a group in fewer zones.
func (l *layout) fill(placements []Placement, host afloat.HostID) {
	to := l.index[host]
	for {
		group, from := -1, -1
		for g, p := range placements {
			if p.Has(host) {
				continue
			}
			crowding := l.crowding(p)
			for _, id := range p.Hosts {
				i, ok := l.index[id]
				if !ok || l.load[i] < l.load[to]+2 || (from >= 0 && l.load[i] <= l.load[from]) {
					continue
				}
				if l.zone[i] == l.zone[to] || crowding[l.zone[to]] < crowding[l.zone[i]] {
					group, from = g, i
				}
			}
		}
		if group < 0 {
			return
		}
		placements[group] = placements[group].without(l.hosts[from].ID).with(host)
		l.load[from]--
		l.load[to]++
	}
}

// spreadLeaders changes preferred leaders until none has two groups more than a
// host that could take one. Each change lowers the sum of squares, so it ends.
func spreadLeaders(placements []Placement) {
	leads := map[afloat.HostID]int{}
	for _, p := range placements {
		leads[p.Hosts[0]]++
	}
	for changed := true; changed; {
		changed = false
		for i, p := range placements {
			idlest := slices.MinFunc(p.Hosts, func(a, b afloat.HostID) int { return leads[a] - leads[b] })
			if leads[idlest]+2 <= leads[p.Hosts[0]] {
				leads[p.Hosts[0]]--
				leads[idlest]++
				placements[i], changed = p.preferring(idlest), true
			}
		}
	}
}

// scramble is SplitMix64's finaliser. Founders of every release must agree on it.
func scramble(group afloat.GroupID, host afloat.HostID) uint64 {
	x := uint64(group)*0x9e3779b97f4a7c15 + uint64(host)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
