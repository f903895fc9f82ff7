//go:build known_failures

package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Some cases of these tests fail, and docs/known-failures.md says why.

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

// Each group has three of five hosts, or all five, and the leaders are spread.
func TestOverloadOfFiveHostsCausesNoElectionAndFinishesWhatItAdmits(t *testing.T) {
	for name, narrow := range bottlenecks {
		for _, replicas := range []int{3, 5} {
			for _, l := range []load{{10, 5, 4 << 10, 2500}, {10, 5, 256 << 10, 50}, {2, 2, 12 << 10, 500}, {10, 5, 900 << 10, 12}} {
				t.Run(fmt.Sprintf("%s, %d replicas, %+v", name, replicas, l), func(t *testing.T) {
					t.Parallel()
					g := newStrainedAmong(t, 5)
					member := func(group, n int) int { return (group%l.leaders + n) % 5 }
					for group := range l.groups {
						var founders []backend.HostID
						for n := range replicas {
							founders = append(founders, backend.HostID(member(group, n)+1))
						}
						create(g.hosts[member(group, 0)].shard, backend.GroupID(group+2), founders...)
					}
					g.pass(2 * timeout)
					for _, h := range g.hosts {
						h.shard.config.RequestTimeout = 5 * timeout
						if narrow(h, l); name == "state machine" {
							h.applyTime = 3 * time.Second * time.Duration(l.groups) / time.Duration(l.perSecond)
						}
					}
					before, began, sent := g.allElections(), g.now, 0
					g.pass(12*timeout, func() {
						for ; sent < int((g.now-began)*time.Duration(l.perSecond)/time.Second); sent++ {
							g.writeTo(backend.GroupID(sent%l.groups+2), member(sent%l.groups, sent/l.groups%replicas)+1, l.bytes)
						}
					})
					g.pass(6 * timeout)
					g.wantOrderly(before)
				})
			}
		}
	}
}

func TestAnImpairedLeaderIsReplacedUnderOverloadToo(t *testing.T) {
	for name, impair := range map[string]func(*slowHost){
		"hung state machine": func(h *slowHost) { h.jobTime = forever },
		"stalled disk":       func(h *slowHost) { h.syncTime, h.diskFreeAt = forever, forever },
		"entries lost": func(h *slowHost) {
			h.group.lose = func(m *raft.Message) bool { return m.From == 1 && len(m.Entries) > 0 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			underTripleLoad(t, tripleLoads[:3], func(g *strained, l load) {
				offer := g.offer(l)
				g.pass(5*timeout, offer)
				impair(g.hosts[0])
				g.longestPause = 0
				began, replacedAfter := g.now, forever
				g.pass(12*timeout, offer, func() {
					if replacedAfter == forever && g.node(2).Leader() > 1 {
						replacedAfter = g.now - began
					}
				})
				if pause := max(g.longestPause, g.now-g.lastDoneAt); pause > 2*timeout || replacedAfter > 4*timeout {
					g.t.Errorf("writes paused for %v; the leader was replaced after %v; %d writes were neither done nor refused", pause, replacedAfter, g.notRefused())
				}
			})
		})
	}
}

// Only the path from host 2 to the leader is slow: it carries 50,000 bytes a second. The leader commits each write at once, but too late.
func TestAVerySlowPathToTheLeaderDoesNotPauseAWriterOfLargeValuesForGood(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.paths[2][1].byteTime = timeout / 50_000
	w := &writer{group: 1, through: 2, bytes: 300 << 10}
	if g.pass(60*timeout, g.every(timeout, w.run(g))); w.done == 0 {
		t.Errorf("no write was done in 60 election timeouts, and host %d leads; %d failed, with: %v", g.node(2).Leader(), w.failed, w.failure)
	}
}

// Host 2 reaches both of the others, but its disk is slow, so it is less fit than the leader.
func TestAHostThatIsCutOffFromItsLeaderCompletesRequestsThoughOnlyALessFitVoterReachesIt(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[1].syncTime = timeout * 2 / 5
	g.lose = func(m *raft.Message) bool { return m.From != 2 && m.To != 2 }
	w, other := &writer{group: 1, through: 3, bytes: 100}, &writer{group: 1, through: 1, bytes: 100}
	if g.pass(60*timeout, w.run(g), other.run(g)); w.done == 0 {
		t.Errorf("in 60 election timeouts no write through host 3 was done, and %d through host 1; %d failed, with: %v", other.done, w.failed, w.failure)
	}
}

// Only host 1's paths are ever cut, so hosts 2 and 3 could serve throughout.
func TestCutsThatChangeTheirShapePauseNoGroupForTwoElectionTimeouts(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	writes := g.every(timeout/10, func() {
		for through := 1; through <= 3; through++ {
			g.write(through, 100)
		}
	})
	g.pass(timeout/2, writes)
	g.longestPause = 0
	for _, cut := range []struct {
		lasts time.Duration
		lose  func(*raft.Message) bool
	}{
		{timeout * 12 / 10, func(m *raft.Message) bool { return m.From != 3 && m.To != 3 }},
		{timeout * 16 / 10, func(m *raft.Message) bool { return m.From == 1 && m.To == 2 }},
		{timeout * 6 / 10, func(m *raft.Message) bool { return m.From == 1 || m.To == 1 }},
		{3 * timeout, func(m *raft.Message) bool { return m.From == 2 && m.To == 1 }},
	} {
		g.lose = cut.lose
		g.pass(cut.lasts, writes)
	}
	if pause := max(g.longestPause, g.now-g.lastDoneAt); pause > 2*timeout {
		t.Errorf("no write was done for %v", pause)
	}
}
