package main

// These stages time small payments beside floods, over distance, and under leaders that are frozen or slow.

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	streamFlood = "flood"
	// frozenLimit is what a frozen leader may cost a write. The aim is 0.15 s, and the election timeout alone would cost 0.8 s at the least.
	frozenLimit = 400 * time.Millisecond
)

func init() {
	stages = append(stages,
		stage{name: "frozen-early", run: frozenEarly},
		stage{name: "flood-of-writes", run: floodOfWrites, gib: 4},
		stage{name: "flood-of-reads", run: floodOfReads, gib: 6},
		stage{name: "flood-in-rollout", run: floodInRollout, minutes: 2, gib: 6},
		stage{name: "starved-leader", run: starvedLeader},
		stage{name: "narrow-leader", run: narrowLeader},
		stage{name: "regions", run: regions},
	)
}

// pay offers each of some groups small writes through each of some hosts, and returns once all have ended.
func (l *load) pay(lasting float64, perSecond int, groups []*group, through []*host) {
	each(groups, func(g *group) {
		each(through, func(h *host) { l.offer(lasting, offer{group: g, through: h, perSecond: perSecond, bytes: 100}) })
	})
}

// latencies returns the median, the 99th percentile and the longest of the offered writes that began in an interval.
func latencies(history []*attempt, during interval) (p50, p99, longest time.Duration) {
	took := []time.Duration{0}
	for _, a := range history {
		if offered(a) && during.From <= a.Call && a.Call < during.To {
			took = append(took, (a.Return - a.Call).Round(time.Millisecond))
		}
	}
	slices.Sort(took)
	return took[len(took)/2], took[len(took)*99/100], took[len(took)-1]
}

// frozenEarly freezes a leader whose followers have just met it, and then one that has just stalled.
func frozenEarly(r *run) {
	g, leader, followers := r.oneGroup()
	for _, stall := range []time.Duration{0, 400 * time.Millisecond, 0, 400 * time.Millisecond} {
		r.mark("the preferred leader restarts", 0)
		r.kill(leader)
		r.start(leader)
		r.heal()
		r.freeze(stall, leader)
		r.settle()
		s := r.mark(fmt.Sprint("a leader that has just started, and has stalled for ", stall, ", freezes"), pImpaired)
		r.count("frozen early")
		time.AfterFunc(300*time.Millisecond, func() { r.freeze(1500*time.Millisecond, leader) })
		r.load.pay(2, 100, []*group{g}, followers)
		r.judges = append(r.judges, func(history []*attempt) {
			counts, total := outcomes(history, s.interval, offered)
			_, _, longest := latencies(history, s.interval)
			r.note("%s: %s, and the slowest took %v", s.Text, show(counts), longest)
			r.expectInTime(pFrozenLeader, s.interval, counts["done"] == total && longest <= frozenLimit, "%s: %s, and the slowest took %v", s.Text, show(counts), longest)
		})
	}
}

// flood has so many clients, at all hosts, repeat a request to a group. One that is refused rests for a moment.
func (l *load) flood(g *group, clients int, next func(*client) *request) {
	for i := range clients {
		l.spawn(l.newClient(g, l.r.hosts[i%len(l.r.hosts)], false, streamFlood), func(c *client) {
			for rest := 500 * time.Millisecond; c.rest(rest); {
				if rest = 0; c.send(next(c), c.home).Error != "" {
					rest = 200 * time.Millisecond
				}
			}
		})
	}
}

