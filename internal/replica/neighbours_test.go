package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// writer has one write in flight at a time, and keeps its own tally.
type writer struct {
	group          backend.GroupID
	through, bytes int

	waiting      bool
	done, failed int
	failure      error
	longest      time.Duration
}

// run returns a function for pass.
func (w *writer) run(g *strained) func() {
	return func() {
		if w.waiting {
			return
		}
		began := g.now
		p, _ := NewProposal(w.group, Request{Command: make([]byte, w.bytes)}, func(_ Result, err error) {
			if w.waiting, w.longest = false, max(w.longest, g.now-began); err != nil {
				w.failed, w.failure = w.failed+1, err
			} else {
				w.done++
			}
		})
		w.waiting = true
		g.hosts[w.through-1].shard.Propose(p)
	}
}

func (w *writer) wantServed(t *testing.T) {
	t.Helper()
	if w.failed > 0 || w.done == 0 || w.longest > 2*timeout {
		t.Errorf("%d of the lone writer's writes were done and %d failed, with %v; the longest took %v", w.done, w.failed, w.failure, w.longest)
	}
}

// every returns a function for pass, which calls f at a fixed interval.
func (g *strained) every(interval time.Duration, f func()) func() {
	return func() {
		if g.now%interval == 0 {
			f()
		}
	}
}

// Group 2's state machines are slow or hung on every host. Group 1 has a lone writer, and group 3 a few small writes.
func TestAStuckGroupDoesNotHoldTheWindowThatItsNeighboursNeed(t *testing.T) {
	for _, batch := range []time.Duration{3 * timeout / 2, forever} {
		for through := 1; through <= 2; through++ {
			t.Run(fmt.Sprintf("a batch takes %v, through host %d", batch, through), func(t *testing.T) {
				g := newLoaded(t, load{groups: 3, leaders: 1})
				g.slowGroup, g.slowGroupTime, g.latency = 2, batch, 10*time.Millisecond
				w := &writer{group: 1, through: through, bytes: 20 << 10}
				g.pass(15*timeout,
					g.every(timeout/2, func() { g.writeTo(2, through, 900<<10) }), g.every(timeout/10, func() { g.writeTo(3, 1, 10) }), w.run(g))
				w.wantServed(t)
			})
		}
	}
}

// Nothing has a limit of throughput. The round trip is 50 ms, and group 2 has 100 writes of 20 KiB a second.
func TestAVeryLargeWriteGetsItsTurnAmongLargeOnes(t *testing.T) {
	for through := 1; through <= 2; through++ {
		g := newLoaded(t, load{groups: 2, leaders: 1})
		g.latency = 25 * time.Millisecond
		stream := g.every(10*time.Millisecond, func() { g.writeTo(2, through, 20<<10) })
		g.pass(timeout, stream)
		w := &writer{group: 1, through: through, bytes: 4 << 20}
		g.pass(5*timeout, stream, g.every(timeout, w.run(g)))
		w.wantServed(t)
	}
}

// Host 1 leads both groups. Group 1's links carry 1 MB a second, and it is offered three times that.
// Group 2 is on hosts 1, 4 and 5, and asks for next to nothing.
func TestAnOverloadedGroupDoesNotStarveANeighbourWithOtherFollowers(t *testing.T) {
	g := newStrainedAmong(t, 5)
	create(g.hosts[0].shard, 2, 1, 4, 5)
	g.pass(2 * timeout)
	g.byteTime = time.Microsecond
	w := &writer{group: 2, through: 1, bytes: 100}
	g.pass(15*timeout, g.every(4*time.Millisecond, func() { g.write(1, 12_000) }), g.every(timeout/10, w.run(g)))
	w.wantServed(t)
}

// wantOrderly fails if there were more elections than before, or a write was neither done nor refused.
func (g *strained) wantOrderly(before uint64) {
	g.t.Helper()
	if elections := g.allElections() - before; elections > 0 || g.notRefused() > 0 {
		g.t.Errorf("%d writes were done, %d refused and %d neither, with %d elections, of which %d were handovers and %d timeouts",
			g.done, len(g.failed)-g.notRefused(), g.notRefused(), elections, g.elections(raft.CauseHandover), g.elections(raft.CauseTimeout))
	}
}

