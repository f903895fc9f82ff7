package fleet

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func (f *testFleet) repair(dead ...afloat.HostID) error {
	plan, err := f.PlanRepair(f.ctx, dead)
	if err != nil {
		return err
	}
	return f.Repair(f.ctx, plan, nil)
}

func TestAGroupWithOneVoterIsNotHealthy(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 0, 3, "v1")
		f.awaitHealth()
		f.stop(1, 2)
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, 1, 2)))
		f.must(errors.Join(f.RemoveHost(f.ctx, 1, nil), f.RemoveHost(f.ctx, 2, nil)))
		st := f.awaitStatus("the hosts are retired", func(st Status) bool { return len(st.Hosts) == 1 })
		if st.Healthy || !strings.Contains(st.Next, "afloat repair") {
			t.Fatalf("the directory has one voter of three; status has the problems %q, and says: %s", st.Problems, st.Next)
		}
		if err := f.repair(); err == nil || !strings.Contains(err.Error(), "start one with --join") {
			t.Fatalf("a repair with no host to use: %v", err)
		}
	})
}

func TestAHostThatWasRepairedAwayReturnsAsASpare(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 4, 3, "v1")
		verify := f.write()
		f.mustFail(f.repair(1), ErrRefused, "not dead")
		f.stop(1)
		f.awaitStatus("two groups are short", func(st Status) bool { return st.Groups.UnderReplicated == 2 })
		f.must(f.repair())
		if st := f.awaitStatus("none is", func(st Status) bool { return st.Groups.UnderReplicated == 0 }); len(st.Directory.HeldBy(4)) != 5 {
			t.Fatalf("host 4 is the only other in its zone, and holds %v", st.Directory.HeldBy(4))
		}
		f.must(f.start(1, "v1"))
		f.awaitStatus("host 1 holds nothing", func(st Status) bool { return st.Hosts[0].Up && st.Hosts[0].Replicas.Total == 0 })

		f.stop(4)
		f.must(f.repair(4))
		f.must(f.repair(4))
		if dir := f.expectPlaced(); len(dir.HeldBy(1)) != 5 || !dir.isRetired(4) {
			t.Fatalf("after the second repair: %+v", dir)
		}
		verify()
	})
}

func TestARepairLeavesAHostThatItsLeadersHear(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 4, 1, 3, "v1")
		st := f.awaitStatus("leaders are where they belong", func(st Status) bool { return st.Healthy && st.Groups.Displaced == 0 })
		follower := except(st.Directory.Groups[0].Hosts, st.Directory.Groups[0].Hosts[0], st.DirectoryLeader)[0]
		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Host == f.file.Hosts[follower-1].Admin {
				return nil, errors.New("no route to host")
			}
			return send()
		}}
		_, err := c.PlanRepair(f.ctx, []afloat.HostID{follower})
		f.mustFail(err, ErrRefused, "still hear")
	})
}

func TestAReplacementFromAnotherZoneIsRefused(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.join(4, "b", "v1")
		f.mustFail(f.ReplaceHost(f.ctx, 1, Host{ID: 4}, nil), ErrRefused, `Use a host in zone "a"`)
	})
}

// succeed returns a directory's groups once some hosts have left.
func succeed(dir *Directory, leaving ...afloat.HostID) []Placement {
	heirs, groups := newSuccession(dir, leaving, func(afloat.HostID) bool { return true }), dir.all()
	for i, p := range groups {
		groups[i] = heirs.topUp(heirs.replace(p))
	}
	return groups
}

// borrow returns a directory's groups once a host has given all its replicas to one of another cell, as a repair by 4e5f285d does.
func borrow(dir *Directory, leaver, heir afloat.HostID) []Placement {
	groups := dir.all()
	for i, p := range groups {
		if p.Has(leaver) {
			groups[i] = p.replacing(leaver, heir)
		}
	}
	return groups
}

func TestACellTakesOneSpareForEachHostThatItLoses(t *testing.T) {
	for _, zones := range []int{1, 3, 5} {
		hosts := hostsIn(90, zones)
		dir := Cluster{Hosts: hosts[:60], Groups: 240}.draft()
		dir.Hosts = hosts
		groups := succeed(dir, 1, 16, 32)
		_, peers := spread(shapeOf(groups).peers)
		waves := splitWaves(hosts, groups)
		if copies := dir.relocation(groups).Copies; peers > 4 || len(waves) > 5 || copies != 3*20+1 {
			t.Errorf("%d zones: %d peers, %d waves, %d copies", zones, peers, len(waves), copies)
		}
	}
}

