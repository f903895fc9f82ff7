package main

// These stages test what makes a committed fleet cheap to run: several entries under one key in Pebble (runs), sleeping
// groups, late followers and streamed snapshots.

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// pebbleRuns has new leaders truncate a follower's log inside a run of entries. That follower then rebuilds its state
// from the log.
func pebbleRuns(r *run) {
	r.found(shape{groups: 2, start: "committed", placement: map[string]any{"leaders": "concentrated"}, flags: []string{"--keep-log", "64MiB"}})
	l := r.ordinaryLoad(2)
	for _, f := range shuffled(r, killed, killed, unpowered, unpowered, blackout, allKilled) {
		r.settle()
		leader := r.leader(1)
		follower := pick(r, without(r.hosts, leader)...)
		var paying sync.WaitGroup
		paying.Go(func() { l.pay(1, 400, l.groups, []*host{leader}) })
		sleep(0.5)
		// The follower wakes to entries from before the partition, which are committed, and from after it, which never
		// will be. It stores them in one run.
		r.mark(fmt.Sprintf("hosts %v and %v cut off with entries of their own", leader, follower), pTwoSilent, pRuns)
		r.count("log cut by a new leader")
		r.standStill([]*host{follower}, func(*host) {
			r.cutOff(leader, follower)
			sleep(0.03)
		})
		sleep(2.2)
		r.drop()
		r.heal(pRuns)
		paying.Wait()
		r.inject("after the cut", f, follower, pRuns)
	}
	for _, h := range r.hosts { // Peers would repair a hole in the log, and so hide it from the clients.
		log, err := os.ReadFile(r.logFile(h))
		must(err)
		r.expect(pRuns, !strings.Contains(string(log), "damage"), "host %v found damage on a sound disk", h)
	}
}

// streamWaker names the stream of the client that wakes groups. It writes too seldom for its gaps to count as pauses.
const streamWaker = "waker"

// wake writes to a group through each of some hosts, and returns how long the first answer took.
func (l *load) wake(g *group, through []*host) (took interval) {
	took = interval{now(), never}
	each(through, func(h *host) {
		c := l.newClient(g, h, false, streamWaker)
		defer c.close()
		for w := c.identify(c.soleWrite(100)); now() < took.From+returnLimit; sleep(0.02) {
			if c.send(w, h).Error == "" {
				g.mu.Lock()
				defer g.mu.Unlock()
				g.last, took.To = w.Object, min(took.To, now())
				return
			}
		}
	})
	return took
}

// askLast asks each of some hosts, once, for a group's last acknowledged write.
func (l *load) askLast(g *group, hosts ...*host) {
	each(hosts, func(h *host) {
		c := l.newClient(g, h, false, streamWaker)
		defer c.close()
		c.send(c.readLast(), h)
	})
}

// asleepOn returns a condition that all groups sleep on these hosts. It does not count the directory, which the
// operator's commands keep awake.
func (r *run) asleepOn(hosts []*host) func(fleetStatus) bool {
	return func(s fleetStatus) bool {
		return s.all(hosts, func(h hostStatus) bool { return h.Replicas.Asleep >= r.groups })
	}
}

// lull writes to every group, and waits until all sleep on these hosts.
func (r *run) lull(hosts []*host) {
	each(r.load.groups, func(g *group) {
		r.load.askLast(g, hosts...)
		r.expect(pWakes, r.load.wake(g, hosts).To != never, "in %q, group %d took no write in %v", r.spanAt(now()).Text, g.id, returnLimit)
	})
	r.await("asleep", r.asleepOn(hosts), pSleeps)
}

