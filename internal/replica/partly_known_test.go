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

// This leaves out the cases that are expected to fail. The test in known_test.go runs every case.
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
