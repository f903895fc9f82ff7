//go:build known_failures

package sim

import (
	"testing"
	"time"
)

// docs/known-failures.md says why this fails. A change to the engine makes the seed
// another run, so a pass counts only together with a new sweep of 300,000 seeds.
func TestTheSeedThatFailedInTheLastSweep(t *testing.T) {
	if err := Run(7220920, options).Err; err != nil {
		t.Error(err)
	}
}

// These are all values that a seed may draw. About one run in 80 fails with them, so this does not depend on one seed.
func TestSeedsWithTinyChunksAndASlowDiskHealInTime(t *testing.T) {
	for seed := uint64(1); seed <= 600; seed++ {
		w := newWorld(seed, options)
		if err := w.judge(func() {
			p := w.drawPlan()
			p.voters, p.hostCount, p.groupCount, p.syncTime, p.keepLogBytes, p.stormTime, p.requestGap = 5, 7, 5, 150*ms, 1, 20*time.Second, 30*ms
			w.drawTimeouts(&p)
			p.limits.ChunkBytes, p.limits.ServedChunks, p.snapshotPaddedBytes = 64, 1, 500
			w.populate(p)
			w.storm()
			w.calm()
		}).Err; err != nil {
			t.Fatal(err)
		}
	}
}
