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

// The single seeds below fail at f88932a2. A seed becomes another run when the engine or the bytes on disk change,
// and all but one of these have. So they pass, which shows nothing: their bugs are open.

// This is the one seed in 40,000 that showed it, and it is now another run.
func TestTwoSilentHostsOfFiveCostOneElection(t *testing.T) {
	if err := Run(122018172, options).Err; err != nil {
		t.Error(err)
	}
}

// This is the one seed in 25,000 that showed it, and it is now another run.
func TestAStalledDiskBesideAReturningFollowerCostsOneElection(t *testing.T) {
	if err := Run(123000093, options).Err; err != nil {
		t.Error(err)
	}
}

// The founder's first entries rot before another founder has any. The seed is now another run.
func TestAGroupServesThoughItsFoundersFirstEntriesRotBeforeTheyAreSent(t *testing.T) {
	if err := Run(131098366, options).Err; err != nil {
		t.Error(err)
	}
}

// The leader's links are cut afresh every 0.8 timeouts, and each cut costs its own verdict. The seed is now another run.
func TestCutsThatKeepChangingPauseNoGroupOfFiveForTwoElectionTimeouts(t *testing.T) {
	if err := Run(133101652, options).Err; err != nil {
		t.Error(err)
	}
}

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
