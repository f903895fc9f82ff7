package scenario

import (
	"os"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// putBack reboots some hosts on old copies, as a restore of their volumes does.
func putBack(t *testing.T, c *afloattest.Cluster, build afloattest.Build, old map[afloat.HostID]string) {
	for id := range old {
		c.Kill(id)
	}
	for id, dir := range old {
		restoreDisk(t, c, id, dir)
		_ = os.Remove(c.Dir(id) + "/PEERS") // as if all were copied at one moment
	}
	for id := range old {
		check(t, c.Start(id, build))
	}
}

// No host outside the group has ever shared a group with those in it.
func TestAGroupWhoseEveryHostIsRestoredDoesNotAnswerWithoutItsWrites(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 6, 3, oldBuild)
		old := copyDisks(t, c, oldBuild, 1, 2, 3)
		c.WaitHealthy(1, 1, 2, 3)
		write(t, c.Leader(1), 5)
		time.Sleep(5 * time.Second) // the promise is for copies that are older than a few seconds
		putBack(t, c, oldBuild, old)
		wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
		for id := range old {
			waitFoundOld(t, c, id)
		}
	})
}
