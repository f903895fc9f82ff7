package sim

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/store"
)

// A host that is dead, or that has joined no cluster, answers no question of a start, and cannot be accepted.
func TestAfterABlackoutAVouchingEndsTheWaitForTwoHostsThatCannotAnswer(t *testing.T) {
	for name, oneIsDead := range map[string]bool{"two are empty": false, "one is empty, and one is dead": true} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				w.populate(quietPlan(5))
				m := &mix{world: w, g: w.newGroup(memoryKind, fiveHosts[:3])}
				m.settle()
				w.pass(2 * w.electionTimeout)
				for _, h := range w.hosts {
					h.crash(rebooted)
				}
				if w.host(5).wipe(); oneIsDead {
					w.host(4).retired = true
				} else {
					w.host(4).wipe()
				}
				w.pass(10 * w.electionTimeout)
				m.expect(m.g.leader() == nil, "the voters wait for the two")
				w.calm()
				m.expect(w.reached["vouch"] > 0, "the operator has vouched")
				w.finish()
			})
		})
	}
}

func TestACopyOnAnotherMachineRollsBackOnceItsAnchorIsGivenUp(t *testing.T) {
	w := newWorld(1, anchored)
	if err := w.judge(func() {
		w.populate(quietPlan(3))
		m, h := &mix{world: w, g: w.newGroup(memoryKind, fiveHosts[:3])}, w.host(1)
		m.settle()
		w.migrateWave([]*host{h}, newBackend)
		h.retired = true
		h.crash(killed)
		d := h.newDouble()
		d.putBack(h.takeBackup())
		for range 3 { // Each refusal names one of the anchor's two files.
			d.rollBack(w.newest(), d.toolOptions(w.newest()))
		}
		report, err := store.Inspect(d.toolOptions(w.oldest()))
		m.expect(w.reached["rollback of a copy is refused for want of its anchor"] > 0, "the first attempt is refused")
		m.expect(err == nil && report.Authority == oldBackend, "the old release reads the copy")
	}).Err; err != nil {
		t.Fatal(err)
	}
}
