package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

func TestTheShippedProgramsCannotTurnSyncsOff(t *testing.T) {
	s := newShell(t)
	config := filepath.Join(t.TempDir(), "host.json")
	s.check(os.WriteFile(config, []byte(`{"faults": "somewhere"}`), 0o600))
	for _, program := range []string{oldProgram, newProgram} {
		s.refuses("unknown flag: --faults", program, "host", "--faults", "somewhere")
		s.refuses("no such flag -faults", program, "host", "--config", config)
		s.refuses("unknown command", program, "sim")
		s.refuses("unknown command", program, "torture")
	}
}

// The simulated disk shares a package with the real one, so the rules on imports cannot
// keep it out. A Go program holds the name of every function that the linker kept.
func TestTheShippedProgramsContainNoSimulatedDisk(t *testing.T) {
	s := newShell(t)
	contains := func(program, name string) bool {
		code, err := os.ReadFile(program)
		s.check(err)
		return bytes.Contains(code, []byte("github.com/afloat-raft/afloat/"+name))
	}
	for name, user := range map[string]string{
		"disk.(*Sim).":     labProgram,
		"disk.(*simFile).": labProgram,
		"internal/lab/torture/faulty.(*faultyFS).": faultyReleases[1].Path,
	} {
		if !contains(user, name) {
			t.Errorf("%s does not contain %s, so its absence elsewhere shows nothing", user, name)
		}
		for _, program := range []string{oldProgram, newProgram} {
			if contains(program, name) {
				t.Errorf("%s contains %s", program, name)
			}
		}
	}
}

func TestAHostWithFaultHooksSaysSo(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 1, Groups: 1, Releases: faultyReleases, HostArgs: []string{"--faults", t.TempDir()}})
	log, err := os.ReadFile(r.LogFile(1))
	r.check(err)
	if !strings.Contains(string(log), `level=ERROR msg="THIS BUILD HAS FAULT HOOKS`) {
		t.Errorf("its log has no warning:\n%s", log)
	}
	if build := r.status().Hosts[0].Build; !strings.HasSuffix(build, "+fault-hooks") {
		t.Errorf("status names its build %q", build)
	}
}

func TestAHostThatGivesSafetyAwaySaysSo(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 1, ArgsByHost: map[afloat.HostID][]string{2: {"--trust-disk"}, 3: {"--insecure"}}})
	for _, h := range r.status().Hosts {
		log, err := os.ReadFile(r.LogFile(h.ID))
		r.check(err)
		warned := strings.Contains(string(log), `level=WARN msg="trusting the disk`)
		if want := h.ID == 2; warned != want || h.TrustDisk != want {
			t.Errorf("host %d: its log warns: %v; its status warns: %v", h.ID, warned, h.TrustDisk)
		}
		if warned := strings.Contains(string(log), "beyond loopback without TLS"); warned != (h.ID == 3) {
			t.Errorf("host %d: its log warns of --insecure: %v", h.ID, warned)
		}
	}
	if table := r.statusText(); strings.Count(table, "--trust-disk") != 1 {
		t.Errorf("status should note one host:\n%s", table)
	}
}
