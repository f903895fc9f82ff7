package scenario

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// onDisk gives one host of a build a simulated disk.
func onDisk(b afloattest.Build, host afloat.HostID, sim *disk.Sim) afloattest.Build {
	return with(b, func(c *afloat.Config) {
		if c.ID == host {
			c.FS = sim
		}
	})
}

func TestALeaderWhoseDiskHangsHoldsUpNoWriteAndHandsOver(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		sim := disk.NewSim(1)
		c := startGroup(t, 3, 3, onDisk(oldBuild, 1, sim))
		check(t, transfer(c, 1))
		var hung testenv.RWMutex
		hung.Lock()
		defer hung.Unlock()
		sim.SetFault(func(disk.Op) error {
			hung.RLock()
			defer hung.RUnlock()
			return nil
		})
		w := startWriters(t, c, 2, 3)
		w.advance(c)
		c.Eventually("another host leads, and the hung one follows it", func() bool { return c.Host(1).Group(1).Leader() > 1 })
		w.advance(c)
		wantCount(t, c.Leader(1), w.stop())
	})
}

func TestTheOtherReleaseTakesOverFromACrashInASnapshotInstall(t *testing.T) {
	for name, builds := range map[string][2]afloattest.Build{"forward": {oldBuild, newBuild}, "back": {newBuild, oldBuild}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				sim := disk.NewSim(1)
				before, after := onDisk(builds[0], 3, sim), onDisk(builds[1], 3, sim)
				c := startGroup(t, 3, 3, before)
				c.Stop(3)
				write(t, c.Leader(1), 5)
				check(t, c.Leader(1).Snapshot(t.Context()))

				var written atomic.Int64
				crashed := func() bool { return written.Load() > backend.ChunkBytes+1024 }
				sim.SetFault(func(op disk.Op) error {
					if op.Kind == disk.OpWrite && strings.Contains(op.Path, "blobs") {
						written.Add(int64(op.Bytes))
					}
					if crashed() {
						return disk.ErrCrashed
					}
					return nil
				})
				check(t, c.Start(3, before))
				c.Eventually("the first chunk is stored, and the second is not", crashed)
				c.Kill(3)
				sim.SetFault(nil)
				sim.PowerLoss()

				check(t, c.Start(3, after))
				c.WaitHealthy(1, 3)
				wantCount(t, c.Host(3).Group(1), 5)
			})
		})
	}
}

func TestAStoreThatTheNewReleaseMadeAndFilledOpensUnderTheOld(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, newBuild)
		c.Kill(3)
		c.Wipe(3)
		write(t, c.Leader(1), 2)
		check(t, c.Leader(1).Snapshot(t.Context()))
		check(t, c.Start(3, newBuild))
		write(t, c.Leader(1), 3)
		c.WaitHealthy(1, 3)
		wantCount(t, c.Host(3).Group(1), 5)

		c.Stop(3)
		c.Isolate(3) // so that it has nothing but its own disk to go by
		check(t, c.Start(3, oldBuild))
		if st := statusOf(t, c.Host(3).Group(1)); st.Standing != "proven" || st.Snapshot == 0 || st.Last <= st.Snapshot {
			t.Fatalf("the old release finds %+v", st)
		}
		c.Heal()
		c.WaitHealthy(1, 3)
		wantCount(t, c.Host(3).Group(1), 5)
	})
}

func TestAWipedFounderHearsOfItsRemovalFromStateMachinesWithAPast(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		b := new(filings).build()
		c := startGroup(t, 3, 3, b)
		c.Stop(3)
		c.Wipe(3)
		check(t, change(c, afloat.Change{Remove: ids(3)}))
		write(t, c.Leader(1), 1)
		for _, id := range ids(1, 2) {
			wantCount(t, c.Host(id).Group(1), 1)
			c.Kill(id)
			check(t, c.Start(id, b))
			wantCount(t, c.Host(id).Group(1), 1)
		}
		check(t, c.Start(3, b))
		check(t, c.Host(3).Join(c.Host(1).ClusterID()))
		_, err := c.Host(3).Create(c.Context(), 1, "tally", 3, 1, 2)
		wantErr(t, err, afloat.ErrExists)
		c.Eventually("its replica is gone", func() bool { groups, _ := c.Host(3).Groups(t.Context()); return len(groups) == 0 })
	})
}