// judgeFlood demands that every payment is done, and 99 in 100 within an election timeout. Each request of the flood
// that reaches a host must be done or refused.
func (r *run) judgeFlood(s *span) {
	r.count("flood")
	r.judges = append(r.judges, func(history []*attempt) {
		payments, total := outcomes(history, s.interval, offered)
		flood, flooded := outcomes(history, s.interval, func(a *attempt) bool {
			// A planned stop closes its connections. checkSoleWrite demands that a write whose connection was closed in
			// that way was not applied.
			closed := a.Error == noReply && a.Return-a.Call < harmlessStall && slices.Contains(s.About, pPlannedStop)
			return a.Stream == streamFlood && !closed
		})
		p50, p99, longest := latencies(history, s.interval)
		text := fmt.Sprintf("%s: %s; payments: %s, p50 %v, p99 %v, longest %v", s.Text, show(flood), show(payments), p50, p99, longest)
		r.note("%s", text)
		r.expectInTime(pFairOverload, s.interval, payments["done"] == total && p99 < electionTimeout && flood["done"]+flood["overloaded"]+flood[notSent] == flooded, "%s", text)
	})
}

// payBesideFlood pays into every group while a flood lasts, which must cause no election.
func (r *run) payBesideFlood(text string, start func()) {
	r.settle()
	sleep(2) // Status does not say whether the directory has its preferred leader yet.
	before := r.status().Elections
	s := r.mark(text, pOverload)
	start()
	r.load.pay(12, 10, r.load.groups, r.hosts)
	r.mark("the flood ends", 0)
	r.load.stop()
	after := r.status().Elections
	r.expectInTime(pOverload, s.interval, maps.Equal(before, after), "%s: the elections went from %s to %s", text, show(before), show(after))
	r.judgeFlood(s)
}

// floodOfWrites fills links of 100 Mbit/s with large writes to two groups of four.
func floodOfWrites(r *run) {
	r.found(shape{groups: 4, start: "v2", mtu: 9000, placement: map[string]any{"leaders": "concentrated"}})
	l := r.connect()
	each(r.hosts, func(h *host) { r.capLink(h, 100_000) })
	r.payBesideFlood("writes of 256 KiB", func() {
		for _, g := range l.groups[:2] {
			l.flood(g, 30, func(c *client) *request { return c.soleWrite(256 << 10) })
		}
	})
	each(r.hosts, func(h *host) { r.capLink(h, 0) })
	r.heal()
}

// floodOfReads asks for one value of 1 MiB 15,000 times a second.
func floodOfReads(r *run) {
	r.found(shape{groups: 2, start: "v2"})
	l := r.connect()
	c := l.newClient(l.groups[0], r.hosts[0], true, streamBallast)
	defer c.close()
	large := c.identify(c.soleWrite(1<<20 - 100))
	c.deliver(large)
	r.payBesideFlood("reads of 1 MiB", func() {
		l.flood(l.groups[0], 20, func(c *client) *request { return c.request(opGet, large.Object, "") })
		for _, h := range r.hosts {
			l.spawn(l.newClient(l.groups[0], h, false, streamFlood), func(c *client) { c.readBlindly(large.Object) })
		}
	})
}

// readBlindly sends 30 reads in every 10 ms, and throws the answers away. To check them all would overload the rig, and not the hosts.
func (c *client) readBlindly(key string) {
	line, reads := c.line(c.home), slices.Repeat([][]string{{"TAG", "1", "GET", key}}, 30)
	must(line.send(pipedTimeout, reads...))
	conn := line.conn
	must(conn.SetDeadline(time.Now().Add(time.Minute)))
	defer context.AfterFunc(c.ctx, func() { conn.Close() })()
	go io.Copy(io.Discard, conn)
	encoded := strings.Repeat(fmt.Sprintf("*4\r\n$3\r\nTAG\r\n$1\r\n1\r\n$3\r\nGET\r\n$%d\r\n%s\r\n", len(key), key), len(reads))
	for err := error(nil); err == nil && c.rest(10*time.Millisecond); {
		_, err = io.WriteString(conn, encoded)
	}
}

