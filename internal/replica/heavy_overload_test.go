package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// These are the loads that TestAnOverloadedNetworkStaysUsefulWithLargeWritesOrManyGroups leaves out or excuses,
// held to its assertions in each 15 s of a longer run. Each link carries 1 MB a second.
func TestAnOverloadedNetworkStaysUsefulAtEveryLoad(t *testing.T) {
	for l, periods := range map[load]int{
		{1, 1, 900 << 10, 2}: 3, {1, 1, 900 << 10, 5}: 3, {300, 3, 1 << 10, 10_000}: 1, {100, 1, 4 << 10, 2000}: 1,
	} {
		t.Run(fmt.Sprintf("%+v", l), func(t *testing.T) {
			t.Parallel()
			const seconds = 15
			g := newLoaded(t, l)
			g.byteTime = time.Microsecond
			offer := g.offer(l)
			for period := range periods {
				g.done, g.failed = 0, nil
				before := g.allElections()
				g.pass(seconds*time.Second, offer)
				oneLink := seconds * 1_000_000 / l.bytes
				if elections := g.allElections() - before; g.done < oneLink/2 || g.notRefused() > 0 || elections > 0 {
					t.Errorf("from %d s on, %d writes were done, and %d neither done nor refused, with %d elections; one link could carry %d",
						period*seconds, g.done, g.notRefused(), elections, oneLink)
				}
			}
			g.failed = nil
			before, read := g.allElections(), g.read(2)
			if g.pass(time.Second); *read != nil {
				t.Errorf("a read, a second after the overload: %v", *read)
			}
			if g.pass(5 * timeout); g.notRefused() > 0 || g.allElections() > before {
				t.Errorf("after the overload, %d writes were neither done nor refused, with %d elections", g.notRefused(), g.allElections()-before)
			}
		})
	}
}

// Every host and every link is sound, and each link carries 1 MB a second. More is offered than
// that. No other leader could do better, so there must be no election.
func TestOverloadAloneCausesNoElection(t *testing.T) {
	for _, l := range testenv.SampleOf([]load{{1, 1, 900 << 10, 5}, {100, 1, 4 << 10, 2000}, {300, 3, 1 << 10, 10_000}, {300, 1, 4 << 10, 3000}}) {
		t.Run(fmt.Sprintf("%+v", l), func(t *testing.T) {
			t.Parallel()
			const seconds = 15
			g := newLoaded(t, l)
			g.byteTime = time.Microsecond
			before := g.allElections()
			g.pass(seconds*time.Second, g.offer(l))
			g.pass(6 * timeout)
			elections := g.allElections() - before
			t.Logf("of %d writes %d were done and %d neither done nor refused, with %d elections; one link could carry %d",
				seconds*l.perSecond, g.done, g.notRefused(), elections, seconds*1_000_000/l.bytes)
			if elections > 0 {
				t.Errorf("there were %d elections", elections)
			}
		})
	}
}

// bottlenecks each let the groups of a load, which host 1 leads, do 1 MB of writes a second in all. They are the same on every host.
var bottlenecks = map[string]func(*slowHost, load){
	"disk":          func(h *slowHost, _ load) { h.diskByteTime = time.Microsecond },
	"network":       func(h *slowHost, _ load) { h.group.byteTime = time.Microsecond },
	"processor":     func(h *slowHost, _ load) { h.sendByteTime = time.Microsecond / 2 }, // a leader sends each entry twice
	"state machine": func(h *slowHost, l load) { h.applyTime = time.Duration(l.groups*l.bytes) * time.Microsecond },
}

// underTripleLoad runs a test at each bottleneck, with each of some loads of about 3 MB a second.
func underTripleLoad(t *testing.T, loads []load, test func(*strained, load)) {
	for name, narrow := range bottlenecks {
		for _, l := range testenv.SampleOf(loads) {
			t.Run(fmt.Sprintf("%s, %+v", name, l), func(t *testing.T) {
				t.Parallel()
				g := newLoaded(t, l)
				for _, h := range g.hosts {
					narrow(h, l)
				}
				test(g, l)
			})
		}
	}
}

var tripleLoads = []load{{1, 1, 4 << 10, 750}, {1, 1, 256 << 10, 12}, {10, 1, 32 << 10, 96}, {100, 1, 4 << 10, 750}}

func TestOverloadAtAnyBottleneckCausesNoElectionAndFinishesWhatItAdmits(t *testing.T) {
	underTripleLoad(t, tripleLoads, func(g *strained, l load) {
		const seconds = 15
		before := g.allElections()
		g.pass(seconds*time.Second, g.offer(l))
		g.pass(6 * timeout)
		open := seconds*l.perSecond - g.done - len(g.failed)
		if elections := g.allElections() - before; elections > 0 || g.notRefused() > 0 || open > 0 {
			g.t.Errorf("there were %d elections; %d writes were done, %d failed with more than a refusal, and %d have no answer", elections, g.done, g.notRefused(), open)
		}
	})
}

// Goodput is counted once the queues have filled. Each host is asked for a read every second.
func TestThreeTimesTheCapacityLeavesNineTenthsOfItAndServesReads(t *testing.T) {
	underTripleLoad(t, tripleLoads, func(g *strained, l load) {
		const seconds = 20
		offer := g.offer(l)
		g.pass(5*time.Second, offer)
		g.done = 0
		var reads []*error
		for range seconds {
			reads = append(reads, g.read(1), g.read(2), g.read(3))
			g.pass(time.Second, offer)
		}
		if capacity := seconds * 1_000_000 / l.bytes; 10*g.done < 9*capacity {
			g.t.Errorf("%d writes were done, where %d could be", g.done, capacity)
		}
		g.pass(5*timeout, offer)
		for i, read := range reads {
			if *read != nil {
				g.t.Fatalf("read %d, through host %d: %v", i/3, i%3+1, *read)
			}
		}
	})
}

// One more group, with the same leader, asks for a thousandth of the capacity.
func TestLargeWritesInSomeGroupsDoNotStarveSmallOnesInOthers(t *testing.T) {
	for _, name := range []string{"disk", "network", "processor"} { // each group has a state machine to itself
		for _, l := range []load{{3, 1, 64 << 10, 48}, {3, 1, 900 << 10, 4}, {30, 1, 256 << 10, 12}} {
			t.Run(fmt.Sprintf("%s, %+v", name, l), func(t *testing.T) {
				t.Parallel()
				const writes = 150
				g := newLoaded(t, load{groups: l.groups + 1, leaders: 1})
				for _, h := range g.hosts {
					bottlenecks[name](h, l)
				}
				offer, done := g.offer(l), 0
				var failure error
				for i := range writes {
					p, _ := NewProposal(backend.GroupID(l.groups+1), Request{Command: make([]byte, 100)}, func(_ Result, err error) {
						if err != nil {
							failure = err
						} else {
							done++
						}
					})
					g.hosts[i%3].shard.Propose(p)
					g.pass(timeout/10, offer)
				}
				if g.pass(6*timeout, offer); done < writes {
					t.Errorf("%d of %d small writes were done; one ended with: %v", done, writes, failure)
				}
			})
		}
	}
}
