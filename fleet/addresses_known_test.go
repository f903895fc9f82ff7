//go:build known_failures

package fleet

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// readdress gives some hosts other addresses in the cluster file.
func (f *testFleet) readdress(ids ...afloat.HostID) {
	for _, id := range ids {
		f.file.Hosts[id-1] = f.describe(id, f.file.Hosts[id-1].Zone)
	}
}

func TestAFleetIsRestoredAtOtherAddresses(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.countTo(1)
		cluster, backups := f.awaitHealth().ClusterID, f.backUp(1, 2, 3)
		f.stop(1, 2, 3)
		f.readdress(1, 2, 3)
		f.restoreInto(cluster.Fork(), backups, 1, 2, 3)
		f.accept(1, 2, 3)
		for _, group := range []afloat.GroupID{DirectoryGroup, 1} {
			f.must(f.Recover(f.ctx, f.planRecovery(group)))
		}
		f.expectCount(1)
		f.awaitHealth()
	})
}

func TestAHostReturnsAtAnotherAddress(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.awaitHealth()
		f.stop(1, 2, 3)
		f.readdress(3)
		f.must(errors.Join(f.start(1, "v1"), f.start(2, "v1"), f.start(3, "v1")))
		f.Client = f.newClient(ClientOptions{})
		if h, _ := f.awaitHealth().Directory.Host(3); h.Raft != f.file.Hosts[2].Raft {
			t.Fatalf("host 3 is at %s, and every cluster file says %s", h.Raft, f.file.Hosts[2].Raft)
		}
	})
}