// The state machines take 10 ms for an entry of any size, and are offered three times what they can do.
func TestOverloadWithMixedSizesFinishesWhatItAdmits(t *testing.T) {
	for _, c := range []struct{ oneIn, bytes int }{{1, 100}, {1000, 64 << 10}, {300, 900 << 10}, {1000, 900 << 10}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			g := newLoaded(t, load{groups: 1, leaders: 1})
			for _, h := range g.hosts {
				h.applyTime = 10 * time.Millisecond
			}
			sent := 0
			g.pass(20*timeout, g.every(10*time.Millisecond, func() {
				for range 3 {
					bytes := 100
					if sent%c.oneIn == 0 {
						bytes = c.bytes
					}
					g.write(1, bytes)
					sent++
				}
			}))
			g.pass(6 * timeout)
			g.wantOrderly(0)
		})
	}
}

// One write of 256 KiB is followed by a burst of small ones, which the state machines would need 30 s for.
func TestABurstAfterALargeWriteIsRefusedOrFinished(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	for _, h := range g.hosts {
		h.applyTime = 10 * time.Millisecond
	}
	g.write(1, 256<<10)
	g.pass(timeout)
	for range 3000 {
		g.write(1, 100)
	}
	g.pass(20 * timeout)
	g.wantOrderly(0)
}

// The load is four fifths of what the state machines can do. The new leader needs less than two seconds for the backlog.
func TestAForwardedBacklogIsNotRefusedByTheNewLeader(t *testing.T) {
	for _, outage := range []time.Duration{timeout, 3 * timeout / 2, 2 * timeout} {
		for through := 1; through <= 3; through++ {
			t.Run(fmt.Sprintf("%v, through host %d", outage, through), func(t *testing.T) {
				g := newLoaded(t, load{groups: 1, leaders: 1})
				for _, h := range g.hosts {
					h.applyTime = 4 * time.Millisecond
				}
				stream := g.every(5*time.Millisecond, func() { g.write(through, 10) })
				g.pass(timeout, stream)
				g.lose = func(*raft.Message) bool { return true }
				g.pass(outage, stream)
				g.lose = nil
				g.pass(10*timeout, stream)
				if g.pass(6 * timeout); len(g.failed) > 0 {
					t.Errorf("%d writes were done, %d refused and %d neither; host %d leads", g.done, len(g.failed)-g.notRefused(), g.notRefused(), g.node(2).Leader())
				}
			})
		}
	}
}

func TestRareWritesAtALongRoundTripCauseNoElection(t *testing.T) {
	for _, roundTrip := range []time.Duration{400, 600, 700, 800, 900} {
		for through := 1; through <= 2; through++ {
			t.Run(fmt.Sprint(roundTrip*time.Millisecond, " through host ", through), func(t *testing.T) {
				g := newLoaded(t, load{groups: 1, leaders: 1})
				g.pass(10*timeout, func() { g.latency = min(g.latency+time.Millisecond/10, roundTrip*time.Millisecond/2) })
				g.wantLeader(1, 1)
				g.pass(60*timeout, g.every(6*timeout, func() { g.write(through, 100) }))
				g.wantOrderly(0)
			})
		}
	}
}

// As TestOverloadAtAnyBottleneckCausesNoElectionAndFinishesWhatItAdmits, but each host leads a third of the groups.
func TestOverloadWithSpreadLeadersCausesNoElectionAndFinishesWhatItAdmits(t *testing.T) {
	underTripleLoad(t, []load{{9, 3, 4 << 10, 750}, {9, 3, 256 << 10, 12}, {3, 3, 32 << 10, 96}}, func(g *strained, l load) {
		before := g.allElections()
		g.pass(15*timeout, g.offer(l))
		g.pass(6 * timeout)
		g.wantOrderly(before)
	})
}

func TestOverloadFinishesWhatItAdmitsWhenTheCapacityFalls(t *testing.T) {
	underTripleLoad(t, tripleLoads[:1], func(g *strained, l load) {
		offer := g.offer(l)
		g.pass(5*timeout, offer)
		g.byteTime *= 4
		for _, h := range g.hosts {
			h.diskByteTime, h.sendByteTime, h.applyTime = 4*h.diskByteTime, 4*h.sendByteTime, 4*h.applyTime
		}
		g.pass(15*timeout, offer)
		g.pass(6 * timeout)
		g.wantOrderly(0)
	})
}

