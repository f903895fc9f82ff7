package e2e

import (
	"os"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

// Host 3 gets a new store, and the old release has no level that would raise its floor.
func TestEveryStoreOfANewFleetTakesOneSyncAndTheBaselineRefusesIt(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline()
	r := newShell(t).up(local.Options{Hosts: 3, Groups: 2})
	r.renewStore(3, local.Old)
	r.expectFleet("v1", "flat", "", 1)
	r.expectFormat(2)
	r.says("3 in format 2", "status")
	r.check(r.Stop(r.Context(), 3))
	for _, release := range earlier {
		r.refuses("needs a newer release", release.Path, "host", "--cluster", r.File(), "--id", 3, "--data", r.Hosts()[2].Data)
	}
}

func TestANewStoreInAFleetOfTheBaselineKeepsItsWayBackUntilItIsUpgraded(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline()
	r := newShell(t).up(local.Options{Releases: []supervise.Release{earlier[0], releases[1]}, Hosts: 3, Groups: 2})
	r.operate("rollout forward")
	r.renewStore(3, local.New)
	r.expectFormat(1)
	r.operate("rollout back")
	r.expectProgram(earlier[0].Path)
	r.refuses("roll it to this version first", newProgram, r.operatorArgs("storage upgrade", "--host", 1, "--yes")...)

	r.operate("rollout forward")
	r.refuses("for good", newProgram, r.operatorArgs("storage upgrade", "--host", 1)...)
	r.says("has format 2", "storage upgrade", "--host", 1, "--yes")
	r.says("the store has format 2 on host 1", "status")
}

// renewStore starts a host again on an empty folder, and waits until it has caught up.
func (r rig) renewStore(host afloat.HostID, release string) {
	r.Helper()
	r.check(r.Stop(r.Context(), host))
	r.check(os.RemoveAll(r.Hosts()[host-1].Data))
	r.check(r.Start(r.Context(), host, release))
	r.operate("host accept", "--host", host, "--yes")
	r.eventually("the fleet is healthy", func() bool { return r.status().Healthy })
}
