package scenario

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The old build keeps its state in memory, and the new one on its own disk. Nothing is committed, so
// every host can be put back on the old build, also all at once, as when the new one will not serve anywhere.
func TestABuildThatMovesItsStateToDiskCanBeTakenBackBeforeTheCommit(t *testing.T) {
	t.Parallel()
	t.Run("from this build", func(t *testing.T) {
		t.Parallel()
		testenv.Run(t, func(t *testing.T) { moveToDiskAndBack(t, true) })
	})
	t.Run("from ea7e7c7, which does not say what it keeps in memory", func(t *testing.T) {
		t.Parallel()
		testenv.Run(t, func(t *testing.T) { moveToDiskAndBack(t, false) })
	})
}

func kindWithADiskForEachGroup(disks []ownDisk) afloat.Kind {
	kind := disks[0].kind()
	kind.Open = func(g afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) { return disks[g].kind().Open(g) }
	kind.SetAside = func(g afloat.GroupID) error { return disks[g].kind().SetAside(g) }
	kind.Sync = func(sm afloat.StateMachine, at afloat.Point) (afloat.Stamp, error) {
		return sm.(*lazyTally).disk.kind().Sync(sm, at)
	}
	kind.Close = func(sm afloat.StateMachine, removed bool) { sm.(*lazyTally).disk.kind().Close(sm, removed) }
	return kind
}

func moveToDiskAndBack(t *testing.T, leavesWord bool) {
	var disks [4][3]ownDisk
	inMemory := afloattest.Build{Release: afloat.V1(flat.Driver()), Kinds: []afloat.Kind{{
		Name: "tally", New: func(afloat.GroupID) afloat.StateMachine { return new(tally) },
	}}}
	onDisk := afloattest.Build{Release: afloat.V2(flat.Driver()), Configure: func(c *afloat.Config) {
		c.Kinds = []afloat.Kind{kindWithADiskForEachGroup(disks[c.ID][:])}
	}}
	c := startGroup(t, 3, 3, inMemory)
	write(t, c.Leader(1), 3)
	for _, id := range c.IDs() {
		if !leavesWord {
			check(t, os.Remove(filepath.Join(c.Dir(id), "IN-MEMORY")))
		}
		c.Restart(id, onDisk)
		c.WaitHealthy(1, id)
	}
	write(t, c.Leader(1), 2)
	c.Create(2, "tally") // a group that the old build has never seen
	write(t, c.Leader(2), 4)
	restartAll := func(build afloattest.Build) {
		for _, id := range c.IDs() {
			for group, count := range map[afloat.GroupID]uint64{1: 5, 2: 4} {
				wantCount(t, c.Host(id).Group(group), count)
				check(t, c.Host(id).Group(group).Snapshot(t.Context()))
			}
		}
		for _, id := range c.IDs() {
			c.Kill(id)
		}
		for _, id := range c.IDs() {
			check(t, c.Start(id, build))
		}
	}
	restartAll(onDisk)
	restartAll(inMemory)
	restartAll(onDisk)

	check(t, upgrade(c, afloat.Level{Protocol: 2}))
	for _, id := range c.IDs() {
		c.Eventually("the commit has let the copy go", func() bool { return statusOf(t, c.Host(id).Group(1)).ThinSnapshot })
	}
}

// The old build has run on none of the stores: every disk is replaced, one at a time, before the commit.
func TestAGroupWhoseStoresAreAllNewSinceItMovedToDiskCanBeTakenBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var disks [4]ownDisk
		inMemory := afloattest.Build{Release: afloat.V1(flat.Driver()), Kinds: kindOf(1, tally{})}
		onDisk := afloattest.Build{Release: afloat.V2(flat.Driver()), Configure: func(c *afloat.Config) {
			c.Kinds = []afloat.Kind{disks[c.ID].kind()}
		}}
		c := startGroup(t, 3, 3, inMemory)
		write(t, c.Leader(1), 3)
		for _, id := range c.IDs() {
			c.Stop(id)
			c.Wipe(id)
			check(t, c.Start(id, onDisk))
			c.WaitHealthy(1, id)
			c.Accept(id)
		}
		time.Sleep(5 * time.Second) // a snapshot that a peer has needed stays full for a while
		write(t, c.Leader(1), 2)
		for _, id := range c.IDs() {
			wantCount(t, c.Host(id).Group(1), 5)
			check(t, c.Host(id).Group(1).Snapshot(t.Context()))
		}
		for _, id := range c.IDs() {
			c.Kill(id)
		}
		for _, id := range c.IDs() {
			check(t, c.Start(id, inMemory))
		}
		for ctx := within(t, 10*time.Second); ; time.Sleep(50 * time.Millisecond) {
			if _, err := c.Host(1).Group(1).Read(ctx, nil); err == nil {
				break
			} else if ctx.Err() != nil {
				t.Fatalf("the old build does not serve: %s", statusOf(t, c.Host(1).Group(1)).Stopped)
			}
		}
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

// The backup is taken before the commit, and the old build has run on none of the stores that it is restored to.
func TestAGroupThatIsRestoredSinceItMovedToDiskCanBeTakenBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		onDisk := func() afloattest.Build {
			var disks [4]ownDisk
			return afloattest.Build{Release: afloat.V2(flat.Driver()), Configure: func(c *afloat.Config) { c.Kinds = []afloat.Kind{disks[c.ID].kind()} }}
		}
		inMemory := afloattest.Build{Release: afloat.V1(flat.Driver()), Kinds: kindOf(1, tally{})}
		source := startGroup(t, 1, 1, inMemory)
		write(t, source.Leader(1), 3)
		source.Restart(1, onDisk())
		var backup bytes.Buffer
		saved, err := source.Leader(1).Backup(t.Context(), &backup, 0)
		check(t, err)

		c := startCluster(t, 1, onDisk())
		g, err := c.Host(1).RestoreGroup(t.Context(), saved, &backup)
		check(t, err)
		time.Sleep(5 * time.Second) // A snapshot that was restored stays full for a while.
		write(t, g, 2)
		check(t, g.Snapshot(t.Context()))
		c.Restart(1, inMemory)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}
