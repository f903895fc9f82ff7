package e2e

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/lab/torture/faulty"
)

// says demands that an operator's command succeeds, and prints some words.
func (r rig) says(words, command string, args ...any) {
	r.Helper()
	if out := r.operate(command, args...); !strings.Contains(out, words) {
		r.Fatalf("%s %v does not say %q:\n%s", command, args, words, out)
	}
}

// begin starts an operator's command. end waits for it, and returns all that it printed.
func (r rig) begin(command string, args ...any) (end func() (string, error)) {
	var out bytes.Buffer
	cmd := r.command(newProgram, r.operatorArgs(command, args...)...)
	cmd.Stdout, cmd.Stderr = &out, &out
	r.check(cmd.Start())
	return func() (string, error) {
		err := cmd.Wait()
		return out.String(), err
	}
}

func (r rig) storage(id afloat.HostID) afloat.StorageStatus {
	r.Helper()
	report, err := r.Fleet().Report(r.ctx, id)
	r.check(err)
	return report.Storage
}

func TestAMigrationCanBePausedResumedAndAborted(t *testing.T) {
	faults := t.TempDir()
	r := newRig(t, local.Options{Hosts: 3, Groups: 2, Releases: faultyReleases, ArgsByHost: map[afloat.HostID][]string{3: {"--faults", faults}}})
	load := r.startTraffic()
	r.check(r.Start(r.ctx, 3, local.New))
	r.refuses("no mirror", newProgram, r.operatorArgs("storage pause", "--host", 3)...)

	// A mirror on a full disk gets nowhere, so the migration is under way for as long as we like.
	panel := faulty.PanelOf(faults, 3)
	setFull := func(full bool) {
		r.check(panel.Give(faulty.Orders{Full: full, Only: "/pebble-"}))
		r.eventually("the disk obeys", panel.Obeyed)
	}
	interrupt := func(command, outcome string) {
		end := r.begin("storage migrate", "--host", 3, "--to", "pebble")
		r.eventually("the migration has begun", func() bool { return r.storage(3).Target == "pebble" })
		load.flows()
		for range 2 {
			r.says(outcome, command, "--host", 3)
		}
		if out, err := end(); err == nil {
			t.Fatalf("after %s, the migration claims success:\n%s", command, out)
		}
	}
	setFull(true)
	interrupt("storage abort", "serves from flat, and has no mirror")
	if left, _ := filepath.Glob(r.data(3) + "/pebble-*"); len(left) > 0 {
		t.Errorf("the abort left %v", left)
	}
	interrupt("storage pause", "pebble is paused")

	setFull(false)
	r.check(r.Kill(r.ctx, 3))
	r.refuses("Start that host", newProgram, r.operatorArgs("storage resume", "--host", 3)...)
	r.revive(3)
	load.flows()
	if st := r.storage(3); st.Stage != afloat.StoragePaused || st.Authority != "flat" {
		t.Fatalf("the pause did not outlast a crash: %+v", st)
	}
	r.operate("storage resume", "--host", 3)
	r.eventually("the store switches by itself", func() bool { return r.storage(3).Authority == "pebble" })
	r.says("Its mirror on flat", "storage abort", "--host", 3) // the way back is kept

	r.refuses("a whole new copy", newProgram, r.operatorArgs("storage migrate", "--host", 3, "--to", "bolt")...)
	r.refuses("a whole new copy", newProgram, r.operatorArgs("storage drop", "--host", 3)...)
	r.says("has no mirror", "storage drop", "--host", 3, "--yes")

	elsewhere := t.TempDir()
	r.operate("storage migrate", "--host", 3, "--to", "bolt", "--into", elsewhere)
	if made, _ := filepath.Glob(elsewhere + "/bolt-*"); len(made) != 1 {
		t.Errorf("the other folder holds %v", made)
	}
	r.check(r.Stop(r.ctx, 3))
	r.check(os.Rename(elsewhere, elsewhere+"-unmounted"))
	r.refuses("is mounted", newProgram, "local", "start", "--dir", r.Dir, "--host", 3)
	r.check(os.Rename(elsewhere+"-unmounted", elsewhere))
	r.revive(3)
	r.check(r.Kill(r.ctx, 1))
	load.verify()
}

