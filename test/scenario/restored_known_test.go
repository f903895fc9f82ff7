//go:build known_failures && linux

package scenario

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 3 is away from before the snapshot, and host 1, which knows better, is dead.
func TestOneOldDiskLosesNoWriteThoughItsAnchorIsPutBackWithIt(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		anchors := afloattest.RuntimeDir(t)
		anchored := with(oldBuild, func(c *afloat.Config) { c.AnchorDir = anchors })
		c := startGroup(t, 3, 3, oldBuild)
		c.Restart(2, anchored)
		c.WaitHealthy(1, c.IDs()...)
		c.Stop(3)
		c.Stop(2)
		old, restoreAnchor := t.TempDir(), snapshotOf(t, anchors)
		check(t, os.CopyFS(old, os.DirFS(c.Dir(2))))
		check(t, c.Start(2, anchored))
		c.WaitHealthy(1, 1, 2)
		write(t, c.Leader(1), 3)
		c.Kill(1)
		c.Kill(2)
		restoreDisk(t, c, 2, old)
		restoreAnchor()
		check(t, errors.Join(c.Start(2, anchored), c.Start(3, oldBuild)))
		wantCountOrNoAnswer(t, c.Host(3).Group(1), 3)
	})
}

// Hosts 1 and 2 have taken writes on old disks, while host 3, which alone knows better, was away.
func TestLateNewsOfOldDisksDoesNotStopAGroupThatHasGoneOnUnderTrustDisk(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		trusting := with(oldBuild, func(c *afloat.Config) { c.TrustDisk = true })
		c := startGroup(t, 3, 3, trusting)
		c.WaitHealthy(1, c.IDs()...)
		old := copyDisks(t, c, trusting, 1, 2)
		check(t, transfer(c, 3))
		c.WaitHealthy(1, c.IDs()...)
		for _, id := range c.IDs() {
			c.Kill(id)
		}
		for id, dir := range old {
			restoreDisk(t, c, id, dir)
			check(t, c.Start(id, trusting))
		}
		c.WaitHealthy(1, 1, 2)
		write(t, c.Leader(1), 3)
		check(t, c.Start(3, trusting))
		waitFoundOld(t, c, 1)
		waitFoundOld(t, c, 2)
		_, err := c.Host(1).Group(1).NewSession().Propose(within(t, 5*time.Second), nil)
		check(t, err)
	})
}

// Its peers are down, so that the reboot is sure to come before it has caught up.
func TestANewDiskStaysAcceptedThoughItsMachineRebootsBeforeItHasCaughtUp(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		cluster := c.Host(1).ClusterID()
		for _, id := range c.IDs() {
			c.Kill(id)
		}
		c.Wipe(3)
		check(t, c.Start(3, oldBuild))
		check(t, c.Host(3).Join(cluster))
		c.Accept(3)
		c.Kill(3)
		c.Reboot(3)
		for _, id := range c.IDs() {
			check(t, c.Start(id, oldBuild))
		}
		c.WaitHealthy(1, c.IDs()...)
		st, err := c.Host(3).Status(t.Context())
		if check(t, err); !st.Accepted {
			t.Fatal("the store must be accepted again")
		}
	})
}
