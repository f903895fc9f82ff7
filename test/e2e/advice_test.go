package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// These tests do what status, a refusal or a document tells an operator to do.

// startBeneathVolume restarts a host on an empty folder. Its store is kept beside that, with ".volume" added to the name.
func (r rig) startBeneathVolume(id afloat.HostID) {
	r.Helper()
	r.kill(id)
	r.check(errors.Join(os.Rename(r.data(id), r.data(id)+".volume"), r.Start(r.ctx, id, "")))
}

// refillBeneathVolume also waits until the host's groups count on that folder.
func (r rig) refillBeneathVolume(id afloat.HostID) {
	r.Helper()
	r.startBeneathVolume(id)
	r.check(r.AwaitCaughtUp(r.ctx, id))
	r.awaitStatusText("yes: all")
}

// expectWrite demands that one more is added to the balance without any help from an operator.
func (r rig) expectWrite(want int64) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, 20*time.Second)
	defer cancel()
	if sum, err := r.dial().IncrBy(ctx, "balance", 1); err != nil || sum != want {
		r.Fatalf("the balance is %d, not %d: %v\n%s", sum, want, err, r.statusText())
	}
}

// groupsOf returns the groups of a host, the directory first, and the hosts of the last.
func (r rig) groupsOf(id afloat.HostID) (groups []afloat.GroupID, hosts []afloat.HostID) {
	r.Helper()
	all, err := r.Fleet().Groups(r.ctx, id)
	r.check(err)
	for _, g := range slices.Backward(all) {
		groups = append(groups, g.Group)
	}
	for _, m := range all[0].Members {
		hosts = append(hosts, m.Host)
	}
	return groups, hosts
}

func (r rig) backupFile(id afloat.HostID) string {
	return filepath.Join(r.Dir, fmt.Sprint(id, ".backup"))
}

// importBackups restarts some hosts from their backups.
func (r rig) importBackups(hosts ...afloat.HostID) {
	r.Helper()
	r.kill(hosts...)
	for _, id := range hosts {
		r.check(os.RemoveAll(r.data(id)))
		r.operate("store import", "--data", r.data(id), "--host", id, "--in", r.backupFile(id), "--cluster-id", r.clusterOf(r.backupFile(id)))
	}
	for _, id := range hosts {
		r.check(r.Start(r.ctx, id, ""))
	}
}

func (r rig) acceptAndRecover(hosts []afloat.HostID, groups []afloat.GroupID) {
	r.Helper()
	for _, id := range hosts {
		r.operate("host accept", "--host", id)
	}
	for _, group := range groups {
		r.operate("group recover", "--group", group, "--yes")
	}
	r.awaitStatusText("yes: all")
}

// Host 3 runs beneath its volume, and host 2 has a new disk. The groups serve on hosts 1 and 3, so they cannot do without that folder.
func TestMountingTheVolumeThatStatusAsksForStopsNoGroup(t *testing.T) {
	for name, tooSoon := range map[string]bool{"the store is moved onto it": false, "a mount that came too soon is undone": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, local.Options{Hosts: 3, Groups: 2})
			store := r.data(3)
			r.refillBeneathVolume(3)
			r.startBeneathVolume(2)
			r.check(os.RemoveAll(r.data(2) + ".volume"))
			r.awaitStatusText("`afloat host accept --host 3`. If it is not, and a group cannot spare the host, do not mount over the store")
			r.refuses("cannot be spared", newProgram, r.operatorArgs("host safe-to-stop", "--host", 3)...)
			r.expectWrite(1)

			r.kill(3)
			r.check(os.Rename(store, store+".beneath"))
			if tooSoon {
				r.check(errors.Join(os.Rename(store+".volume", store), r.Start(r.ctx, 3, "")))
				if text := r.awaitStatusText("start host 3 on the store that the groups last counted on"); strings.Contains(text, "accept --host 3") {
					t.Fatalf("the store of host 3 is accepted, and status says:\n%s", text)
				}
				r.kill(3)
				r.check(os.Rename(store, store+".volume"))
			}
			r.check(errors.Join(os.CopyFS(store, os.DirFS(store+".beneath")), r.Start(r.ctx, 3, "")))
			r.operate("host accept", "--host", "2,3")
			r.expectWrite(2)
			r.awaitStatusText("yes: all")
		})
	}
}

func TestTheAcceptThatStatusNamesWorksWhileAHostIsDown(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 5, Groups: 2})
	r.refillBeneathVolume(4)
	r.refillBeneathVolume(5)
	r.kill(5)
	r.startBeneathVolume(3)
	named := regexp.MustCompile("replicas wait on .*`afloat host accept --host ([0-9,]+)`").FindStringSubmatch(r.awaitStatusText("replicas wait on"))
	r.operate("host accept", "--host", named[1])
	r.check(r.AwaitCaughtUp(r.ctx, 3))
}

// The survivor runs beneath its volume. The command chooses it, and no operator has accepted its store.
func TestARecoveryLeavesNoWriteOnlyOnStoresThatNobodyAccepted(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 1})
	r.expectWrite(1)
	r.refillBeneathVolume(3)
	groups, _ := r.groupsOf(3)
	r.kill(2)
	r.startBeneathVolume(1)
	r.startBeneathVolume(2)
	r.operate("host accept", "--host", 1)
	for _, group := range groups {
		r.refuses("`afloat host accept --host 3`", newProgram, r.operatorArgs("group recover", "--group", group, "--yes")...)
	}
	r.acceptAndRecover([]afloat.HostID{3}, groups)
	r.expectWrite(2)
}

func TestAFleetIsRestoredFromBackupsOfDifferentAges(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 2})
	r.operate("storage backup", "--host", 1, "--out", r.backupFile(1))
	r.operate("rollout forward", "--yes")
	r.expectWrite(1)
	r.operate("storage backup", "--host", 2, "--out", r.backupFile(2))
	r.operate("rollout commit", "--yes")
	r.expectWrite(2)
	r.check(r.AwaitCaughtUp(r.ctx, 3))
	r.operate("storage backup", "--host", 3, "--out", r.backupFile(3))
	groups, hosts := r.groupsOf(3)
	r.importBackups(hosts...)
	if text := r.statusText(); strings.Contains(text, "empty the folders") || !strings.Contains(text, "group recover") {
		t.Errorf("every host holds a restored backup, and status says:\n%s", text)
	}
	r.acceptAndRecover(hosts, groups)
	r.expectWrite(3)
}

func TestTheDirectorysCellIsRestoredTwiceFromTheSameBackups(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 6, Zones: 3, Replicas: 3, Groups: 2})
	groups, hosts := r.groupsOf(1)
	for _, id := range hosts {
		r.operate("storage backup", "--host", id, "--out", r.backupFile(id))
	}
	r.importBackups(hosts...)
	r.acceptAndRecover(hosts, groups)

	r.importBackups(hosts...)
	r.acceptAndRecover(hosts, groups)
	r.expectWrite(1)
}
