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