func TestARolloutIsPausedAndWatchedFromAnotherShell(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 2})
	load := r.startTraffic()
	r.operate("host drain", "--host", 2)
	r.eventually("the plan names the drained host", func() bool {
		plan, err := r.begin("rollout forward", "--dry-run")()
		return err != nil && strings.Contains(plan, "host 2, which is drained")
	})
	r.operate("host undrain", "--host", 2)

	end := r.begin("rollout forward", "--soak", "1h")
	r.eventually("the canary is done", func() bool { return r.status().Hosts[0].Authority == "pebble" })
	r.says("wave 1 of 3", "rollout status")
	for range 2 {
		r.succeeds(oldProgram, r.operatorArgs("rollout pause")...)
	}
	if out, err := end(); err == nil || !strings.Contains(out, "paused") {
		t.Fatalf("the driver ended with %v:\n%s", err, out)
	}
	r.eventually("status says so", func() bool { return strings.Contains(r.operate("rollout status"), "forward is paused") })
	var st status
	r.check(json.Unmarshal([]byte(r.operate("rollout status", "--json")), &st))
	if !st.Reversible || st.Hosts[1].Release != "v1" || st.Hosts[2].Release != "v1" {
		t.Fatalf("the rollout went beyond its canary: %+v", st)
	}
	r.operate("rollout forward")
	r.expectFleet("v2", "pebble", "flat", 1)
	load.verify()
}

func TestARolloutReturnsForAHostThatSlipsAfterItsWave(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 2})
	r.operate("rollout forward", "--restart-command", strings.Join([]string{
		"[ {{.ID}} != 3 ] || " + newProgram + " storage migrate --cluster " + r.File() + " --host 1 --to flat",
		newProgram + " local start --dir " + r.Dir + " --host {{.ID}} --release {{.Release}}",
	}, " && "))
	r.expectFleet("v2", "pebble", "flat", 1)
	if st := r.storage(1); st.Switches != 3 {
		t.Errorf("host 1 switched %d times; want forward, back and forward", st.Switches)
	}
}

func TestNothingOffersAWayBackAfterTheCommit(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 2, Release: local.New})
	if out := r.operate("rollout forward"); strings.Contains(out, "rollout back") {
		t.Errorf("a way back is offered:\n%s", out)
	}
	r.operate("rollout commit") // there is nothing left to confirm
	r.refuses("no way back", newProgram, "local", "start", "--dir", r.Dir, "--host", 3, "--release", "v1")
	r.expectFleet("v2", "pebble", "", 3) // the host that refused serves again

	r.check(r.Stop(r.ctx, 3))
	before := r.fingerprint(r.data(3))
	r.refuses("no way back", newProgram, "store", "rollback", "--data", r.data(3))
	if after := r.fingerprint(r.data(3)); !maps.Equal(before, after) {
		t.Fatalf("the refusal changed the store from\n%v\nto\n%v", before, after)
	}

	// With an empty disk the old release does start. It gets nothing, and status says what to do.
	r.check(os.RemoveAll(r.data(3)))
	r.check(r.Start(r.ctx, 3, local.Old))
	r.statusSays("left behind: host 3; run `afloat rollout commit` again")
	r.check(r.Start(r.ctx, 3, local.New))
	r.eventually("status names the old backend", func() bool { return strings.Contains(r.statusText(), "delete the old backend") })
	r.operate("rollout commit")
	r.expectFleet("v2", "pebble", "", 3)
}

func TestAFailedSyncStopsItsHostWithTheReasonAndLosesNothing(t *testing.T) {
	faults := t.TempDir()
	r := newRig(t, local.Options{Hosts: 3, Groups: 2, Releases: faultyReleases, ArgsByHost: map[afloat.HostID][]string{3: {"--faults", faults}}})
	load := r.startTraffic()
	panel := faulty.PanelOf(faults, 3)
	r.check(panel.Give(faulty.Orders{FailSync: true, Only: "/flat-"}))
	r.eventually("the failed sync stops the host", func() bool { return !r.Running(3) })
	if err := r.AwaitCaughtUp(r.ctx, 3); err == nil || !strings.Contains(err.Error(), "input/output error") {
		t.Fatalf("waiting for a host that has stopped gives %v; want its reason", err)
	}
	r.check(panel.Give(faulty.Orders{}))
	r.revive(3)
	r.check(r.Kill(r.ctx, 1))
	load.verify()
}
