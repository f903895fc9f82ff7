package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"

	"github.com/afloat-raft/afloat/backend"
)

// The other two hosts could do all that is offered.
func TestALeaderWithASlowLinkOrProcessorDoesNotSetItsGroupsPace(t *testing.T) {
	for name, slow := range map[string]func(*slowHost){
		"link":      func(h *slowHost) { h.linkByteTime = 20 * time.Microsecond },
		"processor": func(h *slowHost) { h.sendByteTime = 3 * time.Microsecond },
	} {
		t.Run(name, func(t *testing.T) {
			g := newLoaded(t, load{groups: 1, leaders: 1})
			slow(g.hosts[0])
			stream := func() { g.write(2, 1000) }
			g.pass(10*timeout, stream)
			g.done, g.failed, g.longestPause = 0, nil, 0
			if g.pass(10*timeout, stream); g.done < 9000 {
				t.Errorf("%d of 10,000 writes were done and %d neither done nor refused; the longest pause was %v, and host %d leads",
					g.done, g.notRefused(), max(g.longestPause, g.now-g.lastDoneAt), g.node(2).Leader())
			}
		})
	}
}

// The writer waits for each answer, as most do. With a sound leader it does hundreds of writes a second.
func TestAMildlySlowLeaderDoesNotSetALoneWritersPace(t *testing.T) {
	for name, slow := range map[string]func(*slowHost){
		"100 ms a batch": func(h *slowHost) { h.jobTime = timeout / 10 },
		"400 ms a batch": func(h *slowHost) { h.jobTime = timeout * 2 / 5 },
		"400 ms a sync":  func(h *slowHost) { h.syncTime = timeout * 2 / 5 },
	} {
		for through := 1; through <= 2; through++ {
			t.Run(fmt.Sprintf("%s, through host %d", name, through), func(t *testing.T) {
				g := newLoaded(t, load{groups: 1, leaders: 1})
				slow(g.hosts[0])
				w := &writer{group: 1, through: through, bytes: 100}
				g.pass(10*timeout, w.run(g))
				w.done = 0
				if g.pass(10*timeout, w.run(g)); w.done < 1000 && g.node(2).Leader() == 1 {
					t.Errorf("%d writes were done in ten timeouts, and host %d leads", w.done, g.node(2).Leader())
				}
			})
		}
	}
}

// Host 1's links carry 3 MB a second, and the others could do the 10 that are offered.
func TestALeaderWhoseSlowLinksStillCarryMegabytesDoesNotSetItsGroupsPace(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[0].linkByteTime = 333 * time.Nanosecond
	stream := func() { g.write(2, 10_000) }
	g.pass(10*timeout, stream)
	g.done = 0
	if g.pass(5*timeout, stream); g.done < 4500 {
		t.Errorf("%d of 5,000 writes were done, and host %d leads", g.done, g.node(2).Leader())
	}
}

func TestASlowLeaderIsReplacedWithinThreeTimeouts(t *testing.T) {
	for name, slow := range map[string]func(*slowHost){
		"processor":      func(h *slowHost) { h.sendByteTime = 3 * time.Microsecond },
		"disk":           func(h *slowHost) { h.diskByteTime = 10 * time.Microsecond },
		"link":           func(h *slowHost) { h.linkByteTime = 5 * time.Microsecond },
		"30 ms a batch":  func(h *slowHost) { h.jobTime = 30 * time.Millisecond },
		"400 ms a batch": func(h *slowHost) { h.jobTime = 400 * time.Millisecond },
	} {
		for through := 1; through <= 2; through++ {
			t.Run(fmt.Sprint(name, ", through host ", through), func(t *testing.T) {
				g := newLoaded(t, load{groups: 1, leaders: 1})
				stream := g.every(2*time.Millisecond, func() { g.write(through, 1000) })
				g.pass(timeout, stream)
				slow(g.hosts[0])
				g.pass(3*timeout, stream)
				g.wantLeader(0, 2)
			})
		}
	}
}

func TestALeaderStaysUnlessAFollowerWouldDoTwiceAsWell(t *testing.T) {
	for _, c := range []struct {
		leader, followers time.Duration
		term              uint64
	}{{15, 0, 1}, {100, 55, 1}, {100, 35, 2}} {
		g := newLoaded(t, load{groups: 1, leaders: 1})
		for _, h := range g.hosts {
			h.jobTime = c.followers * time.Millisecond
		}
		g.hosts[0].jobTime = c.leader * time.Millisecond
		w := &writer{group: 1, through: 2, bytes: 100}
		if g.pass(10*timeout, w.run(g)); g.node(2).Term() != c.term {
			t.Errorf("%+v: the term is %d", c, g.node(2).Term())
		}
	}
}

// returnTo asks once in each timeout for a host to lead a group, as a fleet does.
func (g *strained) returnTo(group backend.GroupID, host backend.HostID) func() {
	asking := false
	return g.every(timeout, func() {
		for _, h := range g.hosts {
			if h.shard.replicas[group].node.Leads() && !asking {
				asking = true
				h.shard.Run(group, TransferUnlessSlower(host), func() error { return nil }, func(error) { asking = false })
			}
		}
	})
}

func TestLeadershipDoesNotGoRoundIfWhoeverLeadsIsSlow(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	w := &writer{group: 1, through: 2, bytes: 100}
	g.pass(200*timeout, g.every(timeout/10, w.run(g)), g.returnTo(1, 1), func() {
		for i, h := range g.hosts {
			if h.jobTime = 0; g.node(i + 1).Leads() {
				h.jobTime = timeout / 10
			}
		}
	})
	if g.allElections() > 3 { // Each voter may try once.
		t.Errorf("there were %d elections", g.allElections())
	}
}

