package scenario

import (
	"encoding/binary"
	"os"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The group grows to five voters while host 3 is down. Two of those are put back to disks from before,
// host 3 returns, and the three reach nobody else.
func TestOldDisksFromBeforeAGroupGrewLoseNoSavedWrite(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 3, oldBuild)
		snapshots := map[afloat.HostID]string{}
		for _, id := range ids(1, 2) {
			snapshots[id] = copyDisk(t, c, id, oldBuild)
			c.WaitHealthy(1, 1, 2, 3)
		}
		check(t, change(c, afloat.Change{Add: ids(4, 5)}))
		check(t, transfer(c, 1))
		c.WaitHealthy(1, c.IDs()...)
		c.Stop(3)
		for _, id := range ids(4, 5) {
			check(t, change(c, afloat.Change{Add: ids(id), Promote: ids(id)}))
		}
		write(t, c.Leader(1), 5)
		c.Isolate(1, 2, 3)
		for _, id := range ids(1, 2) {
			c.Kill(id)
			c.Wipe(id)
			c.Reboot(id)
			check(t, os.CopyFS(c.Dir(id), os.DirFS(snapshots[id])))
		}
		for _, id := range ids(1, 2, 3) {
			check(t, c.Start(id, oldBuild))
		}
		if got, err := c.Host(1).Group(1).Read(within(t, 5*time.Second), nil); err == nil {
			t.Errorf("a linearizable read gave %d after 5 acknowledged writes", binary.BigEndian.Uint64(got))
		}
		c.Heal()
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

func TestAGroupHealsAfterABlackoutThoughItsLearnersAreEmpty(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 3, oldBuild)
		check(t, change(c, afloat.Change{Add: ids(4, 5)}))
		write(t, c.Leader(1), 5)
		for _, id := range c.IDs() {
			c.Kill(id)
			c.Reboot(id)
		}
		c.Wipe(4)
		c.Wipe(5)
		for _, id := range c.IDs() {
			check(t, c.Start(id, oldBuild))
		}
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}
