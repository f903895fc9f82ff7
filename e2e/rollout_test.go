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
	"github.com/afloat-raft/afloat/internal/local"
	"github.com/afloat-raft/afloat/internal/supervise"
)

func TestForwardBackForwardAndCommitFailNoWrite(t *testing.T) {
	newRig(t, local.Options{Hosts: 10, Groups: 32, HostArgs: []string{"--keep-log", "4KiB"}}).rollAllTheWay()
}

// Today's old release shares today's code. This one is built from the last commit
// whose subject is "release: baseline", so it is really old.
func TestTheBaselineReleaseRollsToTodays(t *testing.T) {
	s := newShell(t)
	found, _ := s.command("git", "log", "-1", "--format=%H", "--grep=^release: baseline").Output()
	commit := strings.TrimSpace(string(found))
	if commit == "" {
		t.Skip("this copy of the source has no history with a baseline")
	}
	source := t.TempDir()
	program, archive := filepath.Join(source, "afloat-v1"), filepath.Join(source, "source.tar")
	s.succeeds("git", "-C", "..", "archive", "--output", archive, commit)
	s.succeeds("tar", "-C", source, "-xf", archive)
	s.succeeds("env", "CGO_ENABLED=0", "go", "build", "-C", source, "-tags", "afloat_v1", "-o", program, "./cmd/afloat")
	s.up(local.Options{
		Releases: []supervise.Release{{Name: local.Old, Path: program}, releases[1]},
		HostArgs: []string{"--keep-log", "4KiB"},
	}).rollAllTheWay()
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
	r.expectFleet("v2", "pebble", "", 2)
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
	r.expectFleet("v2", "pebble", "", 2)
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
