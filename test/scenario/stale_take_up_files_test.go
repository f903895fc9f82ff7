package scenario

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The state machines' files hold the only copies of the state, since the snapshots are thin.
func TestAStaleTakeUpIsUndoneForAStateMachineOnDisk(t *testing.T) {
	for _, runs := range []bool{false, true} {
		t.Run(map[bool]string{false: "at once", true: "after the old release has run"}[runs], func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c := startOwnDisks(t)
				for _, id := range c.IDs() {
					storage := c.Host(id).Storage()
					check(t, storage.BackupWith(io.Discard, []afloat.GroupID{1})) // so the mirror's snapshot is a full one, as a new group's is too
					migrate(t, c.Cluster, id, "pebble")
					check(t, storage.Pause())
				}
				write(t, c.Leader(1), 10)
				for _, id := range c.IDs() {
					wantCount(t, c.Host(id).Group(1), 13)
					c.Eventually("the snapshot is thin again", func() bool { return statusOf(t, c.Host(id).Group(1)).ThinSnapshot })
				}
				configs := map[afloat.HostID]afloat.Config{}
				old := afloattest.Build{Release: afloat.V1(flat.Driver()), Configure: c.build.Configure}
				for _, id := range c.IDs() {
					c.Kill(id)
					configs[id] = afloat.Config{Dir: c.Dir(id), Release: c.build.Release}
					check(t, afloat.RollbackStore(afloat.Config{Dir: c.Dir(id), Release: old.Release}, "flat", afloat.AllowStale))
				}
				if runs {
					for _, id := range c.IDs() {
						check(t, c.Start(id, old))
					}
					for _, id := range c.IDs() {
						c.Eventually("the state machine is open", func() bool { return statusOf(t, c.Host(id).Group(1)).Applied > 0 })
						t.Logf("host %d has a thin snapshot: %v", id, statusOf(t, c.Host(id).Group(1)).ThinSnapshot)
					}
				}
				for _, id := range c.IDs() {
					c.Kill(id)
					check(t, afloat.RollbackStore(configs[id], "pebble"))
				}
				for _, id := range c.IDs() {
					check(t, c.Start(id, c.build))
				}
				for _, id := range c.IDs() {
					t.Logf("host %d has set aside files with the counts %v", id, c.disks[id].aside)
				}
				c.WaitHealthy(1, c.IDs()...)
				wantCount(t, c.Host(1).Group(1), 13)
			})
		})
	}
}

// A caller with a deadline calls again, as the documentation allows, while the first snapshot is being written.
func TestAFoundingWithASlowSnapshotEndsThoughItsCallerRetries(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild)
		group := afloat.NewGroup{ID: 1, Kind: "tally", Founders: c.IDs(), Snapshot: func(w io.Writer) error {
			time.Sleep(500 * time.Millisecond)
			return new(tally).Snapshot(afloat.Point{})(w)
		}}
		for range 30 {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			_, err := c.Host(1).CreateGroup(ctx, group)
			if cancel(); err == nil || c.Host(1).Group(1).Leader() != 0 {
				return
			}
		}
		t.Fatal("each call has thrown away the snapshot of the one before")
	})
}