// sleeping lets every fault meet groups that sleep. Half of them get a write meanwhile. The others must heal with no request.
func sleeping(r *run) {
	r.found(shape{groups: 40, start: "v2"})
	l := r.connect()
	r.mark("idle before the commit", 0)
	slept := r.becomes(5*electionTimeout, func(s fleetStatus) bool {
		return slices.ContainsFunc(s.Hosts, func(h hostStatus) bool { return h.Replicas.Asleep > 0 })
	})
	r.expect(pSleeps, !slept, "a replica slept before the commit")
	r.featuresFrom = now()
	r.insist(pRunAgain, "rollout commit --yes")

	for _, f := range shuffled(r, killed, paused, cut, mute, deaf, unpowered, wiped, restored, blackout, allKilled) {
		victim, woken := pick(r, r.hosts...), shuffled(r, l.groups...)[:r.groups/2]
		r.settle()
		strike := r.ready("asleep", f, victim, pWakes)
		r.lull(r.hosts)
		var waking sync.WaitGroup
		var slowest interval
		waking.Go(func() {
			each(woken, func(g *group) {
				turn := time.Duration(slices.Index(woken, g) + 1)
				time.Sleep(turn * turn * 4 * time.Millisecond) // Some come before the fault is noticed, and the last after 1.6 s.
				took := l.wake(g, without(r.hosts, victim))
				r.locked(func() {
					if took.To-took.From > slowest.To-slowest.From {
						slowest = took
					}
				})
				l.askLast(g, victim) // It may have been deposed in its sleep.
			})
		})
		strike()
		if waking.Wait(); f.bound != 0 {
			took := round(slowest.To - slowest.From)
			r.note("%s: the slowest sleeping group took a write in %v", f.name, took)
			r.expectInTime(pWakes, slowest, took <= pauseLimit, "%s, host %v: a sleeping group took %v for a write", f.name, victim, took)
		}
	}
}

// sleepingDisks puts an old or empty disk where its vote would lose the last writes of groups that have since fallen asleep.
func sleepingDisks(r *run) {
	r.found(shape{groups: 20, start: "committed"})
	l := r.connect()
	for i, reboot := range []bool{true, false, pick(r, true, false)} {
		hosts := shuffled(r, r.hosts...)
		victim, ahead, behind := hosts[0], hosts[1:3], hosts[3:]
		r.settle()
		r.lull(r.hosts)
		spoil := r.wipeDisk
		if i < 2 {
			spoil = r.restoreDisk
			r.copyDisk(victim)
		}
		r.mark(fmt.Sprintf("asleep: hosts %v cut off", behind), 0, pSleepingDisk, pOldDisk)
		r.cutOff(behind...)
		r.lull(hosts[:3])
		r.mark(fmt.Sprintf("asleep: split, host %v has lost writes, reboot %v", victim, reboot), 0, pSleepingDisk, pOldDisk)
		r.count("split with a bad disk")
		up := r.stopped(reboot, victim)
		spoil(victim)
		r.cutOff(ahead...)
		up(victim)
		sleep(4)
		each(l.groups, func(g *group) { l.askLast(g, r.hosts...) })
		r.drop()
		r.heal(pSleepingDisk, pHealsItself)
	}
}

// lateFollowers freezes each pair of followers in turn, which includes the two that the leader has chosen as its
// quorum. Then the leader fails together with each follower.
func lateFollowers(r *run) {
	r.found(shape{groups: 1, start: pick(r, "v2", "committed")})
	l := r.connect() // A follower with clients of its own would not be left late.
	// A leader leaves followers late only after some hundred batches without trouble.
	steadily := func(strike func(leader *host, followers []*host)) {
		r.settle()
		leader := r.leader(1)
		r.mark("steady", pOneElection, pLateFollowers)
		var paying sync.WaitGroup
		paying.Go(func() { l.pay(3, 400, l.groups, []*host{leader}) })
		paying.Go(func() {
			c := l.newClient(l.groups[0], leader, false, streamOffered)
			defer c.close()
			for end := now() + 3*time.Second; now() < end && c.rest(time.Millisecond); {
				c.send(c.readLast(), leader)
			}
		})
		sleep(2)
		strike(leader, without(r.hosts, leader))
		r.mark("the load ends", 0, pLateFollowers)
		paying.Wait()
		r.heal()
	}
	for _, pair := range [][2]int{{0, 1}, {2, 3}, {0, 2}, {1, 3}, {0, 3}, {1, 2}} {
		steadily(func(_ *host, followers []*host) {
			two := []*host{followers[pair[0]], followers[pair[1]]}
			s := r.mark(fmt.Sprintf("the followers %v freeze", two), pTwoSilent, pLateFollowers)
			r.count("two frozen")
			r.freeze(time.Second, two...)
			during := interval{s.From - 50*time.Millisecond, now()}
			r.judges = append(r.judges, func(history []*attempt) {
				counts, total := outcomes(history, during, offered)
				_, _, longest := latencies(history, during)
				text := fmt.Sprintf("%s: %s at the leader, and the slowest took %v", s.Text, show(counts), longest)
				r.note("%s", text)
				r.expectInTime(pLateFollowers, during, counts["done"] == total && longest <= frozenLimit, "%s", text)
			})
		})
	}
	for i := range founders - 1 {
		steadily(func(leader *host, followers []*host) {
			two := []*host{leader, followers[i]}
			r.mark(fmt.Sprintf("the leader and a follower, %v, lose power", two), pTwoSilent, pLateFollowers, pSynced)
			r.signal(syscall.SIGSTOP, two...)
			var paying sync.WaitGroup
			paying.Go(func() { l.pay(2.2, 50, l.groups, without(r.hosts, two...)) })
			r.powerOff(two...)
			paying.Wait()
			each(two, r.boot)
		})
	}
}

