//go:build known_failures

package sim

import "testing"

// docs/known-failures.md says why this fails. About one run in 200 does, so it does not depend on one seed.
func TestGroupsHealAfterMovesAmidRejoins(t *testing.T) {
	for seed := uint64(1); seed <= 3000; seed++ {
		w := newWorld(seed, options)
		if err := w.judge(func() {
			w.stormWithMoves((*host).moveToCopy)
			w.calm()
		}).Err; err != nil {
			t.Fatal(err)
		}
	}
}

// withstand puts one group through an ordeal, once for each of some seeds, so that no change of the engine loses the case.
func withstand(t *testing.T, seeds uint64, p plan, i impairment) {
	p.voters, p.groupCount = p.hostCount, 1
	for seed := range seeds {
		w := newWorld(seed, options)
		if err := w.judge(func() {
			w.populate(p)
			w.await(healingTime, w.amiss)
			w.probeAll()
			o := w.newOrdeal(i)
			o.judge(o.undergo(12*w.electionTimeout, w.electionTimeout/10))
		}).Err; err != nil {
			t.Errorf("%v", err)
		}
	}
}

// The follower's snapshot takes many chunks.
func TestAStalledDiskBesideAReturningFollowerCostsOneElection(t *testing.T) {
	p := quietPlan(3)
	p.latency, p.limits.ChunkBytes, p.snapshotPaddedBytes = 10*ms, 64, 8<<10
	withstand(t, 20, p, impairment{"stalled disk while a follower returns", 1, (*ordeal).leaveAnotherBehind, func(o *ordeal) {
		o.bad.stalledUntil = o.until
		o.comeBack()
	}})
}

// The single seeds below fail at f88932a2. A seed becomes another run when the engine or the bytes on disk change,
// and these have. So they pass, which shows nothing: their bugs are open.

// The faults are the observer's: see journal/bugs/core/core-64-the-observer-and-earlier-take-ups.md. The first seed is now another run, and the second still fails.
func TestTheObserverRaisesNoFalseAlarm(t *testing.T) {
	for _, seed := range []uint64{133045776, 133054051} {
		if err := Run(seed, options).Err; err != nil {
			t.Error(err)
		}
	}
}

// See journal/bugs/pauses/pauses-17-a-connection-to-a-vanished-machine.md. The seed is now another run.
func TestAConnectionToAVanishedSecondMachineDoesNotDelayAnElection(t *testing.T) {
	if err := Run(133226170, options).Err; err != nil {
		t.Error(err)
	}
}

// The leader's links are cut afresh every 0.8 timeouts, and each cut costs its own verdict. The seed is now another run.
func TestCutsThatKeepChangingPauseNoGroupOfFiveForTwoElectionTimeouts(t *testing.T) {
	if err := Run(133101652, options).Err; err != nil {
		t.Error(err)
	}
}
