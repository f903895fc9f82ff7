package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// restoreFromBefore takes backups of some hosts, moves a group, and restores those hosts into the live cluster.
func (f *testFleet) restoreFromBefore(move Placement, hosts ...afloat.HostID) {
	f.t.Helper()
	backups := f.backUp(hosts...)
	f.must(f.move(move.Group, move.Hosts...))
	st := f.awaitStatus("every host knows of the move", func(st Status) bool {
		for _, h := range st.Hosts {
			if f.agent(h.ID).newest().Version != st.Directory.Version || h.Replicas.Total != len(st.Directory.HeldBy(h.ID)) {
				return false
			}
		}
		return true
	})
	f.stop(hosts...)
	f.restoreInto(st.Directory.ClusterID, backups, hosts...)
	f.accept(hosts...)
}

func TestTheDirectoryIsRecoveredFromAHostThatItsNewestCopyDoesNotPlaceItOn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startApart(t)
		f.restoreFromBefore(Placement{Group: DirectoryGroup, Hosts: []afloat.HostID{2, 3, 7}}, 1, 2, 3, 7)
		for _, id := range []afloat.HostID{2, 3} { // so only host 1 has a replica
			f.stop(id)
		}
		plan := f.planRecovery(DirectoryGroup, 2, 3)
		f.must(f.Recover(f.ctx, plan))
		if dir, err := f.newClient(ClientOptions{}).Directory(f.ctx); err != nil || plan.Survivor != 1 || commaList(dir.Own.Hosts) != "1,7" {
			t.Fatalf("the directory is %+v (%v), after this plan: %v", dir, err, plan)
		}
	})
}

func TestAHostThatAGroupHasLeftDoesNotRefuseItsRestore(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startApart(t)
		f.countTo(2, 5, 6)
		f.restoreFromBefore(Placement{Group: 1, Hosts: []afloat.HostID{5, 6, 7}}, 5, 6, 7)
		f.must(f.Recover(f.ctx, f.planRecovery(1)))
		f.expectCount(2)
	})
}