// Nothing here reports its memory, as no host of 4e5f285d does. A host holds 33 or 34 replicas, and the leavers 201 in all.
func TestWithoutASpareNoHostTakesMuchMoreThanItsShare(t *testing.T) {
	for zones, mostWaves := range map[int]int{1: 6, 3: 6, 5: 5} {
		dir := Cluster{Hosts: hostsIn(600, zones), Groups: 4000}.draft()
		leaving := []afloat.HostID{55, 105, 155, 205, 255, 295}
		groups, held := succeed(dir, leaving...), 0
		for _, id := range leaving {
			held += len(dir.HeldBy(id))
		}
		s := shapeOf(groups[:len(dir.Groups)])
		_, replicas := spread(s.replicas)
		_, peers := spread(s.peers)
		waves := splitWaves(dir.Hosts, groups)
		if copies := dir.relocation(groups).Copies; replicas > 38 || peers > 16 || len(waves) > mostWaves || copies != held {
			t.Errorf("%d zones: up to %d replicas and %d peers, %d waves, %d copies of %d", zones, replicas, peers, len(waves), copies, held)
		}
	}
}

func TestARepairKeepsEveryZoneThatItCan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := Cluster{Hosts: drawHosts(t), Groups: 30}
		c.Replicas = rapid.IntRange(1, min(5, len(c.Hosts))).Draw(t, "replicas")
		dir := c.draft()
		leaving := rapid.Permutation(dir.hostIDs()).Draw(t, "order")[:min(2, len(c.Hosts)-c.Replicas)]
		staying := slices.DeleteFunc(slices.Clone(dir.Hosts), func(h Host) bool { return slices.Contains(leaving, h.ID) })
		groups := succeed(dir, leaving...)[:c.Groups]
		checkZones(t, staying, groups, c.Replicas)
		if i := slices.IndexFunc(groups, func(p Placement) bool { return len(p.without(leaving...).Hosts) < c.Replicas }); i >= 0 {
			t.Fatalf("%v is still on one of %v", groups[i], leaving)
		}
	})
}

func TestANewHostJoinsOneCell(t *testing.T) {
	hosts := hostsIn(21, 5)
	dir := Cluster{Hosts: hosts[:20], Groups: 80}.draft()
	for name, c := range map[string]struct {
		groups         []Placement
		replicas, most int
	}{"even cells": {dir.Groups, 10, 5}, "a borrowed host": {borrow(dir, 1, 6)[:80], 20, 4}} {
		groups := slices.Clone(c.groups)
		newLayout(hosts, groups).fill(groups, 21, cellsOf(groups))
		s := shapeOf(groups)
		if _, most := spread(s.peers); s.replicas[21] != c.replicas || s.peers[21] != 4 || most > c.most {
			t.Errorf("%s: it holds %d replicas, and the peers are %v", name, s.replicas[21], s.peers)
		}
	}
}

// The plan gives the only spare to the host that is merely restarting, and so drops the dead one from those that it will retire.
// By the time that it is carried out the first is back, and the spare takes the dead host's replicas after all.
func TestARepairThatSucceedsHasRetiredTheHostsThatWereDeclaredDead(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 4, 5, "v1")
		f.join(6, "e", "v1")
		f.stop(4, 5)
		var plan Relocation
		f.awaitStatus("the plan gives both up", func(Status) bool {
			plan, _ = f.PlanRepair(f.ctx, []afloat.HostID{5}) // it is refused while leaders still hear that host
			return len(plan.Lost) == 2 && len(plan.Placements) == 5
		})
		f.must(f.start(4, "v1"))
		f.awaitStatus("host 4 is back", func(st Status) bool { return st.Hosts[3].Up })
		outcome := f.Repair(f.ctx, plan, nil)
		dir, err := f.Directory(f.ctx)
		if f.must(err); outcome == nil && !dir.isRetired(5) {
			t.Fatalf("the repair succeeded, and host 5 is not retired; it holds %v", dir.HeldBy(5))
		}
	})
}

// Whoever names a host as dead counts on its key being refused from then on.
func TestARepairSaysThatItHasNotRetiredADeadHostWhichReturned(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithSpare(t)
		f.stop(4)
		plan, err := f.PlanRepair(f.ctx, []afloat.HostID{4})
		f.must(errors.Join(err, f.start(4, "v1")))
		f.mustFail(f.Repair(f.ctx, plan, nil), nil, "not retired", "host 4")
		if dir, err := f.Directory(f.ctx); err != nil || dir.isRetired(4) {
			t.Fatalf("the directory is %+v (%v)", dir, err)
		}
	})
}
