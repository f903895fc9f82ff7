package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/status"
)

// sleepingWorld has three hosts, each of which leads a third of some groups. All of them sleep, and no client wakes any.
func sleepingWorld(w *world, groups int) {
	p := quietPlan(3)
	p.trueClocks = true
	w.populate(p)
	w.raised = true
	for g := range backend.HostID(groups) {
		w.found(charter{kind: memoryKind, founders: []backend.HostID{g%3 + 1, (g+1)%3 + 1, (g+2)%3 + 1}, level: w.newest().supports(), cluster: ourCluster})
	}
	w.awaitSleep(healingTime)
}

func (w *world) awaitSleep(patience time.Duration) {
	w.await(patience, func() error { return errors.Join(w.amiss(), w.sleepless()) })
}

// awaitAll waits until every replica on a host passes a test.
func (h *host) awaitAll(patience time.Duration, what string, passes func(replica.Status) bool) {
	h.world.await(patience, func() error {
		for _, st := range h.running.shard.Statuses() {
			if !passes(st) {
				return fmt.Errorf("on host %d, group %d %s", h.id, st.Group, what)
			}
		}
		return nil
	})
}

func TestManySleepingGroupsSendNoMoreThanAFew(t *testing.T) {
	t.Parallel()
	messages := func(groups int) (count int) {
		script(t, func(w *world) {
			sleepingWorld(w, groups)
			w.pass(w.electionTimeout)
			for range 3 {
				count += w.measureRest().messagesPerSecond
			}
		})
		return count
	}
	if few, many := messages(3), messages(60); many > few*5/4 {
		t.Errorf("a host sends %d messages for 3 groups, and %d for 60", few, many)
	}
}

func TestSleepingGroupsHealWithoutARequest(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*world, *host){
		"quick restart": func(_ *world, h *host) { h.crash(killed); h.start() },
		"quick reboot":  func(_ *world, h *host) { h.crash(rebooted); h.start() },
		"empty disk":    func(_ *world, h *host) { h.crash(rebooted); h.wipe(); h.start() },
		"old disk": func(w *world, h *host) {
			h.backUp()
			w.probeAll()
			w.awaitSleep(healingTime)
			h.restore(0)
		},
		"freeze":            func(w *world, h *host) { h.pausedUntil = w.now + 3*time.Second },
		"cut from the host": func(w *world, h *host) { w.cut(h, w.host(1), 3*time.Second); w.pass(3 * time.Second) },
		"false suspicion":   func(w *world, h *host) { w.hintDown(h.running, 1); w.pass(10 * ms) },
		"writes in its absence": func(w *world, h *host) {
			h.retired = true
			h.crash(killed)
			w.serveWithout(h, w.groups)
			w.await(3*w.electionTimeout, w.sleepless)
			h.retired = false
			h.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				sleepingWorld(w, 6)
				fault(w, w.host(3))
				w.awaitSleep(6 * w.electionTimeout)
				w.finish()
			})
		})
	}
}

func TestSleepingGroupsLeaveAHostThatCannotLeadThemAndSaySo(t *testing.T) {
	t.Parallel()
	cut := func(h *host, inward bool) {
		for _, other := range h.world.hosts[:2] {
			if inward {
				h.world.cut(other, h, time.Minute)
			} else {
				h.world.cut(h, other, time.Minute)
			}
		}
	}
	for name, fault := range map[string]func(*host){
		"killed":          func(h *host) { h.retired = true; h.crash(killed) },
		"without power":   func(h *host) { h.retired = true; h.crash(rebooted) },
		"heard by nobody": func(h *host) { cut(h, false) },
		"hears nobody":    func(h *host) { cut(h, true) },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				sleepingWorld(w, 6)
				lost := w.host(3)
				fault(lost)
				w.pass(2 * w.electionTimeout)
				for _, h := range w.hosts[:2] {
					h.awaitAll(0, "has no other leader, or counts on the host that is lost", func(st replica.Status) bool {
						healthy := slices.ContainsFunc(st.Members, func(m status.Member) bool { return m.Host == lost.id && m.Healthy })
						return st.Leader != 0 && st.Leader != lost.id && !healthy
					})
				}
				if lost.running != nil {
					lost.awaitAll(0, "is still said to be led here", func(st replica.Status) bool { return st.Leader != lost.id })
				}
			})
		})
	}
}

func TestADrainOfSleepingGroupsWaitsForASuccessorThatIsFit(t *testing.T) {
	t.Parallel()
	script(t, func(w *world) {
		sleepingWorld(w, 6)
		for _, h := range w.hosts {
			h.running.enqueue(func() { h.running.shard.Drain() })
		}
		w.pass(5 * w.electionTimeout)
		w.awaitSleep(w.electionTimeout)
		fit := w.host(2)
		fit.running.enqueue(fit.running.shard.Undrain)
		fit.awaitAll(w.electionTimeout, "is led elsewhere", func(st replica.Status) bool { return st.Leader == fit.id })
	})
}

func TestSleepingGroupsHearThatAStoreIsAccepted(t *testing.T) {
	t.Parallel()
	script(t, func(w *world) {
		sleepingWorld(w, 3)
		h := w.host(3)
		h.crash(killed)
		h.wipe()
		w.awaitSleep(healingTime)
		if !h.running.shard.HasUnacceptedSeat() {
			w.fail("the new store needs no acceptance")
		}
		h.accept()
		if w.pass(w.electionTimeout); h.running.shard.HasUnacceptedSeat() {
			w.fail("a seat is still not accepted")
		}
	})
}

// The record of a recovery stops one replica, while its host goes on answering pulses. Its first words about that are lost.
func TestAReplicaThatStopsWakesItsGroup(t *testing.T) {
	t.Parallel()
	for _, id := range []backend.HostID{1, 2} { // the leader, and a follower
		script(t, func(w *world) {
			sleepingWorld(w, 1)
			g, p := w.group(1), w.host(id).running
			history := g.incarnation
			g.incarnation = history.Recovered(1) // The observer must know of a recovery to allow the stop.
			p.shard.SetRecoveries(replica.Recoveries{g.id: {g.incarnation}})
			g.incarnation = history
			p.shard.Flush()
			p.outbox = nil
			w.pass(2 * w.electionTimeout)
			leader := g.leader()
			if leader == nil || leader == p {
				w.fail("no other replica leads")
			}
			leader.awaitAll(0, "counts on the replica that has stopped", func(st replica.Status) bool { return !st.Members[id-1].Healthy })
		})
	}
}

// One store has lost its acceptance, and its seat cannot follow until an operator accepts another.
func TestAGroupSleepsWhileAnEntryAboutASeatAwaitsAnOperator(t *testing.T) {
	t.Parallel()
	if err := Run(9604976, options).Err; err != nil {
		t.Error(err)
	}
}
