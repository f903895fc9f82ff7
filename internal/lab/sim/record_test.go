package sim

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store"
)

// On a full disk, a write can stay queued through the last flush and yet be stored by Close.
func TestAHostIsHeldToWhatItsStoreSavesWhileClosing(t *testing.T) {
	t.Parallel()
	script(t, func(w *world) {
		w.populate(quietPlan(3))
		g := w.newGroup(memoryKind, []backend.HostID{1, 2, 3})
		w.await(healingTime, w.amiss)
		h := w.host(1)
		st, state := h.running.store, h.stored[g.id].State
		state.Term++
		st.Submit(store.Write{Done: func(error) { // the last flush calls this
			st.Submit(store.Write{Updates: []backend.Update{{Group: g.id, State: &state}}})
		}})
		h.running.stop()
		if got := h.stored[g.id].Term; got != state.Term {
			w.fail("the record has term %d, and the store has saved term %d", got, state.Term)
		}
		w.await(healingTime, w.amiss)
	})
}

// At f88932a2, a mirror of this seed fails to open, and two more errors pass for damage before it is replaced.
// The seed is now another run, which does not reach that case.
func TestAMirrorThatIsKeptBesideDamageWaitsForItsOperator(t *testing.T) {
	if err := Run(130046337, options).Err; err != nil {
		t.Error(err)
	}
}

// This seed was chosen because a replica stayed stale from one take-up until a second was undone. It is now another run, with no undo.
func TestAnUndoGivesAReplicaItsStandingFromBeforeAnEarlierTakeUp(t *testing.T) {
	if err := Run(131017846, options).Err; err != nil {
		t.Error(err)
	}
}

// At f88932a2, the stale replica of the first seed has another log and term than the first take-up has kept. That seed is now
// another run, with no undo. In the second, the last rollback keeps nothing, and the undo rightly refuses what an earlier one has kept.
func TestAnUndoIsJudgedByAllThatEarlierTakeUpsHaveKept(t *testing.T) {
	for _, seed := range []uint64{132096173, 132010527} {
		if err := Run(seed, options).Err; err != nil {
			t.Error(err)
		}
	}
}

// The first take-up keeps a disk that has just been restored, and whose content the observer has therefore never seen.
func TestAnUndoMayBringBackWhatARestoredDiskHeld(t *testing.T) {
	script(t, func(w *world) {
		m, h := newServingGroup(w), w.host(5)
		switchAndDetach := func() {
			w.migrateWave([]*host{h}, newBackend)
			h.running.command("pause", h.running.store.Pause)
			w.pass(time.Second)
		}
		takeUp := func() {
			o := h.toolOptions(w.oldest())
			o.AllowStale = true
			h.rollBack(w.oldest(), o)
			h.start()
		}
		switchAndDetach()
		w.probe(m.g)
		h.backUp()
		m.transfer(w.host(2))
		h.crash(rebooted)
		h.putBack(h.backups[0])
		for _, other := range w.hosts {
			w.cut(other, h, time.Hour)
		}
		takeUp()
		switchAndDetach()
		h.crash(rebooted)
		takeUp()
		h.undoTakeUp()
		h.start()
		m.expect(h.stored[m.g.id].Standing == backend.Unproven, "the restored replica is back")
	})
}

// At f88932a2 these failed by faults that were the observer's: see journal/bugs/core/core-64-the-observer-and-earlier-take-ups.md. Both are now other runs.
func TestTheObserverRaisesNoFalseAlarm(t *testing.T) {
	for _, seed := range []uint64{133045776, 133054051} {
		if err := Run(seed, options).Err; err != nil {
			t.Error(err)
		}
	}
}

// A learner waits for two stores to be accepted, and the voters wait for that learner.
func TestALearnerThatHoldsUpARollCallSaysWhatItWaitsFor(t *testing.T) {
	if err := Run(271102149, options).Err; err != nil {
		t.Error(err)
	}
}

// A replica hears of its removal from beyond a leap, and in the same round from the leader that has added its host again.
func TestAReplicaThatIsToBeSetAsideTakesNoMoreEntries(t *testing.T) {
	if err := Run(271113420, options).Err; err != nil {
		t.Error(err)
	}
}

// Each failed for a cause that journal/testing/the-last-seeds.md has traced.
func TestSeedsThatOnceMissedTheirLimitsPass(t *testing.T) {
	for _, seed := range []uint64{280000536, 280019310, 282003403, 282020858, 283012812, 284008556} {
		if err := Run(seed, options).Err; err != nil {
			t.Error(err)
		}
	}
}