// largestBlob returns the size of the largest snapshot in any store on flat files.
func (r *run) largestBlob() (size int64) {
	for _, h := range r.hosts {
		must(filepath.WalkDir(h.store(), func(name string, entry fs.DirEntry, err error) error {
			if err == nil && strings.Contains(entry.Name(), ".blob") {
				if info, err := entry.Info(); err == nil {
					size = max(size, info.Size())
				}
			}
			return nil // Files come and go.
		}))
	}
	return size
}

// streams refills a host of the ledger that has lost all its files, over slow links. A fault hits the sender or the
// receiver while a large book is on its way.
func streams(r *run) {
	const clerks, transfers, kbit = 40, 800, 24000 // The book has about 8 MiB.
	l := r.foundLedger(0)
	r.mark("a large book is written", 0)
	r.insist(pEmbedded, "rollout forward")
	r.insist(pEmbedded, "rollout commit --yes")
	r.await("at level 3", func(s fleetStatus) bool { return s.Groups.MinLevel == 3 }, pFeaturesWork)
	each(slices.Repeat([]*host{r.leader(1)}, clerks), func(h *host) {
		c := l.newClient(l.groups[0], h, true, streamBallast)
		for range transfers {
			w := c.identify(c.request(opCredit, fmt.Sprint(keyMark, "ballast", c.name), "1"))
			w.ID += c.noise(170)[:170]
			c.deliver(w)
		}
	})
	each(r.hosts, func(h *host) { r.capLink(h, kbit) })
	empty := func() (sender, receiver *host) {
		r.settle()
		sender = r.leader(1)
		receiver = pick(r, without(r.hosts, sender)...)
		r.mark(fmt.Sprint("host ", receiver, " loses its store and its books"), pOneElection, pStreams, pOldDisk)
		r.kill(receiver)
		shell("rm -rf %s/book-*", receiver.disk.dir())
		r.wipeDisk(receiver)
		r.start(receiver)
		return sender, receiver
	}

	empty()
	var staged int64
	r.await("refilled", func(s fleetStatus) bool { staged = max(staged, r.largestBlob()); return r.healthy(s) }, pStreams)
	r.expect(pStreams, staged < 1<<20, "a store held a snapshot of %d bytes while a new replica was filled", staged)
	r.heal()

	type aimed struct {
		fault
		atSender bool
	}
	for _, f := range shuffled(r, aimed{killed, false}, aimed{unpowered, false}, aimed{cut, false}, aimed{twoDown(killed), true}, aimed{twoDown(paused), true}, aimed{allKilled, true}) {
		sender, victim := empty()
		var its groupView
		for deadline := now() + returnLimit; its.PulledBytes < 2<<20 && now() < deadline; sleep(0.02) {
			victim.get("groups/1", &its) // It may not be up yet.
		}
		if its.PulledBytes < 2<<20 {
			r.doubt("host %v was not caught in the midst of a stream", victim)
		}
		if r.count("fault in a stream"); f.atSender {
			victim = sender
		}
		r.inject("in a stream", f.fault, victim, pStreams)
	}
	each(r.hosts, func(h *host) { r.capLink(h, 0) })
}
