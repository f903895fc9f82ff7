package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// outgrow has a group of hosts 1 to 3 grow to five voters while host 3 is down, and then puts back the disks of hosts 1 and 2.
// Host 3 has heard of the new ones only as learners. All three are left down.
func (w *world) outgrow(p plan) {
	w.populate(p)
	m := &mix{world: w, g: w.newGroup(memoryKind, fiveHosts[:3])}
	m.settle()
	m.transfer(w.host(1))
	for _, h := range w.hosts[:2] {
		h.backUp()
	}
	newcomers, away := fiveHosts[3:], w.host(3)
	m.do(m.g.ask(&raft.Change{Add: newcomers}))
	away.retired = true
	away.crash(pick(w, killed, rebooted))
	for _, id := range newcomers {
		m.do(m.g.ask(&raft.Change{Add: []backend.HostID{id}, Promote: []backend.HostID{id}}))
	}
	for _, h := range w.hosts[:2] {
		h.crash(rebooted)
		h.putBack(h.backups[0])
	}
	away.retired = false
}

// The new voters are slow to find those that have returned, or are cut off from them for long.
func TestOldDisksOfASmallerGroupDoNotOutvoteTheVotersThatItHasGained(t *testing.T) {
	for seed := uint64(1); seed <= 40; seed++ {
		w := newWorld(seed, options)
		if err := w.judge(func() {
			w.outgrow(quietPlan(5))
			apart := w.electionTimeout * pick[time.Duration](w, 3, 40) / 4
			for _, h := range w.hosts[:3] {
				h.start()
				for _, newer := range w.hosts[3:] {
					w.cut(newer, h, apart)
				}
			}
			w.pass(apart + 4*w.electionTimeout)
			w.calm()
			w.finish()
		}).Err; err != nil {
			t.Fatal(err)
		}
	}
}

// startBrieflyHeard starts hosts whose first questions are answered by all that run. Those keep no notes, and are then cut off from them for long.
func (w *world) startBrieflyHeard(hosts ...*host) {
	for _, h := range hosts {
		h.start()
	}
	w.pass(w.electionTimeout / 10)
	apart := 10 * w.electionTimeout
	for _, h := range hosts {
		for _, other := range w.hosts {
			if !slices.Contains(hosts, other) {
				w.cut(h, other, apart)
				w.cut(other, h, apart)
			}
		}
	}
	w.pass(apart)
	w.calm()
	w.finish()
}

func TestOldDisksOfASmallerGroupWaitForItsLearnersThoughThoseHaveAnsweredTheirHosts(t *testing.T) {
	script(t, func(w *world) {
		w.outgrow(quietPlan(5))
		w.startBrieflyHeard(w.hosts[:3]...)
	})
}

func TestAnOldDiskOfASoleVoterWaitsThoughTheOtherHostsHaveAnswered(t *testing.T) {
	script(t, func(w *world) {
		w.populate(quietPlan(5))
		m, first := &mix{world: w, g: w.newGroup(memoryKind, fiveHosts[:1])}, w.host(1)
		m.settle()
		first.backUp()
		for _, id := range fiveHosts[1:3] {
			m.do(m.g.ask(&raft.Change{Add: []backend.HostID{id}, Promote: []backend.HostID{id}}))
		}
		first.crash(rebooted)
		first.putBack(first.backups[0])
		w.startBrieflyHeard(first)
	})
}

func TestAnOldDiskAndAVoterThatHasMissedAWriteMakeNoQuorum(t *testing.T) {
	script(t, func(w *world) {
		w.populate(quietPlan(5))
		m, old, away := &mix{world: w, g: w.newGroup(memoryKind, fiveHosts[:3])}, w.host(2), w.host(3)
		m.settle()
		m.transfer(w.host(1))
		away.retired = true
		away.crash(killed)
		old.backUp()
		m.settle() // which writes
		old.crash(rebooted)
		old.putBack(old.backups[0])
		w.cut(w.host(1), old, w.electionTimeout)
		w.cut(w.host(1), away, w.electionTimeout)
		away.retired = false
		w.startBrieflyHeard(old, away)
	})
}

// Only hosts 1 and 2 get the entry that takes host 5 from the voters. The others save a write, and two of those are put back.
func TestTwoOldDisksOfFiveMakeNoQuorumWithARemovalThatWasNeverCommitted(t *testing.T) {
	forks := 0
	for step := range time.Duration(12) { // the leader first confirms that it leads, so the cut must come just after that
		script(t, func(w *world) {
			w.populate(quietPlan(5))
			m := &mix{world: w, g: w.newGroup(memoryKind, fiveHosts)}
			m.settle()
			m.transfer(w.host(1))
			leader, restored := m.g.leader(), w.hosts[2:4]
			for _, h := range restored {
				h.backUp()
			}
			leader.enqueue(func() { leader.runTask(m.g, "change", m.g.ask(&raft.Change{Remove: fiveHosts[4:]}), nil) })
			w.pass(step * w.latency / 3)
			for _, h := range w.hosts[2:] {
				w.cut(leader.host, h, w.electionTimeout/2)
			}
			w.pass(w.electionTimeout / 10)
			changes := func(h *host) int { return len(h.stored[m.g.id].Changes) }
			if changes(w.host(2)) <= max(changes(w.host(3)), changes(w.host(4)), changes(w.host(5))) {
				return
			}
			forks++
			for _, h := range w.hosts {
				h.retired = true
				h.crash(killed)
			}
			for _, h := range w.hosts[2:] {
				h.retired = false
				h.start()
			}
			m.settle()
			w.host(5).retired = true
			w.host(5).crash(killed)
			for _, h := range restored {
				h.crash(rebooted)
				h.putBack(h.backups[0])
			}
			for _, h := range w.hosts[:4] {
				h.retired = false
				h.start()
			}
			w.pass(10 * w.electionTimeout)
			m.expect(m.g.leader() == nil, "the four that lack the write elect nobody")
			w.host(5).retired = false
			w.host(5).start()
			w.calm()
			w.finish()
		})
	}
	if forks == 0 {
		t.Fatal("no run has left the change uncommitted")
	}
}