// Every state machine takes as long for a batch, and then the leader's hangs.
func TestAHungLeaderIsReplacedThoughItsFollowersAreSlow(t *testing.T) {
	for _, batch := range []time.Duration{200, 250, 300, 350, 400, 450, 500, 600, 800, 1000} {
		batch *= time.Millisecond
		t.Run(fmt.Sprint(batch), func(t *testing.T) {
			g := newLoaded(t, load{groups: 1, leaders: 1})
			for _, h := range g.hosts {
				h.jobTime = batch
			}
			g.stream(2, 5*timeout)
			g.hosts[0].jobTime = forever
			if pause := g.stream(1, 20*timeout); g.node(2).Leader() == 1 {
				t.Errorf("host 1 still leads; writes through it paused for %v, and %d failed", pause, len(g.failed))
			}
		})
	}
}

// Host 3's link carries 1 MB a second, and the group does three times that without it.
func TestAFollowerWithASlowLinkHasItsFewWritesAnswered(t *testing.T) {
	g := newLoaded(t, load{groups: 4, leaders: 1})
	g.hosts[2].linkByteTime = time.Microsecond
	w := &writer{group: 1, through: 3, bytes: 100}
	g.pass(20*timeout, w.run(g), g.every(4*time.Millisecond, func() { g.writeTo(backend.GroupID(g.now/(4*time.Millisecond)%3+2), 1, 12_000) }))
	w.wantServed(t)
}

// Host 3's disk does 1 MB a second. It leads nothing, and the load is three times that.
func TestOneSlowFollowerCostsItsGroupsNothing(t *testing.T) {
	for name, slow := range map[string]func(*slowHost){
		"disk":          func(h *slowHost) { h.diskByteTime = time.Microsecond },
		"link":          func(h *slowHost) { h.linkByteTime = time.Microsecond },
		"state machine": func(h *slowHost) { h.applyTime = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			g := newLoaded(t, load{groups: 4, leaders: 2})
			slow(g.hosts[2])
			before := g.allElections()
			g.pass(20*timeout, g.every(4*time.Millisecond, func() { g.writeTo(backend.GroupID(g.now/(4*time.Millisecond)%4+1), 1, 12_000) }))
			if g.wantOrderly(before); len(g.failed) > 0 {
				t.Errorf("%d failed", len(g.failed))
			}
		})
	}
}

func TestAFailoversBacklogInManyGroupsIsNotRefused(t *testing.T) {
	for _, name := range []string{"disk", "network", "state machine"} {
		for _, l := range []load{{1, 1, 4 << 10, 120}, {30, 1, 4 << 10, 120}, {10, 1, 4 << 10, 190}} {
			t.Run(fmt.Sprintf("%s, %+v", name, l), func(t *testing.T) {
				g := newLoaded(t, l)
				for _, h := range g.hosts {
					bottlenecks[name](h, l)
				}
				sent := 0
				stream := func() {
					for ; sent < int((g.now-4*timeout)*time.Duration(l.perSecond)/time.Second); sent++ {
						g.writeTo(backend.GroupID(sent%l.groups+1), sent/l.groups%2+2, l.bytes)
					}
				}
				g.pass(3*timeout, stream)
				g.lose = func(m *raft.Message) bool { return m.From == 1 || m.To == 1 }
				g.pass(8*timeout, stream)
				if g.pass(6 * timeout); len(g.failed) > 0 {
					t.Errorf("%d writes were done, %d refused and %d neither", g.done, len(g.failed)-g.notRefused(), g.notRefused())
				}
			})
		}
	}
}

// The default RequestTimeout is 5 s whatever the election timeout. These are the proportions at 2 s and at 5 s.
func TestOverloadFinishesWhatItAdmitsWithALongElectionTimeout(t *testing.T) {
	for _, requestTimeout := range []time.Duration{timeout * 5 / 2, timeout} {
		t.Run(fmt.Sprint(requestTimeout), func(t *testing.T) {
			underTripleLoad(t, tripleLoads[:1], func(g *strained, l load) {
				for _, h := range g.hosts {
					h.shard.config.RequestTimeout = requestTimeout
				}
				g.pass(15*timeout, g.offer(l))
				g.pass(6 * timeout)
				g.wantOrderly(0)
			})
		})
	}
}

// All links are equally narrow, and are offered three times what they carry.
func TestOverloadOfNarrowLinksFinishesWhatItAdmits(t *testing.T) {
	for _, perSecond := range []int{200_000, 100_000, 50_000} {
		t.Run(fmt.Sprint(perSecond, " bytes a second"), func(t *testing.T) {
			l := load{1, 1, 1000, 3 * perSecond / 1000}
			g := newLoaded(t, l)
			g.byteTime = time.Second / time.Duration(perSecond)
			g.pass(30*timeout, g.offer(l))
			g.pass(6 * timeout)
			g.wantOrderly(0)
		})
	}
}
