package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// These tests leave out the cases that are expected to fail. Those in known_test.go run every case.

func TestALeaderWithASlowLinkDoesNotSetItsGroupsPace(t *testing.T) {
	withASlowLeader(t, []string{"processor"})
}

func TestALeaderWithAMildlySlowDiskDoesNotSetALoneWritersPace(t *testing.T) {
	withAMildlySlowLeader(t, []string{"a batch"})
}

func TestOverloadOfFiveHostsIsOrderlyUnlessOneWriteTakesMuchOfATimeout(t *testing.T) {
	overloadFiveHosts(t, []string{
		"disk, 5 replicas, {groups:10 leaders:5 bytes:921600",
	})
}

// skipCases skips a case whose name has one of some parts.
func skipCases(t testing.TB, parts []string) {
	for _, part := range parts {
		if strings.Contains(t.Name(), strings.ReplaceAll(part, " ", "_")) {
			t.Skip("it is expected to fail: see docs/reference/known-issues.md")
		}
	}
}

// The other two hosts could do all that is offered.
func withASlowLeader(t *testing.T, skips []string) {
	for name, slow := range map[string]func(*slowHost){
		"link":      func(h *slowHost) { h.linkByteTime = 20 * time.Microsecond },
		"processor": func(h *slowHost) { h.sendByteTime = 3 * time.Microsecond },
	} {
		t.Run(name, func(t *testing.T) {
			skipCases(t, skips)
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
func withAMildlySlowLeader(t *testing.T, skips []string) {
	for name, slow := range map[string]func(*slowHost){
		"100 ms a batch": func(h *slowHost) { h.jobTime = timeout / 10 },
		"400 ms a batch": func(h *slowHost) { h.jobTime = timeout * 2 / 5 },
		"400 ms a sync":  func(h *slowHost) { h.syncTime = timeout * 2 / 5 },
	} {
		for through := 1; through <= 2; through++ {
			t.Run(fmt.Sprintf("%s, through host %d", name, through), func(t *testing.T) {
				skipCases(t, skips)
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
func overloadFiveHosts(t *testing.T, skips []string) {
	for name, narrow := range bottlenecks {
		for _, replicas := range []int{3, 5} {
			for _, l := range testenv.SampleOf([]load{{10, 5, 4 << 10, 2500}, {10, 5, 256 << 10, 50}, {2, 2, 12 << 10, 500}, {10, 5, 900 << 10, 12}}) {
				t.Run(fmt.Sprintf("%s, %d replicas, %+v", name, replicas, l), func(t *testing.T) {
					skipCases(t, skips)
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
