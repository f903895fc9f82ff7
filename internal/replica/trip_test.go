package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAJumpInLoadBelowTheCapacityIsNotRefused(t *testing.T) {
	jumpInLoad(t, timeout/20, timeout/10, timeout/5, timeout*2/5)
}

func TestWritersWhoWaitForEachAnswerAreNotRefusedForLatencyAlone(t *testing.T) {
	writeAndWait(t, timeout/10, timeout/5, timeout*2/5)
}

// The round trip grows so slowly that no single echo shows it, under a light load that never pauses.
func TestAJumpFromALightLoadIsNotRefusedAfterTheRoundTripHasGrown(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.pass(6*timeout, g.every(timeout/20, func() {
		g.latency = min(g.latency+2*time.Millisecond, timeout/5)
		g.write(2, 10)
	}))
	g.pass(3*timeout, func() {
		for range 5 {
			g.write(2, 10)
		}
	})
	if g.pass(3 * timeout); len(g.failed) > 0 {
		t.Errorf("%d writes were done, and %d failed", g.done, len(g.failed))
	}
}

// Every message comes to wait while the links are full, as it would in a router's queue.
func TestAQueueOnAFullLinkIsNotTakenForDistance(t *testing.T) {
	l := tripleLoads[0]
	g := newLoaded(t, l)
	g.byteTime = time.Microsecond
	offer := g.offer(l)
	g.pass(timeout/2, offer)
	g.pass(5*timeout, offer, func() { g.latency = min(g.latency+time.Millisecond/10, timeout/5) })
	if distance := g.node(1).Distance(); distance != 0 {
		t.Errorf("the leader takes its distance for %v", distance)
	}
}

// The load is far below every limit but the processor's, of which there is none here.
func jumpInLoad(t *testing.T, roundTrips ...time.Duration) {
	for _, roundTrip := range roundTrips {
		for through := 1; through <= 2; through++ {
			t.Run(fmt.Sprint(roundTrip, " through host ", through), func(t *testing.T) {
				g := newLoaded(t, load{groups: 1, leaders: 1})
				g.latency = roundTrip / 2
				g.pass(10*timeout, func() { g.write(through, 3000) })
				if g.pass(6 * timeout); len(g.failed) > 0 {
					t.Errorf("%d writes were done, %d refused and %d neither", g.done, len(g.failed)-g.notRefused(), g.notRefused())
				}
			})
		}
	}
}

// Everything is sound and has no limit of throughput, but each of eight groups has a writer who waits for one write of 200 KiB.
func writeAndWait(t *testing.T, roundTrips ...time.Duration) {
	for _, roundTrip := range roundTrips {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			g := newLoaded(t, load{groups: 8, leaders: 1})
			g.latency = roundTrip / 2
			var writers []*writer
			var runs []func()
			for group := range backend.GroupID(8) {
				w := &writer{group: group + 1, through: 2, bytes: 200 << 10}
				writers, runs = append(writers, w), append(runs, w.run(g))
			}
			g.pass(10*timeout, runs...)
			writers[7].wantServed(t)
		})
	}
}

// A window must find the limit, whether the overload comes at once or after a load that fits.
func TestOverloadAtALongRoundTripFinishesWhatItAdmits(t *testing.T) {
	for _, roundTrip := range testenv.SampleOf([]time.Duration{timeout / 10, timeout / 5, timeout * 2 / 5}) {
		for _, calm := range []time.Duration{0, 4 * timeout} {
			t.Run(fmt.Sprint(roundTrip, " after ", calm), func(t *testing.T) {
				underTripleLoad(t, tripleLoads[:3], func(g *strained, l load) {
					g.latency = roundTrip / 2
					g.pass(calm, g.offer(load{l.groups, l.leaders, l.bytes, l.perSecond / 4}))
					g.pass(10*timeout, g.offer(l))
					g.pass(6 * timeout)
					g.wantOrderly(0)
				})
			})
		}
	}
}

// Taken for distance, the stall would open the windows, and the leader would send so much at once that it fell silent for a timeout.
func TestAStallAsAnOverloadBeginsIsNotTakenForALongTrip(t *testing.T) {
	for _, l := range tripleLoads[:3] {
		for _, stall := range []time.Duration{timeout * 2 / 5, timeout / 2, timeout * 13 / 20} {
			for _, after := range []time.Duration{0, timeout / 50} {
				t.Run(fmt.Sprintf("%+v, %v after %v", l, stall, after), func(t *testing.T) {
					t.Parallel()
					g := newLoaded(t, l)
					for _, h := range g.hosts {
						bottlenecks["processor"](h, l)
					}
					g.pass(2*timeout, g.offer(load{l.groups, l.leaders, l.bytes, l.perSecond / 4}))
					offer := g.offer(l)
					g.pass(after, offer)
					g.stalledUntil = g.now + stall
					g.pass(4*timeout, offer)
					g.pass(5 * timeout)
					g.wantOrderly(0)
				})
			}
		}
	}
}

func TestAJumpInTheRoundTripIsNotRefused(t *testing.T) {
	for _, before := range []time.Duration{0, timeout * 2 / 25} {
		for through := 1; through <= 2; through++ {
			t.Run(fmt.Sprint("from ", before, " through host ", through), func(t *testing.T) {
				g := newLoaded(t, load{groups: 1, leaders: 1})
				stream := func() { g.write(through, 3000) }
				g.latency = before / 2
				g.pass(2*timeout, stream)
				g.latency += timeout / 5
				g.pass(3*timeout, stream)
				if g.pass(3 * timeout); g.done != 5000 {
					t.Errorf("%d writes were done, %d refused and %d neither", g.done, len(g.failed)-g.notRefused(), g.notRefused())
				}
			})
		}
	}
}
