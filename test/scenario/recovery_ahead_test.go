package scenario

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// A replica applies what is committed before its own log has synced it. So after a power loss a state machine
// with its own disk can be ahead of the log, and a recovery then gives those indexes to other entries.
func TestReplicasAgreeAfterARecoveryFromAStateMachineThatIsAheadOfItsLog(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var files filings
		survivorsDisk := disk.NewSim(1)
		build := with(oldBuild, func(c *afloat.Config) {
			if c.ID == 5 {
				c.FS = survivorsDisk
			}
			c.Kinds = []afloat.Kind{files[c.ID].kind()}
		})
		c := startCluster(t, 5, build)
		c.Create(1, "tally")
		check(t, transfer(c, 1))
		write(t, c.Leader(1), 10)
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(5).Group(1), 10)
		time.Sleep(200 * time.Millisecond)

		// The power fails while host 5's last writes are on their way to its disk.
		var powerless atomic.Bool
		var slow testenv.RWMutex
		slow.Lock()
		survivorsDisk.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpWrite || op.Kind == disk.OpSync {
				slow.RLock()
				defer slow.RUnlock()
			}
			if powerless.Load() {
				return disk.ErrCrashed
			}
			return nil
		})
		write(t, c.Leader(1), 3)
		wantCount(t, c.Host(5).Group(1), 13)
		powerless.Store(true)
		slow.Unlock()
		for _, id := range c.IDs() {
			c.Kill(id)
			c.Reboot(id)
		}
		survivorsDisk.SetFault(nil)
		survivorsDisk.PowerLoss()

		// The other four machines are lost, and replaced.
		check(t, c.Start(5, build))
		check(t, c.Host(5).Group(1).Recover(c.Context()))
		for _, id := range ids(1, 2, 3, 4) {
			c.Wipe(id)
			files[id] = filed{}
			check(t, c.Start(id, build))
			c.Accept(id)
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			check(t, c.Host(5).Group(1).Change(ctx, afloat.Change{Add: ids(id), Promote: ids(id)}))
		}
		write(t, c.Leader(1), 1)
		c.WaitHealthy(1, c.IDs()...)
		if survivor, other := countAt(t, c.Host(5).Group(1)), countAt(t, c.Host(1).Group(1)); survivor != other || survivor != 14 {
			t.Fatalf("all five are healthy; a linearizable read gives %d on host 5, and then %d on host 1", survivor, other)
		}
	})
}
