//go:build known_failures

package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat"
)

// Both commands have failed, and the directory has heard of neither.
func TestTheSurvivorOfAnUnrecordedRecoveryStopsThoughTheNextIsCutOffToo(t *testing.T) {
	f := newFleet(t, 8, 1, 5)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6, 7, 8}}, []afloat.HostID{1, 2, 3}
	f.up("v1").awaitHealth()
	f.stop(6, 7, 8)
	plan := f.planRecovery(1, 6, 7, 8)
	first, second := plan.Survivor, plan.Others[0]
	f.recoverAndBeKilled(plan)
	f.stop(first, second)
	f.must(f.start(second, "v1"))
	f.accept(second)
	f.recoverAndBeKilled(f.planRecovery(1, first, 6, 7, 8))
	f.must(f.start(first, "v1"))
	f.expectStopped(first)
}
