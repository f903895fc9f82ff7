package e2e

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

func TestForwardBackForwardAndCommitFailNoWrite(t *testing.T) {
	newRig(t, local.Options{Hosts: 10, Groups: 32, HostArgs: []string{"--keep-log", "4KiB"}}).rollAllTheWay()
}

func (r rig) rollAllTheWay() {
	load := r.startTraffic()
	expectMSet := func(works bool) {
		r.Helper()
		err := load.client.MSet(r.ctx, map[string][]byte{"{pair}a": {1}, "{pair}b": {2}})
		_, a, _ := load.client.Get(r.ctx, "{pair}a")
		_, b, _ := load.client.Get(r.ctx, "{pair}b")
		if (err == nil) != works || errors.Is(err, afloat.ErrLevel) == works || a != works || b != works {
			r.Fatalf("MSET returned %v, and set its keys: %v, %v", err, a, b)
		}
	}
	expectMSet(false)
	r.refuses("afloat rollout forward", newProgram, r.operatorArgs("rollout commit", "--yes")...)
	r.refuses("not ready", newProgram, r.operatorArgs("rollout commit", "--yes", "--dry-run")...)
	r.operate("rollout forward", "--dry-run")
	r.expectFleet("v1", "flat", "", 1)

	r.operate("rollout forward")
	r.expectFleet("v2", "pebble", "flat", 1)
	expectMSet(false)
	load.flows()

	r.succeeds(oldProgram, r.operatorArgs("rollout back")...)
	r.expectFleet("v1", "flat", "pebble", 1)
	load.flows()

	r.operate("rollout forward", "--yes")
	r.refuses("not confirmed", newProgram, r.operatorArgs("rollout commit")...)
	r.operate("rollout commit", "--dry-run")
	r.expectFleet("v2", "pebble", "flat", 1)
	expectMSet(false)

	for range 2 {
		r.operate("rollout commit", "--yes")
	}
	expectMSet(true)
	r.refuses("no way back", newProgram, r.operatorArgs("rollout back", "--yes")...)
	r.refuses("no way back", newProgram, r.operatorArgs("storage migrate", "--host", 1, "--to", "flat")...)
	r.refuses("did not start", newProgram, "local", "start", "--dir", r.Dir, "--host", 1, "--release", "v1")
	r.revive(1)
	r.expectFleet("v2", "pebble", "", 3)
	load.verify()
}

// killAt runs a command, and kills it once it has printed a word.
func (s shell) killAt(word string, cmd *exec.Cmd) {
	s.Helper()
	out, err := cmd.StdoutPipe()
	s.check(err)
	cmd.Stderr = s.Output()
	s.check(cmd.Start())
	defer cmd.Wait()
	defer cmd.Process.Kill()
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if strings.Contains(lines.Text(), word) {
			return
		}
	}
	s.Fatalf("%v ended before %q", cmd, word)
}

func TestAKilledDriverGoesOnWhenItIsRunAgain(t *testing.T) {
	r := newRig(t, local.Options{})
	load := r.startTraffic()
	for _, step := range []string{"draining", "restarting", "copying"} {
		r.killAt(step, r.command(newProgram, r.operatorArgs("rollout forward")...))
	}
	r.operate("rollout forward")
	r.killAt("committed:", r.command(newProgram, r.operatorArgs("rollout commit", "--yes")...))
	r.operate("rollout commit", "--yes")
	r.expectFleet("v2", "pebble", "", 3)
	load.verify()
}

