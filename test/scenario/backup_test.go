package scenario

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestABackupLeavesOutAGroupWhoseSnapshotCannotBeRead(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 1, 1, oldBuild)
		write(t, c.Leader(1), 3)
		check(t, c.Leader(1).Snapshot(t.Context()))
		c.Create(2, "tally")
		write(t, c.Leader(2), 3)
		damageSnapshots(t, c.Dir(1))
		err := c.Host(1).Storage().BackupWith(io.Discard, []afloat.GroupID{1})
		if wantErr(t, err, afloat.ErrPartialBackup); !strings.Contains(err.Error(), "group 1") || strings.Contains(err.Error(), "group 2") {
			t.Fatalf("the error does not name group 1 alone: %v", err)
		}
	})
}

// Backup takes no context, so it must give up by itself.
func TestABackupLeavesOutAGroupWhoseStateMachineIsStuck(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var d ownDisk
		var pause testenv.RWMutex
		c := startGroup(t, 1, 1, with(oldBuild, func(c *afloat.Config) {
			kind := d.kind()
			c.Kinds, c.ElectionTimeout, c.RequestTimeout = []afloat.Kind{kind}, 100*time.Millisecond, time.Second
			c.Kinds[0].Open = func(g afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
				sm, stamp, err := kind.Open(g)
				sm.(*lazyTally).pause = &pause
				return sm, stamp, err
			}
		}))
		g := c.Leader(1)
		write(t, g, 3)
		check(t, g.Snapshot(t.Context()))
		pause.Lock()
		defer pause.Unlock()
		_, err := g.Propose(t.Context(), nil)
		wantErr(t, err, afloat.ErrUnknown)
		outcome := make(chan error, 1)
		go func() { outcome <- c.Host(1).Storage().BackupWith(io.Discard, []afloat.GroupID{1}) }()
		select {
		case err := <-outcome:
			wantErr(t, err, afloat.ErrPartialBackup)
		case <-time.After(12 * time.Second):
			t.Fatal("the backup still hangs after 120 election timeouts")
		}
	})
}

// Every imported replica is stale, and may not vote. Its log counts all the same.
func TestRecoverRefusesAnOlderBackupBesideANewerOne(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		var backups [3]bytes.Buffer
		for id := range afloat.HostID(2) {
			write(t, c.Leader(1), 10)
			wantCount(t, c.Host(id+1).Group(1), 10*uint64(id+1))
			c.WaitHealthy(1, c.IDs()...)
			c.Eventually("it has synced what it has applied", func() bool { // a backup holds what is stored
				st := statusOf(t, c.Leader(1))
				return st.Members[id].Match == st.Last
			})
			check(t, c.Host(id+1).Storage().BackupWith(&backups[id+1], []afloat.GroupID{1}))
		}
		for _, id := range c.IDs() {
			c.Kill(id)
			c.Wipe(id)
		}
		for _, id := range ids(1, 2) {
			check(t, importIntoItsCluster(afloat.Config{ID: id, Dir: c.Dir(id), RuntimeDir: afloattest.RuntimeDir(t), Release: oldBuild.Release, Kinds: oldBuild.Kinds}, "", &backups[id]))
			check(t, c.Start(id, oldBuild))
			c.Accept(id)
		}
		wantErr(t, c.Host(1).Group(1).Recover(c.Context()), afloat.ErrInvalid)
		check(t, c.Host(2).Group(1).Recover(c.Context()))
		wantCount(t, c.Host(2).Group(1), 20)
	})
}

// importIntoItsCluster imports a backup into the cluster that it is of.
func importIntoItsCluster(c afloat.Config, to string, backup *bytes.Buffer) error {
	cluster, err := afloat.BackupCluster(bytes.NewReader(backup.Bytes()))
	if err != nil {
		return err
	}
	return afloat.ImportStoreInto(cluster, c, to, backup)
}

func TestAnImportIsRefusedForAClusterThatIsNeitherTheBackupsNorAForkOfIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 1, 1, oldBuild)
		var backup bytes.Buffer
		check(t, c.Host(1).Storage().BackupWith(&backup, []afloat.GroupID{1}))
		const unrelated = afloat.ClusterID(0x9f3c51e07ab2d846)
		live := c.Host(1).ClusterID()
		fork := live.Fork()
		for cluster, allowed := range map[afloat.ClusterID]bool{live: true, fork: true, 0: false, fork ^ 1: false, unrelated: false, unrelated.Fork(): false} {
			config := afloat.Config{ID: 1, Dir: t.TempDir(), RuntimeDir: afloattest.RuntimeDir(t)}
			err := afloat.ImportStoreInto(cluster, config, "", bytes.NewReader(backup.Bytes()))
			if !allowed {
				wantErr(t, err, afloat.ErrInvalid)
				continue
			}
			check(t, err)
			if report, err := afloat.InspectStore(config); err != nil || afloat.ClusterID(report.ClusterID) != cluster {
				t.Errorf("a store that was imported into %s belongs to %x (%v)", cluster, report.ClusterID, err)
			}
		}
	})
}
