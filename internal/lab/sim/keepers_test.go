package sim

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/runs"
)

// largeFleet has a group on hosts 1 to 3, at the level of fences. Its hosts tell nothing but in a fence.
func (w *world) largeFleet() *mix {
	w.populate(quietPlan(runs.LargeFleet))
	w.raised = true
	m := &mix{world: w, g: w.found(charter{kind: memoryKind, founders: fiveHosts[:3], level: w.newest().supports(), cluster: ourCluster})}
	m.settle()
	return m
}

func (w *world) stayDown(hosts ...*host) {
	for _, h := range hosts {
		h.retired = true
		h.crash(rebooted)
	}
}

func (w *world) startAgain(hosts ...*host) {
	for _, h := range hosts {
		h.retired = false
		h.start()
	}
}

func TestAfterABlackoutAGroupOfALargeFleetServesThoughTwoOtherHostsAreDead(t *testing.T) {
	script(t, func(w *world) {
		m := w.largeFleet()
		w.stayDown(w.hosts...)
		w.startAgain(w.hosts[:12]...)
		w.pass(10 * w.electionTimeout)
		m.expect(m.g.leader() == nil, "three silent hosts are too many")
		w.startAgain(w.host(13))
		m.settle()
	})
}

// The group moves to hosts 4 and 5, which are then silent. Its former hosts are put back, and with them four that have noted its fences.
func TestAFormerCellThatIsRestoredWithHalfOfTheFleetElectsNobody(t *testing.T) {
	script(t, func(w *world) {
		m := w.largeFleet()
		m.transfer(w.host(1))
		restored := slices.Clone(w.hosts[:3])
		for _, id := range runs.Ranked(1, w.host(1).running.others()) {
			if id > 5 && len(restored) < runs.LargeFleet/2 {
				restored = append(restored, w.host(id))
			}
		}
		for _, h := range restored {
			h.backUp()
		}
		m.do(m.g.ask(&raft.Change{Add: fiveHosts[3:], Promote: fiveHosts[3:]}))
		m.transfer(w.host(4))
		m.do(m.g.ask(&raft.Change{Remove: []backend.HostID{1, 2, 3}}))
		w.stayDown(slices.Concat(restored, w.hosts[3:5])...)
		for _, h := range restored {
			h.putBack(h.backups[0])
		}
		w.startAgain(restored...)
		w.pass(10 * w.electionTimeout)
		m.expect(m.g.leader() == nil && w.host(1).running.store.FoundOld(), "the disk of the leader that fenced is found out")
	})
}
