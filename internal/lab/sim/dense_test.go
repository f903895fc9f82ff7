package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
)

// denseWorld is three hosts with 50,000 groups, at a 250th of the size and of the speed. The costs are those measured with bench/dense.
func denseWorld(w *world, protocol uint16) {
	level := backend.Level{Protocol: protocol, App: protocol}
	const groups, scale = 200, 250
	p := quietPlan(3)
	p.trueClocks, p.segmentBytes = true, 1<<20
	p.processor = processor{
		messageTime: scale * 750 * time.Nanosecond, advanceTime: scale * 800 * time.Nanosecond,
		roundMessages: 16_384 / scale, queuedMessages: 120_000 / scale,
	}
	p.limits.Permits /= scale
	p.limits.SweepReplicas /= scale
	w.populate(p)
	for g := range backend.HostID(groups) {
		w.newGroup(memoryKind, []backend.HostID{g%3 + 1, (g+1)%3 + 1, (g+2)%3 + 1})
		w.pass(50 * ms)
	}
	w.await(healingTime, w.amiss)
	for _, g := range w.groups {
		if g.head().active != level {
			w.raise(g, level)
			w.pass(50 * ms)
		}
	}
	awaitEach(w, "activated", w.groups, func(g *group) bool { return g.head().active == level })
	w.pass(2 * w.electionTimeout)
}

func TestNoFaultMakesAStormThatFeedsItselfAmongManyGroups(t *testing.T) {
	t.Parallel()
	const patience = 20 * time.Second
	ledWithout := func(w *world, gone *host) {
		w.await(patience, func() error {
			for _, g := range w.groups {
				if st, _ := w.host(1).running.shard.Status(g.id); st.Leader == 0 || st.Leader == gone.id {
					return fmt.Errorf("group %d has no leader", g.id)
				}
			}
			return nil
		})
	}
	faults := map[string]func(*world, *host){
		"kill": func(w *world, h *host) {
			h.retired = true
			h.crash(killed)
			ledWithout(w, h)
			h.retired = false
			h.startAfter(0)
		},
		"freeze": func(w *world, h *host) {
			h.pausedUntil = w.now + patience/2
			ledWithout(w, h)
			w.pass(max(0, h.pausedUntil-w.now))
		},
		"restart of all": func(w *world, _ *host) {
			for _, h := range w.hosts {
				h.crash(killed)
			}
		},
		"drain": func(w *world, h *host) {
			h.running.enqueue(func() { h.running.shard.Drain() })
			ledWithout(w, h)
		},
	}
	for name, fault := range faults {
		for _, level := range []uint16{1, 3} {
			t.Run(fmt.Sprintf("%s at level %d", name, level), func(t *testing.T) {
				t.Parallel()
				script(t, func(w *world) {
					denseWorld(w, level)
					began := w.now
					fault(w, w.host(3))
					w.await(patience, w.amiss)
					t.Logf("healed after %v; %d queues overflowed", w.now-began, w.reached["queue overflows"])
					elections := w.reached["election won"]
					if w.pass(3 * w.electionTimeout); w.reached["election won"] != elections {
						w.fail("elections go on")
					}
				})
			})
		}
	}
}

func TestAGroupWithARequestElectsBeforeTheIdleOnes(t *testing.T) {
	t.Parallel()
	script(t, func(w *world) {
		denseWorld(w, w.Release.Level)
		w.host(3).retired = true
		w.host(3).crash(killed)
		w.pass(100 * ms)
		leaderless := func() []*group {
			return slices.DeleteFunc(slices.Clone(w.groups), func(g *group) bool { return g.leader() != nil })
		}
		waiting := leaderless()
		var writes []*operation
		for _, g := range []*group{waiting[0], waiting[len(waiting)/2], waiting[len(waiting)-1]} {
			writes = append(writes, w.write(g, w.host(1), replica.Request{}, false))
		}
		for _, write := range writes {
			w.awaitSuccess(write, w.host(1))
		}
		if left := len(leaderless()); left < len(waiting)/2 {
			w.fail("three writes have waited for %d of %d elections", len(waiting)-left, len(waiting))
		}
	})
}

func TestGroupsWithoutAQuorumDoNotKeepThePermitsFromOthers(t *testing.T) {
	t.Parallel()
	script(t, func(w *world) {
		p := quietPlan(4)
		p.limits.Permits = 1
		w.populate(p)
		for g := range backend.HostID(8) {
			w.newGroup(memoryKind, []backend.HostID{3, 4, g%2 + 1})
		}
		sound := w.newGroup(memoryKind, []backend.HostID{1, 2, 3})
		w.await(healingTime, w.amiss)
		for _, h := range w.hosts {
			h.retired = h.id > 2
			h.crash(killed)
		}
		awaitEach(w, "elected", []*group{sound}, func(g *group) bool { return g.leader() != nil })
	})
}

func TestAHostWithoutPermitsDrawsTheOthersIntoNoStorm(t *testing.T) {
	t.Parallel()
	script(t, func(w *world) {
		denseWorld(w, 1)
		w.host(3).unpaced = true
		for _, h := range w.hosts {
			h.crash(killed)
		}
		before := w.reached["election won"]
		w.await(healingTime, w.amiss)
		if elections := w.reached["election won"] - before; elections > len(w.groups)*3/2 {
			w.fail("%d groups took %d elections", len(w.groups), elections)
		}
	})
}

func TestHostsThatHaveNoTimeForAllTheirHeartbeatsKeepTheirLeaders(t *testing.T) {
	t.Parallel()
	script(t, func(w *world) {
		denseWorld(w, 1)
		quick, before := w.processor, w.reached["election won"]
		w.messageTime, w.advanceTime = 16*w.messageTime, 16*w.advanceTime
		w.pass(20 * time.Second)
		w.processor = quick
		w.await(healingTime, w.amiss)
		if elections := w.reached["election won"] - before; elections > 0 {
			w.fail("there were %d elections", elections)
		}
	})
}
