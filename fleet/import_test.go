package fleet

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// importIntoItsCluster imports a backup into the cluster that it is of.
func importIntoItsCluster(c afloat.Config, backup *bytes.Buffer) error {
	cluster, err := afloat.BackupCluster(bytes.NewReader(backup.Bytes()))
	if err != nil {
		return err
	}
	return afloat.ImportStoreInto(cluster, c, "", backup)
}

// restoreInto replaces the stores of some stopped hosts by their backups, and starts them.
func (f *testFleet) restoreInto(cluster afloat.ClusterID, backups map[afloat.HostID][]byte, hosts ...afloat.HostID) {
	f.t.Helper()
	for _, id := range hosts {
		f.discard(id)
		c := f.config(id, "v1")
		c.Cluster, c.Kinds = f.file.Name, append(c.Kinds, DirectoryKind())
		f.must(errors.Join(afloat.ImportStoreInto(cluster, c, "", bytes.NewReader(backups[id])), f.start(id, "v1")))
	}
	f.Client = f.newClient(ClientOptions{})
}

func (f *testFleet) backUp(hosts ...afloat.HostID) map[afloat.HostID][]byte {
	f.t.Helper()
	backups := map[afloat.HostID][]byte{}
	for _, id := range hosts {
		var backup bytes.Buffer
		f.must(f.Backup(f.ctx, id, &backup))
		backups[id] = backup.Bytes()
	}
	return backups
}

// The directory in the backups names the cluster that they are of, in its log or in its snapshot. The same backups are restored twice.
func TestAFleetThatIsRestoredAsANewClusterGoesByTheNewIDEverywhere(t *testing.T) {
	for name, snapshot := range map[string]bool{"the id is in the log": false, "the id is in a snapshot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 4, 1, 3, "v1")
				f.write()()
				before, err := f.count(1)
				f.must(err)
				dir, err := f.Directory(f.ctx)
				f.must(err)
				for _, id := range dir.Own.Hosts {
					if snapshot {
						f.must(f.agent(id).Host().Group(DirectoryGroup).Snapshot(f.ctx))
					}
				}
				backups := f.backUp(1, 2, 3, 4)
				for range 2 {
					fork := dir.ClusterID.Fork()
					f.stop(1, 2, 3, 4)
					f.restoreInto(fork, backups, 1, 2, 3, 4)
					f.accept(1, 2, 3, 4)
					for _, group := range []afloat.GroupID{DirectoryGroup, 1} {
						f.must(f.Recover(f.ctx, f.planRecovery(group)))
					}
					if st := f.awaitHealth(); st.ClusterID != fork {
						t.Fatalf("the fleet was restored as %s, and shows %s", fork, st.ClusterID)
					}
					f.expectRoutedBy(fork, 1, 1, 2, 3, 4)
					f.expectCount(before)
					_, err = f.onGroup(1, func(g *afloat.Group) ([]byte, error) { return g.Propose(f.ctx, []byte("+")) })
					f.must(err)
				}
			})
		})
	}
}

// The rehearsal runs at the address of host 3. It has recovered both groups, and has retired hosts 1 and 2.
func TestLiveHostsServeBesideARehearsalThatHasRetiredThem(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		live := f.awaitHealth().ClusterID
		f.rehearseInPlaceOf3(live.Fork())
		rehearsal := f.Client
		f.must(errors.Join(f.start(1, "v1"), f.start(2, "v1")))
		for _, id := range []afloat.HostID{1, 2} {
			_, err := f.agent(id).Host().Group(1).Propose(f.ctx, []byte("+"))
			f.must(err)
		}
		f.expectRoutedBy(live, 1, 1, 2)
		refusal := rehearsal.call(f.ctx, f.file.Hosts[0], time.Second, "/v1/drain", order{}, nil)
		if st, err := f.agent(1).Host().Status(f.ctx); refusal == nil || err != nil || st.Replicas.Draining {
			t.Fatalf("the rehearsal's order to drain a live host gave %v, and left it draining: %v (%v)", refusal, st.Replicas.Draining, err)
		}
	})
}

// Host 3 is retired after the backups. Host 4 of the former cluster still runs when the others are restored as a new one.
func TestARestoredHostTakesNoRetirementFromItsFormerCluster(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 4, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
		f.file.Hosts[3].Zone = "c"
		fork := f.up("v1").awaitHealth().ClusterID.Fork()
		f.countTo(1)
		backups := f.backUp(1, 2, 3)
		f.must(f.ReplaceHost(f.ctx, 3, Host{ID: 4}, nil))
		f.awaitStatus("host 4 knows of the retirement", func(Status) bool { return f.agent(4).Directory().isRetired(3) })
		f.stop(1, 2, 3)
		f.restoreInto(fork, backups, 1, 3, 2)
		f.stop(4)
		f.accept(1, 2, 3)
		for _, group := range []afloat.GroupID{DirectoryGroup, 1} {
			f.must(f.Recover(f.ctx, f.planRecovery(group)))
		}
		f.expectRoutedBy(fork, 1, 1, 2, 3)
		f.expectCount(1)
	})
}

// The same backups are restored twice. Only the spare, host 2, remembers the first restore's recoveries, and it is down during the second.
func TestASpareThatRemembersAnEarlierRestoreStopsNoGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 2, 1, 1)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1}}, []afloat.HostID{1}
		cluster := f.up("v1").awaitHealth().ClusterID
		backups := f.backUp(1)
		restore := func(later time.Duration) {
			f.stop(1)
			f.restoreInto(cluster, backups, 1)
			f.clock = func() time.Time { return time.Now().Add(later) }
			f.accept(1)
			for _, group := range []afloat.GroupID{DirectoryGroup, 1} {
				f.must(f.Recover(f.ctx, f.planRecovery(group)))
			}
		}
		remember := func(recoveries int, id afloat.HostID) {
			f.awaitStatus("the record has spread", func(Status) bool { return len(f.agent(id).Directory().Recoveries[1]) >= recoveries })
		}
		restore(0)
		remember(1, 2)
		f.stop(2)
		restore(time.Hour)
		f.countTo(1)
		f.must(f.start(2, "v1"))
		remember(2, 1)
		f.expectCount(1)
	})
}

func TestAStoreThatIsImportedFromABackupKnowsThatItsReplicasDiffered(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.skewed = 2
		_, err := f.up("v1").Checksum(f.ctx, 1)
		f.must(err)
		var backup, export bytes.Buffer
		f.mustFail(f.Backup(f.ctx, 2, &backup), afloat.ErrPartialBackup)
		f.stop(2)
		c := f.config(2, "v1")
		c.Cluster, c.Kinds = f.file.Name, append(c.Kinds, DirectoryKind())
		f.must(afloat.ExportStore(c, &export))
		for _, saved := range []*bytes.Buffer{&backup, &export} {
			f.discard(2)
			f.must(afloat.ImportStore(c, "", saved))
			f.mustFail(CheckExport(c), afloat.ErrPartialBackup, "differ in group 1")
		}
	})
}
