//go:build known_failures

package sim

import "testing"

// docs/reference/known-issues.md says why this fails. About one run in 200 does, so it does not depend on one seed.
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

// In these seeds a rebooted replica waits for two hosts whose stores are not accepted, and nobody vouches for it.
func TestAGroupUnderTrustDiskElectsALeaderWithoutAVouching(t *testing.T) {
	for _, seed := range []uint64{280035829, 280038985} {
		if err := Run(seed, options).Err; err != nil {
			t.Error(err)
		}
	}
}
