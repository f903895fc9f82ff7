package e2e

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// processesIn lists the command lines that mention a folder.
func (s shell) processesIn(dir string) []string {
	lines, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	var found []string
	for _, path := range lines {
		if line, _ := os.ReadFile(path); strings.Contains(string(line), dir) {
			found = append(found, strings.ReplaceAll(string(line), "\x00", " "))
		}
	}
	return found
}

func TestALocalClusterKeepsItsContract(t *testing.T) {
	s, dir := newShell(t), t.TempDir()
	s.succeeds(oldProgram, "local", "up", "--dir", dir, "--hosts", 6, "--groups", 8, "--release", "v2", "--base-port", 0)
	c, err := local.Open(dir)
	s.check(err)
	r := s.adopt(c)
	r.expectFleet("v2", "pebble", "", 3)
	r.check(r.dial().MSet(r.ctx, map[string][]byte{"{a}1": {1}, "{a}2": {2}}))

	var file struct{ Hosts []map[string]any }
	text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	r.check(err)
	r.check(json.Unmarshal(text, &file))
	for field, want := range map[string]any{
		"id": 6.0, "zone": "a", "data": dir + "/host-6", "pidfile": dir + "/host-6.pid", "client": r.Hosts()[5].Client, "admin": r.Hosts()[5].Admin,
	} {
		if got := file.Hosts[5][field]; got != want {
			t.Errorf("%s of the last host is %v, not %v", field, got, want)
		}
	}

	text, err = os.ReadFile(dir + "/host-6.pid")
	r.check(err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	r.check(err)
	r.check(syscall.Kill(pid, syscall.SIGKILL))
	r.eventually("nothing is left that could start host 6", func() bool { return !r.Running(6) })
	if h := r.status().Hosts[5]; h.Up {
		t.Fatalf("the killed host is %+v", h)
	}
	for _, verb := range []string{"start", "start", "stop", "stop", "start"} {
		r.succeeds(oldProgram, "local", verb, "--dir", dir, "--host", 6)
		if h := r.status().Hosts[5]; h.Up != (verb == "start") || h.Up && h.Release != "v2" {
			t.Fatalf("after %s the host is %+v", verb, h)
		}
	}
	r.refuses("no host 7", newProgram, "local", "start", "--dir", dir, "--host", 7)
	r.refuses("another cluster", newProgram, "local", "up", "--dir", dir, "--hosts", 7)
	_, port, _ := strings.Cut(r.Hosts()[0].Client, ":")
	first, _ := strconv.Atoi(port)
	r.refuses("--base-port", newProgram, "local", "up", "--dir", t.TempDir(), "--base-port", first-1)

	r.check(r.Signal(1, syscall.SIGSTOP))
	for range 2 {
		r.succeeds(newProgram, "local", "down", "--dir", dir)
	}
	if left := r.processesIn(dir); len(left) > 0 {
		t.Errorf("down left %q", left)
	}
	r.refuses("hosts answers", newProgram, r.operatorArgs("status")...)

	r.succeeds(newProgram, "local", "up", "--dir", dir)
	if _, found, err := r.dial().Get(r.ctx, "{a}2"); !found {
		t.Errorf("a key did not survive down and up: %v", err)
	}
}

func TestADemoThatIsKilledLeavesNoHostRunning(t *testing.T) {
	s, dir := newShell(t), t.TempDir()
	cmd := s.command(newProgram, "demo")
	cmd.Env = append(os.Environ(), "TMPDIR="+dir)
	s.killAt("Cluster file", cmd)
	s.eventually("the hosts have stopped", func() bool { return len(s.processesIn(dir)) == 0 })
	folders, _ := filepath.Glob(dir + "/*")
	s.succeeds(newProgram, "local", "down", "--dir", folders[0])
}

// It is not parallel: its ten hosts, which go through three rollouts, need more of the processors than those of any other test.
func TestTheDemoPassesAndLeavesNothingBehindEvenIfInterrupted(t *testing.T) {
	for _, c := range []struct{ name, interruptAt, ending string }{
		{"to the end", "", "PASS"},
		{"interrupted", "kill -9", "interrupted"},
	} {
		t.Run(c.name, func(t *testing.T) {
			s, dir := newLoneShell(t), t.TempDir()
			cmd := s.command(newProgram, "demo", "--beat", 0, "--rate", 300)
			cmd.Env = append(os.Environ(), "TMPDIR="+dir)
			out, err := cmd.StdoutPipe()
			s.check(err)
			cmd.Stderr = cmd.Stdout
			s.check(cmd.Start())
			var last string
			for lines := bufio.NewScanner(io.TeeReader(out, t.Output())); lines.Scan(); {
				if last = lines.Text(); c.interruptAt != "" && strings.Contains(last, c.interruptAt) {
					s.check(cmd.Process.Signal(os.Interrupt))
				}
			}
			if err := cmd.Wait(); (err == nil) != (c.interruptAt == "") || !strings.Contains(last, c.ending) {
				t.Errorf("the demo ended with %v, saying %q", err, last)
			}
			files, _ := filepath.Glob(dir + "/*")
			if left := slices.Concat(files, s.processesIn(dir)); len(left) > 0 {
				t.Errorf("the demo left %q", left)
			}
		})
	}
}
