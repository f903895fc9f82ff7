package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

// The baseline knows nothing of restores, and a supervisor may start it at any time.
func TestTheBaselineOpensNoStoreDuringARestoreAndEachAfterIt(t *testing.T) {
	restoreAcrossTheBaseline(t, false)
}

// Some hosts may not have heard of the restore yet, so the baseline opens their stores.
func TestHostsThatRestartOnTheBaselineDuringARestoreFoundNoGroup(t *testing.T) {
	restoreAcrossTheBaseline(t, true)
}

// restoreAcrossTheBaseline cuts a restore off, and starts the baseline on its stores: at once, or when all hosts know of it.
func restoreAcrossTheBaseline(t *testing.T, atOnce bool) {
	const keys, groups = 200, 600 // A restore works on fewer groups at once, so it can be cut off before it has begun some.
	earlier := shell{t, t.Context()}.buildBaseline()[1].Path
	r := newRig(t, local.Options{Hosts: 1, Groups: groups})
	live := r.dial()
	for key := range keys {
		r.check(live.Set(r.ctx, fmt.Sprint(key), []byte("saved")))
	}
	backups := t.TempDir()
	saved, err := r.Fleet().BackupFleet(r.ctx, backups, nil)
	r.check(err)

	dir, cluster := r.handMade(3)
	file, runtimeDir := dir+"/cluster.json", afloattest.RuntimeDir(t)
	var hosts []process
	restartOn := func(programs ...string) {
		for _, p := range hosts {
			p.kill()
		}
		hosts = nil
		for i, h := range cluster.Hosts {
			hosts = append(hosts, r.spawnCommand(r.command(programs[i%len(programs)], "host", "--cluster", file, "--id", h.ID, "--runtime-dir", runtimeDir)))
		}
	}
	// readAll fails the test if a key is missing, and returns the error of any that cannot be read in time.
	readAll := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		defer cancel()
		client, err := kv.Dial(ctx, kv.ClientOptions{Addrs: []string{cluster.Hosts[0].Client, cluster.Hosts[1].Client, cluster.Hosts[2].Client}})
		if err != nil {
			return err
		}
		defer client.Close()
		var all errgroup.Group
		for key := range keys {
			all.Go(func() error {
				value, _, err := client.Get(ctx, fmt.Sprint(key))
				if err == nil && string(value) != "saved" {
					t.Errorf("key %d is %q", key, value)
				}
				return err
			})
		}
		return all.Wait()
	}

	restartOn(newProgram)
	admin, err := fleet.NewClient(cluster, fleet.ClientOptions{})
	r.check(err)
	defer admin.Close()
	restoring, cutOff := context.WithCancel(r.ctx)
	defer cutOff()
	if err := admin.Restore(restoring, saved, func(fleet.CopyProgress) { cutOff() }); err == nil || restoring.Err() == nil {
		t.Fatalf("the restore was not cut off, and has returned %v", err)
	}
	if atOnce {
		if restartOn(earlier); readAll(3*time.Second) == nil {
			t.Error("groups serve that have not been restored")
		}
	} else {
		for _, h := range cluster.Hosts {
			r.eventually("each host knows of the restore", func() bool {
				report, err := admin.Report(r.ctx, h.ID)
				return err == nil && report.Directory > 0
			})
		}
		for _, p := range hosts {
			p.kill()
		}
		for _, h := range cluster.Hosts {
			r.refuses("needs a newer release", earlier, "host", "--cluster", file, "--id", h.ID, "--runtime-dir", runtimeDir)
		}
	}

	restartOn(newProgram)
	if said := r.succeeds(newProgram, "restore", "--cluster", file, "--from", backups, "--yes"); strings.Contains(said, "already") {
		t.Errorf("the second run says: %s", said)
	}
	r.check(readAll(time.Minute))

	restartOn(earlier, newProgram)
	r.check(readAll(time.Minute))
	r.succeeds(newProgram, "group", "checksum", "--cluster", file, "--group", fleet.DirectoryGroup)
}
