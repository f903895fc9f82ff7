package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

func TestHostsComeAndGoInAMixedFleet(t *testing.T) {
	r := newRig(t, local.Options{})
	load := r.startTraffic()
	r.check(r.Start(r.ctx, 2, local.New))

	r.check(r.Kill(r.ctx, 1))
	r.refuses("host 1", newProgram, r.operatorArgs("host safe-to-stop", "--host", 2)...)
	r.succeeds(newProgram, "local", "add", "--dir", r.Dir, "--zone", "a", "--release", "v2")
	r.operate("host replace", "--host", 1, "--with", 6)
	r.succeeds(newProgram, "local", "add", "--dir", r.Dir, "--zone", "c", "--release", "v1")
	r.operate("host add", "--host", 7)
	r.operate("host remove", "--host", 3)
	reopened, err := local.Open(r.Dir)
	r.check(err)
	r = r.adopt(reopened)

	// Whether it learns that it is retired before or after it comes up, it does not stay.
	_ = r.Start(r.ctx, 1, "")
	r.eventually("the retired hosts have stopped", func() bool { return !r.Running(1) && !r.Running(3) })
	r.eventually("the fleet is healthy", func() bool { return r.status().Healthy })

	r.operate("host accept", "--host=6,7")
	r.operate("group remove-replica", "--group", 1, "--host", 4)
	r.operate("group add-replica", "--group", 1, "--host", 4)
	r.operate("group transfer", "--group", 1, "--host", 4)
	r.operate("host drain", "--host", 5)
	r.eventually("host 5 can be spared", func() bool {
		return r.command(newProgram, r.operatorArgs("host safe-to-stop", "--host", 5)...).Run() == nil
	})

	// From here on there is no quorum without both new hosts.
	r.check(r.Kill(r.ctx, 5))
	r.check(r.Kill(r.ctx, 2))
	load.verify()
}

func TestAGroupThatLostItsMajorityCanBeRecovered(t *testing.T) {
	r := newRig(t, local.Options{Groups: 1})
	client := r.dial()
	r.check(client.Set(r.ctx, "kept", []byte("yes")))
	r.refuses("leader", newProgram, r.operatorArgs("group recover", "--group", 1, "--yes")...)
	for id := range afloat.HostID(3) {
		r.check(r.Kill(r.ctx, id+3))
	}
	r.eventually("no survivor hears a leader", func() bool {
		said := r.operate("status", "--json")
		return strings.Contains(said, "afloat group recover") && strings.Contains(said, "the directory has no leader")
	})
	r.refuses("name them with --dead", newProgram, r.operatorArgs("group recover", "--group", 1, "--yes")...)
	if plan := r.operate("group recover", "--group", 1, "--dead=3,4,5", "--dry-run"); !strings.Contains(plan, "lost") {
		t.Errorf("the dry run does not say what may be lost:\n%s", plan)
	}
	r.refuses("not confirmed", newProgram, r.operatorArgs("group recover", "--group", 1, "--dead=3,4,5")...)
	r.operate("group recover", "--group", 1, "--dead=3,4,5", "--yes")
	if swapped, err := client.CompareAndSwap(r.ctx, "kept", []byte("yes"), []byte("still")); err != nil || !swapped {
		t.Fatalf("after the recovery: %v, %v", swapped, err)
	}

	// The survivor that was copied afresh has kept what it had, and so does a host that returns after all.
	setAside := func(id afloat.HostID) int {
		files, _ := filepath.Glob(r.data(id) + "/set-aside/*")
		return len(files)
	}
	if n := setAside(1) + setAside(2); n != 2 {
		t.Errorf("%d replicas were set aside; want one of the group, and one of the directory", n)
	}
	r.check(r.Start(r.ctx, 3, ""))
	r.eventually("host 3 has stopped both of its replicas", func() bool {
		groups, err := r.Fleet().Groups(r.ctx, 3)
		return err == nil && len(groups) == 2 && groups[0].Stopped != "" && groups[1].Stopped != ""
	})
	if n := setAside(3); n != 0 {
		t.Errorf("host 3 has set %d replicas aside before it was added", n)
	}
	r.operate("group add-replica", "--group", 1, "--host", 3)
	r.operate("group add-replica", "--group", fleet.DirectoryGroup, "--host", 3)
	if n := setAside(3); n != 2 {
		t.Errorf("host 3 has set %d replicas aside; want both", n)
	}
	if got := r.readOn(3, "kept"); got != "still" {
		t.Fatalf("host 3 reads %q", got)
	}
}

func TestAfterABlackoutFourOfFiveServeOnceTheCommandThatStatusNamesIsRun(t *testing.T) {
	r := newRig(t, local.Options{})
	load := r.startTraffic()
	r.check(r.Down(r.ctx))
	for id := range afloat.HostID(4) {
		r.check(r.Start(r.ctx, id+1, ""))
	}
	r.awaitStatusText("`afloat host vouch --host 1,2,3,4`")
	r.operate("host vouch", "--host", "1,2,3,4")
	load.verify()
}

// The two may know that the others' disks are old.
func TestAfterABlackoutAFleetWaitsForTwoSilentSparesUntilTheCommandThatStatusNamesIsRun(t *testing.T) {
	r := newRig(t, local.Options{Groups: 1})
	for _, group := range []afloat.GroupID{1, fleet.DirectoryGroup} {
		r.operate("group remove-replica", "--group", group, "--host", 4)
		r.operate("group remove-replica", "--group", group, "--host", 5)
	}
	load := r.startTraffic()
	r.check(r.Down(r.ctx))
	for id := range afloat.HostID(3) {
		r.check(r.Start(r.ctx, id+1, ""))
	}
	r.awaitStatusText("2 hosts have not answered since the reboot, among them [4 5]")
	r.awaitStatusText("`afloat host vouch --host 1,2,3`")
	r.operate("host vouch", "--host", "1,2,3")
	load.verify()
}

func TestAfterABlackoutThreeOfFiveServeOnceTheyAreVouchedFor(t *testing.T) {
	r := newRig(t, local.Options{})
	load := r.startTraffic()
	r.check(r.Down(r.ctx))
	for id := range afloat.HostID(3) {
		r.check(r.Start(r.ctx, id+1, ""))
	}
	r.eventually("status names the remedy", func() bool { return strings.Contains(r.statusText(), "afloat host vouch") })
	for id := range 3 {
		r.operate("host vouch", "--host", id+1)
	}
	load.verify()
}
