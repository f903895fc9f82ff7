//go:build known_failures

package fleet

import (
	"context"
	"os"
	"path/filepath"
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

// The archiver is cut off from the archive, as in a region that has lost its links.
// It fails with: the old fleet has acknowledged a write
func TestAFleetThatNoFenceReachesAcknowledgesNothingAfterAPromotion(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 1, 1, "v2")
		store := live.newArchive()
		a := live.archiveTo(store, 0)
		cut := a.awaitCut()
		live.mustFail(a.stop(), context.Canceled)
		live.must(timeline.Fence(live.ctx, store, cut))
		time.Sleep(10 * time.Second)
		if _, err := live.agent(1).Host().Group(1).Propose(live.ctx, []byte("+")); err == nil {
			t.Error("the old fleet has acknowledged a write")
		}
	})
}

// The archive is lost too.
// It fails with: the sound group cannot be promoted
func TestAStandbyWithOneRottenFileStillHasItsOtherGroups(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 2, 1, "v2")
		store, dir := live.newArchive(), t.TempDir()
		local, err := timeline.OpenCopy(dir)
		live.must(err)
		defer local.Close()
		live.must(local.Update(live.ctx, store, nil, live.archiveTo(store, 0).awaitCut()))
		live.must(os.WriteFile(filepath.Join(dir, local.Groups[1].State), []byte("rotten"), 0o600))
		if _ = local.ForgetIfDamaged(); local.Cut == nil {
			t.Error("the sound group cannot be promoted")
		}
	})
}
