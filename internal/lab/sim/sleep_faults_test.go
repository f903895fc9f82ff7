package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/runs"
)

// The host goes on under the same boot, so its pulses show nothing. It leads a third of the groups.
func TestSleepingGroupsRefillAHostThatIsMadeStaleInItsSleep(t *testing.T) {
	t.Parallel()
	script(t, func(w *world) {
		sleepingWorld(w, 6)
		h := w.host(3)
		h.crash(killed) // A replica that was proven in this boot would be spared.
		h.start()
		w.awaitSleep(healingTime)
		for _, g := range w.groups[:2] {
			(&mix{world: w, g: g}).transfer(h)
		}
		w.awaitSleep(healingTime)
		h.lineage.copied = true
		h.running.becomeStale([]runs.Point{{Store: h.running.store.ID(), Run: 1, Generation: 1 << 20, Sequence: 1 << 20}})
		w.await(3*w.electionTimeout, func() error {
			for _, g := range w.groups {
				if g.head().seat(h.id).Began.Index == 1 {
					return fmt.Errorf("group %d has given the host no new seat", g.id)
				}
			}
			return nil
		})
		w.awaitSleep(6 * w.electionTimeout)
		w.finish()
	})
}

func TestSleepingLearnersAnswerTheRollCallAfterTheVotersBlackout(t *testing.T) {
	t.Parallel()
	script(t, func(w *world) {
		w.populate(quietPlan(5))
		w.raised = true
		w.found(charter{kind: memoryKind, founders: fiveHosts[:3], level: w.newest().supports(), cluster: ourCluster})
		m := &mix{world: w, g: w.groups[0]}
		m.settle()
		m.do(m.g.ask(&raft.Change{Add: []backend.HostID{4, 5}}))
		w.awaitSleep(healingTime)
		for _, h := range w.hosts[:3] {
			h.crash(rebooted)
		}
		w.awaitSleep(6 * w.electionTimeout)
		m.probe(m.g)
		w.finish()
	})
}

// Nobody is told of the loss. The write is sent only once there is a leader, so no request has woken the group.
func TestADistantSleepingGroupReplacesItsLeaderWithinOneElection(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{ms, 40 * ms, 100 * ms} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			script(t, func(w *world) {
				p := quietPlan(3)
				p.trueClocks, p.latency = true, latency
				w.populate(p)
				w.raised = true
				w.found(charter{kind: memoryKind, founders: fiveHosts[:3], level: w.newest().supports(), cluster: ourCluster})
				g := w.groups[0]
				w.awaitSleep(healingTime)
				w.pass(5 * w.electionTimeout)
				lost, term, lostAt := g.leader().host, g.head().Term, w.now
				lost.retired = true
				lost.crash(keptMarks)
				w.await(healingTime, func() error {
					if g.head().Term == term {
						return fmt.Errorf("no later leader has committed")
					}
					return nil
				})
				// The pre-vote, the vote and the first entry each take a round trip, and a packet takes up to twice the latency.
				if took := w.now - lostAt; took > w.electionTimeout+12*latency {
					w.fail("the group had no leader for %v", took)
				}
			})
		})
	}
}
