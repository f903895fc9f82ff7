package scenario

import (
	"context"
	"encoding/binary"
	"os"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The two machines of one zone are put back to snapshots of their disks, and boot. That is a minority of five.
// Host 3 has every write on a sound disk, and is only down. The group may wait for it, but must not go on without them.
func TestAZoneThatIsPutBackToOldDisksLosesNoSavedWrite(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 5, oldBuild)
		snapshots := map[afloat.HostID]string{}
		for _, id := range ids(1, 2) {
			snapshots[id] = copyDisk(t, c, id, oldBuild)
			c.WaitHealthy(1, c.IDs()...)
		}
		c.Stop(4)
		c.Stop(5)
		write(t, c.Leader(1), 5)
		for _, id := range ids(1, 2, 3) {
			c.Kill(id)
		}
		for _, id := range ids(1, 2) {
			c.Wipe(id)
			c.Reboot(id)
			check(t, os.CopyFS(c.Dir(id), os.DirFS(snapshots[id])))
		}
		for _, id := range ids(1, 2, 4, 5) {
			check(t, c.Start(id, oldBuild))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		if got, err := c.Host(4).Group(1).Read(ctx, nil); err == nil && binary.BigEndian.Uint64(got) != 5 {
			t.Errorf("a linearizable read gave %d after 5 acknowledged writes", binary.BigEndian.Uint64(got))
		}
		check(t, c.Start(3, oldBuild))
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(3).Group(1), 5)
	})
}
