package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// balanced returns a directory after a rebalance over all its hosts, and the plan that leads there.
func balanced(dir *Directory, policy Policy) (*Directory, Relocation) {
	next := dir.following(policy, 0)
	next.rebalance(dir.Hosts)
	return next, dir.relocation(next.all())
}

func withGroups(dir *Directory, hosts []Host, all []Placement) *Directory {
	next := dir.next()
	next.Hosts, next.Groups, next.Own = hosts, all[:len(dir.Groups)], all[len(dir.Groups)]
	return next
}

func TestARebalanceCopiesLittleMoreThanItMust(t *testing.T) {
	t.Parallel()
	hosts := hostsIn(605, 5)
	even := Cluster{Hosts: hosts[:600], Groups: 4000}.draft()
	repaired, shared := borrow(even, 6, 596), succeed(even, 6)
	for _, c := range []struct {
		name          string
		dir           *Directory
		copies, peers int
	}{
		{"a new fleet", even, 0, 4},
		{"a host more in each zone", withGroups(even, hosts, even.all()), 33 * 5, 4},
		{"a new host after a repair", withGroups(even, slices.Concat(hosts[:5], hosts[6:601]), repaired), 34, 4},
		{"a new host after a repair onto several", withGroups(even, slices.Concat(hosts[:5], hosts[6:601]), shared), 38, 4},
		{"a host fewer after a repair onto several", withGroups(even, slices.Concat(hosts[:5], hosts[6:600]), shared), 300, 5},
		{"a host fewer", withGroups(even, slices.Concat(hosts[:5], hosts[6:600]), repaired), 300, 5},
		{"a scattered fleet", Cluster{Hosts: hosts[:600], Groups: 4000, Placement: scattered}.draft(), 16000, 4},
	} {
		next, plan := balanced(c.dir, Policy{})
		_, peers := spread(shapeOf(next.all()).peers)
		s := shapeOf(next.Groups)
		_, replicas := spread(s.replicas)
		_, leads := spread(s.leads)
		t.Logf("%s: %d copies", c.name, plan.Copies)
		if plan.Copies > c.copies || peers > c.peers || replicas > 34 || leads > 7 || len(s.leads) != len(next.Hosts) {
			t.Errorf("%s: %d copies; then %d hosts lead, with up to %d peers, %d replicas and %d leaders", c.name, plan.Copies, len(s.leads), peers, replicas, leads)
		}
	}
}

func TestARebalanceOfAnyFleetKeepsZonesAndLeavesNothingToDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := Cluster{Hosts: drawHosts(t), Groups: rapid.IntRange(0, 120).Draw(t, "groups")}
		c.Replicas = rapid.IntRange(1, min(5, len(c.Hosts))).Draw(t, "replicas")
		policy := Policy{
			CellSize: c.Replicas + rapid.IntRange(0, 6).Draw(t, "further hosts"),
			Leaders:  rapid.SampledFrom([]string{LeadersSpread, LeadersConcentrated}).Draw(t, "leaders"),
		}
		dir := c.draft()
		for i := range dir.Groups {
			dir.Groups[i].Hosts = rapid.Permutation(dir.hostIDs()).Draw(t, "hosts")[:rapid.IntRange(1, c.Replicas).Draw(t, "left")]
		}
		next, _ := balanced(dir, policy)
		if err := next.validate(); err != nil {
			t.Fatal(err)
		}
		checkZones(t, next.Hosts, next.Groups, c.Replicas)
		checkZones(t, next.Hosts, []Placement{next.Own}, dir.Own.Replicas)
		if _, again := balanced(next, policy); len(again.Placements) > 0 {
			t.Fatalf("a second rebalance has more to do: %s", again)
		}
	})
}

func TestARebalanceThatIsKilledGoesOnToTheSameAim(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 6, 3)
		f.file.Placement = scattered
		f.up("v1")
		verify := f.write()
		r := Rebalance{Policy: Policy{CellSize: 3}}
		for kills := 0; ; kills++ {
			c := f.newClient(ClientOptions{Lease: 60 * time.Millisecond})
			line := attachCord(c)
			ctx, kill := context.WithCancel(f.ctx)
			line.cutAfter(2, kill)
			err := c.Rebalance(ctx, r)
			kill()
			if line.cut.Load() {
				r = Rebalance{}
			} else if !errors.Is(err, ErrClaimed) {
				if f.must(err); kills < 2 {
					t.Fatalf("it was killed only %d times", kills)
				}
				break
			}
		}
		if s := shapeOf(f.expectPlaced().all()); fmt.Sprint(s.peers) != "map[1:2 2:2 3:2 4:2 5:2 6:2]" {
			t.Errorf("the hosts' peers are %v", s.peers)
		}
		verify()
	})
}

// A voter that is removed alone is a learner for one entry.
func TestAVoterWhoseRemovalWasCutOffIsNotTakenForTheApplicationsLearner(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 4, 1, 3, "v1")
		p := f.expectPlaced().Groups[0]
		f.must(f.AddReplica(f.ctx, 1, except([]afloat.HostID{1, 2, 3, 4}, p.Hosts...)[0]))
		p = f.expectPlaced().Groups[0]
		killed := errors.New("killed")
		f.mustFail(f.drive(f.ctx, "change group 1", Goal{}, nil, func(ctx context.Context, d *driver) error {
			st, err := d.leaderOf(ctx, 1, p.Hosts)
			f.must(err)
			leaver := except(p.Hosts, st.Leader, p.Hosts[0])[0]
			f.must(d.prepareLearners(ctx, p.without(leaver), st))
			f.must(d.amend(ctx, command{Op: opPlace, Placements: []Placement{p.without(leaver)}}))
			f.must(f.agent(st.Leader).Host().Group(1).Change(ctx, afloat.Change{Demote: []afloat.HostID{leaver}}))
			return killed
		}), killed)
		f.must(f.Rebalance(f.ctx, Rebalance{}))
		f.expectPlaced()
	})
}

func TestARebalanceChangesTheNumberOfReplicas(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 2, 5, "v1")
		verify := f.write()
		f.mustFail(f.Rebalance(f.ctx, Rebalance{Replicas: 2}), ErrRefused, "fewer than three")
		f.mustFail(f.Rebalance(f.ctx, Rebalance{Replicas: 7}), ErrRefused, "as many hosts")
		for _, replicas := range []int{3, 5} {
			f.must(f.Rebalance(f.ctx, Rebalance{Replicas: replicas}))
			for _, p := range f.expectPlaced().all() {
				if len(p.Hosts) != replicas || p.Replicas != replicas {
					t.Fatalf("%+v, want %d replicas", p, replicas)
				}
			}
		}
		f.stop(5)
		f.mustFail(f.Rebalance(f.ctx, Rebalance{}), ErrRefused, "afloat repair")
		verify()
	})
}
