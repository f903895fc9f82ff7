package fleet

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/afloat-raft/afloat"
)

func hostsIn(n, zones int) []Host {
	hosts := make([]Host, n)
	for i := range hosts {
		hosts[i] = Host{ID: afloat.HostID(i + 1), Zone: fmt.Sprint(i % zones), Raft: fmt.Sprint("h:", 2*i), Admin: fmt.Sprint("h:", 2*i+1)}
	}
	return hosts
}

var scattered = InitialPlacement{Policy: Policy{CellSize: 1 << 30}}

func spread[K comparable](counts map[K]int) (least, most int) {
	values := slices.Collect(maps.Values(counts))
	return slices.Min(values), slices.Max(values)
}

func TestNoZoneHoldsTwoReplicasOfAGroupWhileAnotherHoldsNone(t *testing.T) {
	hosts := []Host{{ID: 1, Zone: "a"}, {ID: 2, Zone: "a"}, {ID: 3, Zone: "b"}, {ID: 4, Zone: "c"}}
	if groups := (Cluster{Hosts: hosts, Groups: 2, Replicas: 3}).draft().Groups; len(groups) != 2 || slices.ContainsFunc(groups, func(p Placement) bool { return p.Has(1) == p.Has(2) }) {
		t.Errorf("the groups are %+v; want two, each in zone a once", groups)
	}
}

// checkWaves fails unless every host is in one wave, and no wave has two replicas of a group.
func checkWaves(t rapid.TB, hosts []Host, groups []Placement, waves [][]afloat.HostID) {
	waveOf := map[afloat.HostID]int{}
	for i, wave := range waves {
		for _, id := range wave {
			waveOf[id] = i
		}
	}
	if len(waveOf) != len(hosts) || len(slices.Concat(waves...)) != len(hosts) {
		t.Fatalf("the waves %v are not the %d hosts", waves, len(hosts))
	}
	for _, p := range groups {
		hit := map[int]bool{}
		for _, id := range p.Hosts {
			hit[waveOf[id]] = true
		}
		if len(hit) != len(p.Hosts) {
			t.Fatalf("a wave holds two of %v", p.Hosts)
		}
	}
}

func TestWideScatteredFleetsAreEvenAndRollInFewWaves(t *testing.T) {
	for _, c := range []struct{ hosts, zones, maxWaves int }{{600, 5, 5}, {1000, 5, 5}, {600, 1, 40}} {
		t.Run(fmt.Sprint(c.hosts, " hosts in ", c.zones), func(t *testing.T) {
			t.Parallel()
			dir := Cluster{Hosts: hostsIn(c.hosts, c.zones), Groups: 4000, Placement: scattered}.draft()
			replicas, leads, peers := map[afloat.HostID]int{}, map[afloat.HostID]int{}, map[[2]afloat.HostID]bool{}
			for _, p := range dir.Groups {
				leads[p.Hosts[0]]++
				zones := map[string]bool{}
				for _, id := range p.Hosts {
					replicas[id]++
					zones[dir.Hosts[id-1].Zone] = true
					for _, other := range except(p.Hosts, id) {
						peers[[2]afloat.HostID{id, other}] = true
					}
				}
				if len(p.Hosts) != 5 || len(zones) != c.zones {
					t.Fatalf("group %d is on %v, in %d zones", p.Group, p.Hosts, len(zones))
				}
			}
			waves := splitWaves(dir.Hosts, dir.all())
			checkWaves(t, dir.Hosts, dir.all(), waves)
			fewest, most := spread(replicas)
			idlest, busiest := spread(leads)
			t.Logf("replicas %d-%d, leaders %d-%d, %d peers a host, %d waves", fewest, most, idlest, busiest, len(peers)/c.hosts, len(waves))
			if len(leads) != c.hosts || most > fewest+1 || busiest > idlest+2 || len(waves) > c.maxWaves || len(peers)/c.hosts < 3*fewest {
				t.Error("that is uneven, clumped, or too many waves")
			}
		})
	}
}

func TestNoWaveHoldsTwoReplicasWhateverThePlacement(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hosts := hostsIn(rapid.IntRange(1, 20).Draw(t, "hosts"), rapid.IntRange(1, 7).Draw(t, "zones"))
		members := rapid.SliceOfNDistinct(rapid.Uint64Range(1, uint64(len(hosts))), 1, min(5, len(hosts)), rapid.ID)
		var groups []Placement
		for _, ids := range rapid.SliceOf(members).Draw(t, "groups") {
			var p Placement
			for _, id := range ids {
				p = p.with(afloat.HostID(id))
			}
			groups = append(groups, p)
		}
		checkWaves(t, hosts, groups, splitWaves(hosts, groups))
	})
}

// Hosts of different releases may found one fleet, and must compute the same.
func TestPlacementIsGolden(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(7, 3), Groups: 3, Replicas: 3}.draft()
	const want = "[{1 [3 7 2] 3 false} {2 [6 5 4] 3 false} {3 [1 2 3] 3 false} {1000000 [1 2 3] 3 false}]"
	if got := fmt.Sprint(dir.all()); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestANewHostTakesItsShareFromItsOwnZone(t *testing.T) {
	hosts := hostsIn(11, 5)
	groups := placeGroups([][]Host{hosts[:10]}, 60, 5)
	newLayout(hosts, groups).fill(groups, 11, cellsOf(groups))
	if load := newLayout(hosts, groups).load; !slices.Equal(load, []int{20, 30, 30, 30, 30, 20, 30, 30, 30, 30, 20}) {
		t.Errorf("the loads are %v", load)
	}
	if waves := splitWaves(hosts, groups); len(waves) != 5 {
		t.Errorf("the waves are %v", waves)
	}
}

func BenchmarkPlanning(b *testing.B) {
	for _, zones := range []int{5, 1} {
		c := Cluster{Hosts: hostsIn(1000, zones), Groups: 4000}
		dir := c.draft()
		b.Run(fmt.Sprint("place/zones=", zones), func(b *testing.B) {
			for b.Loop() {
				c.draft()
			}
		})
		b.Run(fmt.Sprint("waves/zones=", zones), func(b *testing.B) {
			for b.Loop() {
				splitWaves(dir.Hosts, dir.all())
			}
		})
	}
}