func TestAReleaseThatDoesNotComeUpHaltsTheRolloutAtTheCanary(t *testing.T) {
	dir := t.TempDir()
	broken := filepath.Join(dir, "broken")
	if err := os.WriteFile(broken, []byte("#!/bin/sh\necho started >>"+dir+"/starts\nexit 1\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	r := newRig(t, local.Options{Releases: []supervise.Release{releases[0], {Name: local.New, Path: broken}}})
	load := r.startTraffic()
	r.refuses("did not come up", newProgram, r.operatorArgs("rollout forward")...)
	r.expectFleet("v1", "flat", "", 1)
	if starts, _ := os.ReadFile(filepath.Join(dir, "starts")); string(starts) != "started\n" {
		t.Errorf("the broken release was tried on more than the canary: %q", starts)
	}
	load.verify()
}

func TestARolloutCanRestartHostsWithTheOperatorsOwnCommand(t *testing.T) {
	r := newRig(t, local.Options{})
	load := r.startTraffic()
	r.operate("rollout forward", "--restart-command", newProgram+" local start --dir "+r.Dir+" --host {{.ID}} --release {{.Release}}")
	r.expectFleet("v2", "pebble", "flat", 1)
	load.verify()
}

// hideVolume restarts a host on the empty folder beneath its volume, and returns once it has been refilled there.
func (r rig) hideVolume(id afloat.HostID, release string) {
	r.Helper()
	r.check(r.Stop(r.ctx, id))
	r.check(os.Rename(r.data(id), r.data(id)+".volume"))
	r.check(r.Start(r.ctx, id, release))
	r.check(r.AwaitCaughtUp(r.ctx, id))
}

// returnVolume stops a host, and puts its volume back.
func (r rig) returnVolume(id afloat.HostID) {
	r.Helper()
	r.check(r.Stop(r.ctx, id))
	r.reboot(id)
	r.check(errors.Join(os.RemoveAll(r.data(id)), os.Rename(r.data(id)+".volume", r.data(id))))
}

func TestGoingBackLeavesAHostAloneUntilItsVolumeIsBackOrItsStoreIsAccepted(t *testing.T) {
	r := newRig(t, local.Options{Groups: 4})
	r.operate("rollout forward")
	load := r.startTraffic()
	r.hideVolume(1, local.New)
	r.hideVolume(2, local.Old) // which looks as if it were back already
	if plan := r.operate("rollout back", "--dry-run"); !strings.Contains(plan, "0 of 5 hosts are there") || !strings.Contains(plan, "afloat host accept --host 2") {
		t.Errorf("the plan is:\n%s", plan)
	}
	r.refuses("every host is back but hosts 1, 2", newProgram, r.operatorArgs("rollout back", "--patience", "5s")...)
	if st := r.status(); st.Hosts[0].Release != local.New || st.Hosts[4].Release != local.Old {
		t.Fatalf("the hosts are %+v", st.Hosts)
	}

	r.returnVolume(1)
	r.revive(1)
	r.operate("host accept", "--host", 2, "--yes")
	r.operate("rollout back")
	for _, h := range r.status().Hosts {
		if h.Release != local.Old || h.Authority != "flat" {
			t.Errorf("a host is %+v", h)
		}
	}
	load.verify()
}

func TestAHostWhoseVolumeReturnsToAReleaseThatCannotOpenItComesBackByItself(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 4})
	r.operate("rollout forward")
	load := r.startTraffic()
	r.hideVolume(1, local.Old)
	r.returnVolume(1)

	// The rig's own supervisors revive no host. This one is as it is deployed, and remembers the old release.
	state := filepath.Join(t.TempDir(), "release")
	r.check(os.WriteFile(state, []byte(local.Old), 0o600))
	supervisor := r.command(oldProgram, "supervise", "--state", state, "--release", local.Old+"="+oldProgram, "--release", local.New+"="+newProgram,
		"--", "host", "--cluster", r.File(), "--id", 1)
	supervisor.Stderr, supervisor.Cancel = t.Output(), func() error { return supervisor.Process.Signal(os.Interrupt) }
	r.check(supervisor.Start())
	defer supervisor.Wait()
	defer supervisor.Cancel()
	r.awaitStatusText("yes: all ")

	r.operate("rollout back")
	r.expectFleet("v1", "flat", "pebble", 1)
	load.verify()
}
