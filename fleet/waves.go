package fleet

import (
	"slices"

	"github.com/afloat-raft/afloat"
)

// splitWaves divides the hosts so that no two in a wave share a group. With one
// replica a zone, the zones are the waves. Otherwise it colours the graph of
// hosts that share groups, the most constrained host first (DSatur).
func splitWaves(hosts []Host, groups []Placement) [][]afloat.HostID {
	index := map[afloat.HostID]int{}
	for i, h := range hosts {
		index[h.ID] = i
	}
	peers := make([][]int, len(hosts))
	for _, p := range groups {
		for _, a := range p.Hosts {
			for _, b := range p.Hosts {
				i, knowsA := index[a]
				j, knowsB := index[b]
				if knowsA && knowsB && i != j {
					peers[i] = append(peers[i], j)
				}
			}
		}
	}
	for i := range peers {
		slices.Sort(peers[i])
		peers[i] = slices.Compact(peers[i])
	}
	coloured := colourWaves(hosts, peers)
	if zoned := zoneWaves(hosts, peers); zoned != nil && len(zoned) <= len(coloured) {
		return zoned
	}
	return coloured
}

// zoneWaves makes one wave of each zone. It returns nil if two hosts in one zone share a group.
func zoneWaves(hosts []Host, peers [][]int) [][]afloat.HostID {
	zones := map[string][]afloat.HostID{}
	for i, h := range hosts {
		if slices.ContainsFunc(peers[i], func(j int) bool { return hosts[j].Zone == h.Zone }) {
			return nil
		}
		zones[h.Zone] = append(zones[h.Zone], h.ID)
	}
	var waves [][]afloat.HostID
	for _, zone := range sortedKeys(zones) {
		waves = append(waves, zones[zone])
	}
	return waves
}

func colourWaves(hosts []Host, peers [][]int) [][]afloat.HostID {
	placed := make([]bool, len(hosts))
	barred := make([]map[int]bool, len(hosts)) // the waves that a host's peers are in
	for i := range barred {
		barred[i] = map[int]bool{}
	}
	harder := func(i, j int) bool {
		if len(barred[i]) != len(barred[j]) {
			return len(barred[i]) > len(barred[j])
		}
		return len(peers[i]) > len(peers[j])
	}
	var waves [][]afloat.HostID
	for range hosts {
		next := -1
		for i := range hosts {
			if !placed[i] && (next < 0 || harder(i, next)) {
				next = i
			}
		}
		wave := 0
		for barred[next][wave] {
			wave++
		}
		if wave == len(waves) {
			waves = append(waves, nil)
		}
		waves[wave], placed[next] = append(waves[wave], hosts[next].ID), true
		for _, j := range peers[next] {
			barred[j][wave] = true
		}
	}
	for _, wave := range waves {
		slices.Sort(wave)
	}
	return waves
}
