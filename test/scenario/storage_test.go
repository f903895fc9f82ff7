package scenario

import (
	"bytes"
	"os"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

var pebbleBuild = afloattest.Build{
	Release: afloat.V2(flat.Driver(), pebble.Driver(pebble.WithMemory(1<<20))), Kinds: newBuild.Kinds,
}

func migrate(t *testing.T, c *afloattest.Cluster, id afloat.HostID, to string) {
	t.Helper()
	storage := c.Host(id).Storage()
	check(t, storage.Migrate(to, ""))
	check(t, storage.Wait(c.Context(), nil))
	if status := storage.Status(); status.Authority != to || status.Stage != afloat.StorageFollowing {
		t.Fatalf("host %d: %+v", id, status)
	}
}

func TestAVerificationWhoseMirrorWasDeletedForWantOfSpaceDoesNotPass(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("a shortage must last 20 s; set AFLOAT_LONG=1")
	}
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		sim, build := disk.NewSim(1), pebbleBuild
		build.Configure = func(c *afloat.Config) { c.FS = sim }
		c := startCluster(t, 1, build)
		migrate(t, c, 1, "pebble")
		storage := c.Host(1).Storage()
		check(t, storage.Verify())
		c.Eventually("the mirror is deleted", func() bool {
			sim.SetCapacity(sim.Used())
			return storage.Status().Evicted != ""
		})
		wantErr(t, storage.Wait(c.Context(), nil), afloat.ErrNoSpace)
	})
}

func TestEveryHostSwitchesUnderLoadAndGoesBackToTheOldRelease(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, pebbleBuild)
		w := startWriters(t, c, c.IDs()...)
		for _, id := range c.IDs() {
			w.advance(c)
			check(t, c.Host(id).Group(1).Snapshot(t.Context()))
			migrate(t, c, id, "pebble")
		}
		storage := c.Host(1).Storage()
		before := storage.Status().VerifyPasses
		check(t, storage.Verify())
		if check(t, storage.Wait(c.Context(), nil)); storage.Status().VerifyPasses == before {
			t.Fatal("Wait returned before the verification")
		}

		migrate(t, c, 1, "flat")
		c.Restart(1, oldBuild)

		c.Kill(2)
		wantErr(t, c.Start(2, oldBuild), afloat.ErrUnknownBackend)
		tool := afloat.Config{Dir: c.Dir(2), Release: pebbleBuild.Release}
		check(t, afloat.RollbackStore(tool, "flat"))
		if v, err := afloat.VerifyStore(tool); err != nil || v.Authority != "flat" || v.Mirror != "pebble" {
			t.Fatalf("%+v, %v", v, err)
		}
		check(t, c.Start(2, oldBuild))
		c.WaitHealthy(1, c.IDs()...)
		w.advance(c)
		wantCount(t, c.Host(2).Group(1), w.stop())
	})
}

func TestAMigrationCopiesNoLogThatCanBeDropped(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, pebbleBuild)
		const writes = 40
		for range writes {
			_, err := c.Host(1).Group(1).Propose(t.Context(), make([]byte, 100<<10))
			check(t, err)
		}
		for _, id := range c.IDs() {
			wantCount(t, c.Host(id).Group(1), writes)
			migrate(t, c, id, "pebble")
			if s := c.Host(id).Storage().Status(); s.CopiedBytes > 100<<10 || s.LinkedBytes == 0 {
				t.Fatalf("host %d: %+v", id, s)
			}
		}
		c.Restart(1, pebbleBuild)
		wantCount(t, c.Host(1).Group(1), writes)
	})
}

func TestAHostRestoredFromABackupCatchesUpOnAnotherBackend(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, pebbleBuild)
		w := startWriters(t, c, c.IDs()...)
		w.advance(c)
		var backup bytes.Buffer
		check(t, c.Host(3).Storage().BackupWith(&backup, []afloat.GroupID{1}))
		w.advance(c)
		c.Kill(3)
		report, err := afloat.InspectStore(afloat.Config{Dir: c.Dir(3), Release: pebbleBuild.Release})
		check(t, err)
		c.Wipe(3)

		tool := afloat.Config{ID: report.Host, Cluster: report.Cluster, Dir: c.Dir(3), Release: pebbleBuild.Release}
		check(t, importIntoItsCluster(tool, "pebble", &backup))
		check(t, c.Start(3, pebbleBuild))
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(3).Group(1), w.stop())
		if got := c.Host(3).Storage().Status().Authority; got != "pebble" {
			t.Fatalf("the authority is %s", got)
		}
	})
}
