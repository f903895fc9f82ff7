//go:build known_failures

package fleet

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// It fails with: the newest restorable cut lacks the write
func TestTheNewestCutHasTheWritesOfAGroupThatServesBesideOneThatIsLost(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 3, 3, 1, "v2") // Each host has one group, and the directory.
		dir, err := live.Directory(live.ctx)
		live.must(err)
		lost, kept := dir.Groups[0], dir.Groups[1]
		store := live.newArchive()
		a := live.archiveTo(store, 0)
		a.awaitCut()
		live.stop(lost.Hosts[0])
		live.countUp(kept.Group)
		written := time.Now()
		a.await("the write is archived", func(c *timeline.Cut) bool { return c.Time.After(written) })
		newest, err := timeline.Newest(live.ctx, store, nil)
		live.must(err)
		if _, counts := live.backupAt(live.newCopy(), store, newest); counts[kept.Group-1] == 0 {
			t.Error("the newest restorable cut lacks the write")
		}
	})
}