func TestASlowPreferredLeaderGetsItsGroupBackOnlyOnceItIsMended(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	w := &writer{group: 1, through: 2, bytes: 100}
	load := []func(){g.every(timeout/10, w.run(g)), g.returnTo(1, 1)}
	g.hosts[0].jobTime = timeout / 10
	g.pass(100*timeout, load...)
	g.wantLeader(0, 2)
	g.hosts[0].jobTime = 0
	g.pass(35*timeout, load...)
	g.wantLeader(1, 3)
}

// Hosts 2 and 3 share a region, which is 80 ms from that of hosts 4 and 5. Host 1 is 250 ms from the first, and 400 ms from the second.
// It founds the group, and is asked to lead it throughout.
func TestFiveVotersInThreeRegionsServeAllAndAreLedNearTheirQuorumOrWhereTheOperatorPrefers(t *testing.T) {
	regions, trips := []int{1: 0, 1, 1, 2, 2}, [3][3]time.Duration{{0, 250, 400}, {250, 0, 80}, {400, 80, 0}}
	for _, preferred := range []bool{false, true} {
		g := newStrainedAmong(t, 5)
		create(g.hosts[0].shard, 2, 1, 2, 3, 4, 5)
		g.pass(2 * timeout)
		g.hosts[0].shard.host.Policy.DescribeHost(nil, preferred)
		for from := 1; from <= 5; from++ {
			g.hosts[from-1].shard.config.RequestTimeout = 5 * timeout
			for to := 1; to <= 5; to++ {
				g.paths[from][to].latency = trips[regions[from]][regions[to]] * time.Millisecond / 2
			}
		}
		g.pass(10*timeout, func() { g.writeTo(2, int(g.now/time.Millisecond%5)+1, 3000) }, g.returnTo(2, 1))
		g.pass(40*timeout, g.every(timeout/10, func() { g.writeTo(2, 2, 100) }), g.returnTo(2, 1))
		n := g.hosts[1].shard.replicas[2].node
		if len(g.failed) > 0 || (n.Leader() == 1) != preferred || n.Term() != map[bool]uint64{true: 1, false: 2}[preferred] {
			t.Errorf("with host 1 preferred: %v, %d writes failed, and host %d leads in term %d", preferred, len(g.failed), n.Leader(), n.Term())
		}
	}
}

// No thread waits for a processor. The load is too much for the leader in every case.
func TestALeaderWithAThrottledProcessorGoesOnlyIfAFollowersIsTwiceAsQuickAndIsNotAskedBack(t *testing.T) {
	for followers, term := range map[time.Duration]uint64{300: 2, 1800: 1, 3000: 1} {
		g := newLoaded(t, load{groups: 1, leaders: 1})
		for _, h := range g.hosts {
			h.throttled, h.sendByteTime = true, followers
		}
		g.hosts[0].sendByteTime = 3000
		stream := g.every(2*time.Millisecond, func() { g.write(2, 1000) })
		g.pass(3*timeout, stream)
		early := g.node(2).Term()
		if g.pass(40*timeout, stream, g.returnTo(1, 1)); early != term || g.node(2).Term() != term {
			t.Errorf("with followers that take %v for a byte, the term was %d and then %d", followers, early, g.node(2).Term())
		}
	}
}

func TestLeadershipComesToRestForGoodIfItsCostComesWithLeading(t *testing.T) {
	for _, askedBack := range []bool{false, true} {
		g := newLoaded(t, load{groups: 1, leaders: 1})
		w := &writer{group: 1, through: 2, bytes: 100}
		load := []func(){g.every(timeout/2, w.run(g)), g.every(timeout/100, func() {
			for i, h := range g.hosts {
				if h.jobTime = 0; g.node(i + 1).Leads() {
					h.jobTime = timeout / 10
				}
			}
		})}
		if askedBack {
			load = append(load, g.returnTo(1, 1))
		}
		g.pass(100*timeout, load...)
		tries := g.allElections()
		if g.pass(700*timeout, load...); tries == 0 || g.allElections() > tries {
			t.Errorf("asked back: %v. There were %d elections at first, and %d in all", askedBack, tries, g.allElections())
		}
	}
}

// It has never given way, so it has no cost as leader to tell of.
func TestAStarvedPreferredLeaderThatHasLostAnElectionIsNotAskedBack(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.lose = func(m *raft.Message) bool { return m.From == 1 || m.To == 1 }
	g.pass(3 * timeout)
	g.lose, g.hosts[0].sendByteTime, g.hosts[0].jobTime = nil, 25, timeout/20
	stream := g.every(timeout/100, func() { g.write(2, 100) })
	g.pass(2*timeout, stream)
	g.pass(20*timeout, stream, g.returnTo(1, 1))
	g.wantLeader(0, 2)
	g.hosts[0].sendByteTime, g.hosts[0].jobTime = 0, 0
	g.pass(3*timeout, stream, g.returnTo(1, 1))
	g.wantLeader(1, 3)
}

// A follower of a busy group has never applied all that is committed, so a permit must not wait for that.
func TestBusyGroupsThatShareOnePermitReplaceAFrozenLeaderTogether(t *testing.T) {
	l := load{groups: 8, leaders: 1, bytes: 100, perSecond: 2400}
	g := newLoaded(t, l)
	g.latency = time.Millisecond
	for _, h := range g.hosts {
		h.shard.host.Limits.Permits = 1
	}
	offer := g.offer(l)
	g.pass(timeout, offer)
	g.lose = func(m *raft.Message) bool { return m.From == 1 || m.To == 1 }
	g.pass(3*timeout/2, offer)
	for _, r := range g.hosts[1].shard.ordered {
		if r.node.Leader() <= 1 {
			t.Errorf("group %d has no new leader", r.group)
		}
	}
}
