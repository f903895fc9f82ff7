package fleet

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/afloat-raft/afloat"
)

// shape is what a placement means for each host that holds something.
type shape struct{ replicas, leads, peers map[afloat.HostID]int }

func shapeOf(groups []Placement) shape {
	s := shape{map[afloat.HostID]int{}, map[afloat.HostID]int{}, map[afloat.HostID]int{}}
	pairs := map[[2]afloat.HostID]bool{}
	for _, p := range groups {
		s.leads[p.Hosts[0]]++
		for _, id := range p.Hosts {
			s.replicas[id]++
			for _, other := range except(p.Hosts, id) {
				pairs[[2]afloat.HostID{id, other}] = true
			}
		}
	}
	for pair := range pairs {
		s.peers[pair[0]]++
	}
	return s
}

func TestANewFleetIsMadeOfEvenCellsAndRollsInFewWaves(t *testing.T) {
	for _, c := range []struct{ hosts, zones, cellSize, peers, waves, replicas int }{
		{600, 5, 0, 4, 5, 34}, {600, 3, 0, 4, 5, 34}, {600, 1, 0, 4, 5, 34}, {600, 7, 0, 4, 5, 34}, {1000, 5, 0, 4, 5, 20},
		{603, 5, 0, 5, 5, 34}, {603, 1, 0, 5, 6, 34}, {600, 5, 10, 8, 5, 34},
	} {
		t.Run(fmt.Sprintf("%d hosts, %d zones, cells of %d", c.hosts, c.zones, c.cellSize), func(t *testing.T) {
			t.Parallel()
			dir := Cluster{Hosts: hostsIn(c.hosts, c.zones), Groups: 4000, Placement: InitialPlacement{Policy: Policy{CellSize: c.cellSize}}}.draft()
			waves := splitWaves(dir.Hosts, dir.all())
			checkWaves(t, dir.Hosts, dir.all(), waves)
			s := shapeOf(dir.Groups)
			_, peers := spread(shapeOf(dir.all()).peers)
			_, replicas := spread(s.replicas)
			idlest, busiest := spread(s.leads)
			if len(s.leads) != c.hosts || peers > c.peers || len(waves) > c.waves || replicas > c.replicas || busiest > idlest+2 {
				t.Errorf("%d hosts lead %d to %d groups, with up to %d replicas and %d peers, in %d waves", len(s.leads), idlest, busiest, replicas, peers, len(waves))
			}
		})
	}
}

// drawHosts makes hosts in zones of any sizes.
func drawHosts(t *rapid.T) []Host {
	zones := rapid.SliceOfN(rapid.IntRange(0, 6), 1, 40).Draw(t, "zones")
	hosts := hostsIn(len(zones), 1)
	for i, zone := range zones {
		hosts[i].Zone = fmt.Sprint(zone)
	}
	return hosts
}

// checkZones fails unless each group has its replicas, and none could move to a zone that has two fewer of them.
func checkZones(t rapid.TB, hosts []Host, groups []Placement, replicas int) {
	for _, p := range groups {
		inZone := map[string]int{}
		for _, h := range hosts {
			if p.Has(h.ID) {
				inZone[h.Zone]++
			}
		}
		most := slices.Max(slices.Collect(maps.Values(inZone)))
		if len(p.Hosts) != replicas || slices.ContainsFunc(hosts, func(h Host) bool { return !p.Has(h.ID) && inZone[h.Zone]+2 <= most }) {
			t.Fatalf("%s is on hosts %v, by zone %v", groupName(p.Group), p.Hosts, inZone)
		}
	}
}

func TestCellsNeverCostAGroupAZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := Cluster{Hosts: drawHosts(t), Groups: 30}
		c.Replicas = rapid.IntRange(1, min(5, len(c.Hosts))).Draw(t, "replicas")
		c.Placement.CellSize = c.Replicas + rapid.IntRange(0, 6).Draw(t, "further hosts")
		dir := c.draft()
		if err := dir.validate(); err != nil || dir.Own.Hosts[0] != 1 {
			t.Fatalf("the directory is on %v: %v", dir.Own.Hosts, err)
		}
		checkZones(t, dir.Hosts, dir.Groups, c.Replicas)
		checkZones(t, dir.Hosts, []Placement{dir.Own}, min(max(c.Replicas, 3), len(c.Hosts)))
	})
}

func TestConcentratedLeadersAreOneACellAndInEveryZone(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(50, 5), Groups: 100, Placement: InitialPlacement{Policy: Policy{Leaders: LeadersConcentrated}}}.draft()
	leads, byZone := shapeOf(dir.Groups).leads, map[string]int{}
	for id, n := range leads {
		byZone[dir.Hosts[id-1].Zone] += n
	}
	if _, most := spread(byZone); len(leads) != 10 || most != 20 {
		t.Errorf("the leaders are %v, by zone %v", leads, byZone)
	}
}

func TestTheClusterFileCanGiveAnyPlacement(t *testing.T) {
	hosts, _ := json.Marshal(hostsIn(5, 5))
	for placement, want := range map[string]string{
		`{"groups": [[5,1,2],[4]], "directory": [1,4,5]}`: "[5 1 2] [4] [1 4 5]",
		`{"groups": [[5,1,2]]}`:                           "it places 1 groups",
		`{"groups": [[1,2,3],[1,2,9]]}`:                   "group 2 is placed on host 9",
		`{"groups": [[1,2,3],[]]}`:                        "group 2 is not placed",
		`{"directory": [2,1,3]}`:                          "the lowest id",
		`{"cell_size": 4}`:                                "cannot hold 5 replicas",
		`{"leaders": "one"}`:                              `not "one"`,
	} {
		c, err := parseCluster(fmt.Appendf(nil, `{"groups": 2, "hosts": %s, "placement": %s}`, hosts, placement))
		got := fmt.Sprint(err)
		if err == nil {
			dir := c.draft()
			got = fmt.Sprint(dir.Groups[0].Hosts, dir.Groups[1].Hosts, dir.Own.Hosts)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s gives %q, want %q", placement, got, want)
		}
	}
}
