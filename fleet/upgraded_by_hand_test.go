package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// No rollout has met the old release, so the directory does not know that it lacks the new backend.
func TestAFleetThatWasUpgradedByHandIsRolledToTheOldRelease(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		for _, id := range []afloat.HostID{1, 2, 3} {
			f.awaitHealth()
			f.stop(id)
			f.must(f.start(id, "v2"))
			f.awaitHealth()
			f.must(f.Migrate(f.ctx, id, "pebble", "", nil))
		}
		f.expectAll("v2", "pebble", "flat")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v1", "flat"}}))
		f.expectAll("v1", "flat", "any")
	})
}
