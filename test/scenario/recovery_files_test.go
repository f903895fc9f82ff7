package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 2's store goes back to an old copy, which is behind host 3's. Its state machine's files have every write.
func TestARecoveryKeepsFilesThatAreAheadOfEveryLog(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var files filings
		root := t.TempDir()
		store, old := filepath.Join(root, "store"), filepath.Join(root, "old")
		build := with(oldBuild, func(c *afloat.Config) {
			if c.Kinds = []afloat.Kind{files[c.ID].kind()}; c.ID == 2 {
				c.FS, c.Dir = nil, store
			}
		})
		c := startCluster(t, 5, build)
		c.Create(1, "tally")
		check(t, transfer(c, 1))
		write(t, c.Leader(1), 1)
		wantCount(t, c.Host(2).Group(1), 1)
		c.Stop(2)
		check(t, os.CopyFS(old, os.DirFS(store)))
		check(t, c.Start(2, build))
		write(t, c.Leader(1), 1)
		wantCount(t, c.Host(3).Group(1), 2)
		c.Stop(3)
		write(t, c.Leader(1), 3)
		wantCount(t, c.Host(2).Group(1), 5)
		for _, id := range ids(2, 4, 5, 1) {
			c.Kill(id)
		}
		c.Reboot(2)
		check(t, os.RemoveAll(store))
		check(t, os.Rename(old, store))
		for _, id := range ids(2, 3) {
			check(t, c.Start(id, build))
		}
		wantErr(t, c.Host(3).Group(1).Recover(c.Context()), afloat.ErrInvalid)
		// Host 3 is a keeper, and may have heard the newer disk before it stopped.
		if err := c.Host(2).AcceptOld(c.Context()); !errors.Is(err, afloat.ErrUnconfirmed) {
			check(t, err)
		}
		check(t, c.Host(2).Group(1).Recover(c.Context()))
		wantCount(t, c.Host(2).Group(1), 5)
	})
}

// Host 4 has the longest log, and has lost its files. No leader is left to tell it, or host 5, what is committed.
func TestASurvivorThatHasLostItsFilesIsRefilledWithoutALeader(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var disks [6]ownDisk
		build := with(newBuild, func(c *afloat.Config) { c.Kinds = []afloat.Kind{disks[c.ID].kind()} })
		c := startGroup(t, 5, 5, build)
		check(t, transfer(c, 1))
		for i, id := range ids(4, 5) {
			write(t, c.Leader(1), 2)
			wantCount(t, c.Host(id).Group(1), uint64(2*i+2))
			check(t, c.Host(id).Group(1).Snapshot(c.Context()))
		}
		c.Kill(5)
		write(t, c.Leader(1), 1)
		c.WaitHealthy(1, 1, 2, 3, 4)
		wantCount(t, c.Host(4).Group(1), 5)
		for _, id := range ids(4, 3, 2, 1) {
			c.Kill(id)
		}
		disks[4].save(0, afloat.Stamp{})
		for _, id := range ids(4, 5) {
			check(t, c.Start(id, build))
		}
		g := c.Host(4).Group(1)
		c.Eventually("host 4 is refilled", func() bool { return disks[4].restores.Load() > 0 && statusOf(t, g).Stopped == "" })
		check(t, g.Recover(c.Context()))
		wantCount(t, g, 5)
	})
}