// floodInRollout has more large writes than the links carry, while every host is upgraded and migrated.
func floodInRollout(r *run) {
	r.found(shape{groups: 4, start: "v1", mtu: 9000})
	l := r.connect()
	each(r.hosts, func(h *host) { r.capLink(h, 100_000) })
	s := r.mark("writes of 256 KiB in a rollout", pOverload, pPlannedStop)
	l.flood(l.groups[0], 30, func(c *client) *request { return c.soleWrite(256 << 10) })
	rollout := r.begin("rollout forward")
	each(l.groups, func(g *group) {
		each(r.hosts, func(h *host) {
			l.offer(30, offer{group: g, through: h, door: true, roams: true, perSecond: 10, bytes: 100})
		})
	})
	r.mark("the flood ends", 0)
	l.stop()
	each(r.hosts, func(h *host) { r.capLink(h, 0) })
	rollout.finish(pRunAgain)
	r.judgeFlood(s)
}

// replaces makes a leader slow under 1,000 writes a second, and demands one change of leader, within three election timeouts.
func (r *run) replaces(what string, slow func(h *host, on bool) bool) {
	g, leader, followers := r.oneGroup()
	r.replacesIn(g, leader, followers, what, slow)
}

func (r *run) replacesIn(g *group, leader *host, followers []*host, what string, slow func(h *host, on bool) bool) {
	r.mark("no fault", 0)
	var load sync.WaitGroup
	defer load.Wait()
	load.Go(func() { r.load.offer(14, offer{group: g, through: followers[0], perSecond: 1000, bytes: 1000}) })
	sleep(2)
	if !slow(leader, true) {
		return
	}
	defer slow(leader, false)
	r.count(what)
	s := r.mark(what, pImpaired)
	changes := r.watchLeaders(g, followers[0], 11)
	r.mark("the load ends", 0)
	r.note("a %s was replaced after %v", what, changes)
	r.expectInTime(pBetterLeader, s.interval, len(changes) == 1 && changes[0] <= 3*electionTimeout, "a %s was replaced after %v", what, changes)
}

// watchLeaders watches a host's answers for so many seconds, and returns the times at which they named a new leader.
func (r *run) watchLeaders(g *group, at *host, lasting float64) (changes []time.Duration) {
	last, _ := g.leaders.Load(at)
	for from := now(); now() < from+seconds(lasting); sleep(0.01) {
		if leader, known := g.leaders.Load(at); known && leader != last {
			if last != nil {
				changes = append(changes, round(now()-from))
			}
			last = leader
		}
	}
	return changes
}

func starvedLeader(r *run) {
	r.replaces("leader with 4% of a core", func(h *host, on bool) bool {
		return r.capProcessor(h, map[bool]time.Duration{true: 25 * time.Millisecond}[on])
	})
}

func narrowLeader(r *run) {
	r.replaces("leader with 8 Mbit/s", func(h *host, on bool) bool {
		r.capLink(h, map[bool]int{true: 8000}[on])
		return true
	})
}

// regions has the preferred leader and one other host each in a region of their own, 400 ms from the region of the other three.
func regions(r *run) {
	g, leader, followers := r.oneGroup()
	setRoundTrip, near := r.delay(), followers[:3]
	for _, from := range near {
		for _, to := range without(near, from) {
			r.in("core", "ip rule add pref 1 from %s to %s lookup main", from.ip(), to.ip())
		}
	}
	for step := range time.Duration(20) { // TCP would take a sudden rise for loss, and the hosts for silence.
		setRoundTrip((step + 1) * 20 * time.Millisecond)
		sleep(0.1)
	}
	defer setRoundTrip(0)
	r.count("regions")
	s := r.mark(fmt.Sprint("host ", leader, " is far from its quorum"), pOneElection)
	var load sync.WaitGroup
	load.Go(func() { r.load.pay(15, 200, []*group{g}, r.hosts) })
	changes := r.watchLeaders(g, near[0], 15)
	load.Wait()
	last := r.leader(1)
	r.mark("the load has ended", 0)
	r.judges = append(r.judges, func(history []*attempt) {
		counts, total := outcomes(history, s.interval, offered)
		text := fmt.Sprintf("%s, and was replaced after %v; host %v leads; payments: %s", s.Text, changes, last, show(counts))
		r.note("%s", text)
		r.expectInTime(pNearQuorum, s.interval, counts["done"] == total && len(changes) == 1 && slices.Contains(near, last), "%s", text)
	})
}
