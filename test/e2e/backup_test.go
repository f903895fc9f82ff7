package e2e

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/lab/runbook"
	"github.com/afloat-raft/afloat/kv"
)

// The hosts of one group are restored, and it goes back to the backup. Groups that have a replica on another host
// lose nothing, though those that had their majority among the restored hosts must be recovered too.
// examples/ledger restores a whole fleet.
func TestTheReferenceServiceIsRestoredAsDocumented(t *testing.T) {
	const page, keys = "../../docs/operating/host-backups.md", 64
	r, backups := newRig(t, local.Options{Groups: 6, Replicas: 3}), t.TempDir()
	st, err := r.Fleet().Status(r.ctx)
	r.check(err)
	hosts := st.Directory.Groups[0].Hosts
	var lost []afloat.GroupID
	survivors := map[afloat.GroupID]int{}
	for _, p := range append([]fleet.Placement{st.Directory.Own}, st.Directory.Groups...) {
		survivors[p.Group] = len(slices.DeleteFunc(slices.Clone(p.Hosts), func(id afloat.HostID) bool { return slices.Contains(hosts, id) }))
		if survivors[p.Group] <= len(p.Hosts)/2 {
			lost = append(lost, p.Group)
		}
	}
	delete(survivors, fleet.DirectoryGroup)
	if counts := slices.Collect(maps.Values(survivors)); !slices.Contains(counts, 1) || !slices.Contains(counts, 2) {
		t.Fatalf("the placement lacks a case: %v", st.Directory.Groups)
	}
	words := func(list any) string { return strings.Trim(fmt.Sprint(list), "[]") }
	run := func(step runbook.Step, host afloat.HostID) {
		t.Helper()
		step.Run(r.ctx, t, newProgram, "AFLOAT_CLUSTER="+r.File(), "BACKUPS="+backups, "HOSTS="+words(hosts), "LOST="+words(lost), "CLUSTER_ID="+st.ClusterID.String(),
			fmt.Sprint("HOST=", host), "STORE="+r.data(host), "RUNTIME=/dev/shm")
	}
	add := func(amount int64) (sums [keys]int64) {
		t.Helper()
		client := r.dial()
		for n := range sums {
			sums[n], err = client.IncrBy(r.ctx, fmt.Sprint(n), amount)
			r.check(err)
		}
		for group := range survivors {
			r.operate("group checksum", "--group", group) // after which every replica has every write
		}
		return sums
	}

	add(5)
	run(runbook.Steps(t, page, "Taking backups", 1)[0], hosts[0])
	add(50)

	steps := runbook.Steps(t, page, "Restoring a group, or the whole fleet", 3)
	for _, id := range hosts {
		r.check(r.Kill(r.ctx, id))
	}
	for _, id := range hosts {
		run(steps[0], id)
		r.check(r.Start(r.ctx, id, ""))
	}
	run(steps[1], hosts[0])
	run(steps[2], hosts[0])
	r.expectFleet("v1", "flat", "", 1)

	topology := r.dial().Topology()
	for n, sum := range add(100) {
		group, want := st.Directory.Groups[topology.IndexOf(kv.Slot(fmt.Sprint(n)))].Group, int64(155)
		if survivors[group] == 0 {
			want = 105
		}
		if sum != want {
			t.Errorf("key %d of group %d is %d, want %d", n, group, sum, want)
		}
	}
}

// The page says to delete older backups after a success, so the loop must not hide the failure of a host that is not the last.
func TestTheDocumentedBackupFailsIfAnyHostsDoes(t *testing.T) {
	r, backups := newRig(t, local.Options{Hosts: 3, Groups: 1}), t.TempDir()
	r.check(r.Kill(r.ctx, 1))
	out, err := runbook.Steps(t, "../../docs/operating/host-backups.md", "Taking backups", 1)[0].Try(r.ctx, newProgram,
		"AFLOAT_CLUSTER="+r.File(), "BACKUPS="+backups, "HOSTS=1 2 3")
	if err == nil || !strings.Contains(string(out), "no whole backup: 1\n") {
		t.Errorf("the loop does not fail for host 1 alone: %v\n%s", err, out)
	}
	if files, _ := filepath.Glob(filepath.Join(backups, "host-[23].backup")); len(files) != 2 {
		t.Errorf("the hosts after the one that failed have the backups %q", files)
	}
}

// The store's folder may be a mount point, which cannot be moved, or a link to a volume, without which the store lands on another disk.
func TestTheDocumentedRestoreLeavesTheStoreOnItsVolume(t *testing.T) {
	r, backups := newRig(t, local.Options{Hosts: 3, Groups: 1}), t.TempDir()
	r.operate("storage backup", "--host", 1, "--out", filepath.Join(backups, "host-1.backup"))
	for heading, count := range map[string]int{"Restoring one host": 2, "Restoring a group, or the whole fleet": 3} {
		volume, store := t.TempDir(), filepath.Join(t.TempDir(), "store")
		r.check(os.Symlink(volume, store))
		r.check(os.WriteFile(filepath.Join(volume, "STORE"), []byte("old"), 0o600))
		runbook.Steps(t, "../../docs/operating/host-backups.md", heading, count)[0].Run(r.ctx, t, newProgram,
			"AFLOAT_CLUSTER="+r.File(), "BACKUPS="+backups, "HOST=1", "CLUSTER_ID="+r.clusterOf(filepath.Join(backups, "host-1.backup")), "STORE="+store, "RUNTIME=/dev/shm")
		if imported, err := os.ReadFile(filepath.Join(volume, "STORE")); err != nil || string(imported) == "old" {
			t.Errorf("%s: the volume does not have the imported store (%v)", heading, err)
		}
		if kept, _ := filepath.Glob(store + ".replaced-*/STORE"); len(kept) != 1 {
			t.Errorf("%s: the old store is in %q", heading, kept)
		}
	}
}

// clusterOf returns the id of the cluster that a backup is of.
func (r rig) clusterOf(backup string) string {
	r.Helper()
	f, err := os.Open(backup)
	r.check(err)
	defer f.Close()
	id, err := afloat.BackupCluster(f)
	r.check(err)
	return id.String()
}
