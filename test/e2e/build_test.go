package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/internal/buildinfo"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// A fix changes the code and not the release's name, so only the build tells the two programs apart.
func TestTheVersionNamesTheBuild(t *testing.T) {
	commit, err := exec.Command("git", "rev-parse", "--short=7", "HEAD").Output()
	if err != nil {
		t.Skip(err)
	}
	s := newShell(t)
	for _, program := range []string{oldProgram, newProgram} {
		if version := s.succeeds(program, "--version"); !strings.Contains(version, strings.TrimSpace(string(commit))) {
			t.Errorf("--version says only %q", version)
		}
	}
}

func TestStatusNamesEachHostsBuildBesideItsRelease(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 1, Groups: 1})
	host := r.status().Hosts[0]
	if got, want := r.succeeds(oldProgram, "--version"), "afloat version v1, build "+host.Build+"\n"; host.Release != "v1" || host.Build == "" || got != want {
		t.Errorf("status says %+v, and --version says %q", host, got)
	}
	if table := r.statusText(); !strings.Contains(table, host.Build) {
		t.Errorf("status does not show build %s:\n%s", host.Build, table)
	}
}

func TestTheCommandVersionGivesTheVersionTheReleaseAndTheBuild(t *testing.T) {
	s := newShell(t)
	_, build, _ := strings.Cut(s.succeeds(newProgram, "--version"), ", build ")
	if got, want := s.succeeds(newProgram, "version"), "Afloat "+buildinfo.Version+", release v2, build "+build; got != want {
		t.Errorf("it says %q, and not %q", got, want)
	}
}
