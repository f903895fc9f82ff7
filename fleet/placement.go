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

// placeGroups lays out groups 1 to n. Each is spread over as many zones as it can be,
// and within that, replicas and leaders are spread evenly over the hosts. Equal
// hosts are told apart by a hash, so a host's groups have different peers, and
// its loss is felt a little by many. The same arguments give the same layout.
func placeGroups(hosts []Host, groups, replicas int) []Placement {
	l := newLayout(hosts, nil)
	placements := make([]Placement, groups)
	for i := range placements {
		p := Placement{Group: afloat.GroupID(i + 1)}
		for range min(replicas, len(hosts)) {
			host, _ := l.pick(p)
			p = p.with(host)
		}
		placements[i] = p
	}
	spreadLeaders(placements)
	return placements
}

// placeDirectory takes the lowest ids that spread over the zones, so that
// appending hosts to a cluster file rarely changes who founds the directory.
func placeDirectory(hosts []Host, replicas int) Placement {
	p := Placement{Group: DirectoryGroup}
	inZone := map[string]int{}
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
		for _, id := range p.Hosts {
			if i, ok := l.index[id]; ok {
				l.load[i]++
			}
		}
	}
	return l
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

// pick chooses one more host for a group, and counts the replica.
func (l *layout) pick(p Placement) (afloat.HostID, bool) {
	crowding := l.crowding(p)
	best, bestRank := -1, uint64(0)
	for i := range l.hosts {
		id := l.hosts[i].ID
		rank := uint64(crowding[l.zone[i]])<<56 | uint64(l.load[i])<<32 | scramble(p.Group, id)>>32
		if (best < 0 || rank < bestRank) && !p.Has(id) {
			best, bestRank = i, rank
		}
	}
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
