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

// The follower's snapshot takes many chunks.
func TestAStalledDiskBesideAReturningFollowerCostsOneElection(t *testing.T) {
	p := quietPlan(3)
	p.latency, p.limits.ChunkBytes, p.snapshotPaddedBytes = 10*ms, 64, 8<<10
	withstand(t, 20, p, impairment{"stalled disk while a follower returns", 1, (*ordeal).leaveAnotherBehind, func(o *ordeal) {
		o.bad.stalledUntil = o.until
		o.comeBack()
	}})
}
