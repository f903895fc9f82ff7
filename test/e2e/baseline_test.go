package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

// baseline is the released commit, whose hosts may serve beside today's.
const baseline = "4e5f285d"

func (s shell) buildBaseline() []supervise.Release { return s.buildCommit(baseline) }

// buildCommit returns both releases of an earlier commit. The programs are built once, by the first test that asks.
func (s shell) buildCommit(commit string) []supervise.Release {
	s.Helper()
	dir := filepath.Join(filepath.Dir(newProgram), commit)
	built := []supervise.Release{{Name: local.Old, Path: filepath.Join(dir, "afloat-v1")}, {Name: local.New, Path: filepath.Join(dir, "afloat")}}
	buildingCommit.Lock()
	defer buildingCommit.Unlock()
	if _, err := os.Stat(built[1].Path); err == nil {
		return built
	}
	if s.command("git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		s.Skip("this copy of the source has no history with " + commit)
	}
	source := s.TempDir()
	archive := filepath.Join(source, "source.tar")
	s.succeeds("git", "-C", "../..", "archive", "--output", archive, commit)
	s.succeeds("tar", "-C", source, "-xf", archive)
	for i, tags := range []string{"afloat_v1", ""} {
		s.succeeds("env", "CGO_ENABLED=0", "go", "build", "-C", source, "-buildvcs=false", "-trimpath", "-tags", tags,
			"-ldflags", "-X github.com/afloat-raft/afloat/internal/buildinfo.stamp="+commit[:7], "-o", built[i].Path, "./cmd/afloat")
	}
	return built
}

var buildingCommit sync.Mutex

// Today's old release shares today's code, and the baseline is really old. Its supervisors stay, as they do in any rollout.
func TestTheBaselineReleaseRollsToTodays(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline() // like the other programs, before the tests run together and their time begins
	args := []string{"--keep-log", "4KiB"}
	t.Run("from its v1 to today's v2", func(t *testing.T) {
		newShell(t).up(local.Options{Releases: []supervise.Release{earlier[0], releases[1]}, HostArgs: args}).rollAllTheWay()
	})
	t.Run("from its v2 to today's v2", func(t *testing.T) {
		s := newShell(t)
		installed := filepath.Join(s.TempDir(), "afloat")
		s.check(os.Symlink(earlier[1].Path, installed))
		r := s.up(local.Options{Releases: []supervise.Release{earlier[0], {Name: local.New, Path: installed}}, HostArgs: args})
		load := r.startTraffic()
		r.succeeds(earlier[1].Path, r.operatorArgs("rollout forward")...)
		for _, program := range []string{newProgram, earlier[1].Path, newProgram} {
			r.check(errors.Join(os.Remove(installed), os.Symlink(program, installed)))
			r.operate("rollout restart")
			r.expectFleet("v2", "pebble", "flat", 1)
			r.expectProgram(program)
			load.flows()
		}
		r.operate("rollout commit", "--yes")
		r.expectFleet("v2", "pebble", "", 3)
		load.verify()
	})
	for i, backend := range []string{"flat", "pebble"} {
		t.Run("from its "+earlier[i].Name+" to today's build of that release", func(t *testing.T) {
			t.Parallel()
			newLoneShell(t).rollBetweenBuilds(earlier[i], releases[i].Path, backend)
		})
	}
	t.Run("its commands take back a rollout that today's began", func(t *testing.T) {
		r := newShell(t).up(local.Options{Releases: []supervise.Release{earlier[0], releases[1]}, Hosts: 3, Groups: 4})
		r.operate("rollout forward")
		r.succeeds(earlier[0].Path, r.operatorArgs("rollout back")...)
		r.expectFleet("v1", "flat", "pebble", 1)
		r.expectProgram(earlier[0].Path)
	})
}

// rollBetweenBuilds has supervisors of the earlier build, which list the later one as "next".
func (s shell) rollBetweenBuilds(earlier supervise.Release, later, backend string) {
	r := s.up(local.Options{Releases: []supervise.Release{earlier, {Name: "next", Path: later}}})
	load := r.startTraffic()
	for _, step := range []struct {
		command, name, program string
	}{
		{"rollout forward --to-release next --hosts 2", "", ""},
		{"rollout back", earlier.Name, earlier.Path},
		{"rollout forward", "next", later},
		{"rollout back", earlier.Name, earlier.Path},
		{"rollout forward", "next", later},
		{"rollout commit --yes", "next", later},
		{"rollout restart", "next", later},
	} {
		r.operate(step.command)
		if load.flows(); step.name == "" {
			continue
		}
		r.expectProgram(step.program)
		switch step.command {
		case "rollout forward":
			r.expectFormat(1)
		case "rollout commit --yes":
			r.expectFormat(2)
		}
		for _, h := range r.status().Hosts {
			if r.eventually("the supervisor remembers "+step.name, func() bool { return r.Release(h.ID) == step.name }); h.Authority != backend {
				r.Fatalf("after %s, a host is %+v", step.command, h)
			}
		}
	}
	r.refuses("no way back", newProgram, r.operatorArgs("rollout back")...)
	load.verify()
}

// The copy reports the same release and the same build, so only its supervisor's word tells it from the original.
func TestGoingBackLeavesNoHostOnACopyOfItsProgram(t *testing.T) {
	copied := filepath.Join(t.TempDir(), "afloat-fixed")
	s := newShell(t)
	s.succeeds("cp", newProgram, copied)
	r := s.up(local.Options{Releases: []supervise.Release{releases[1], {Name: "v2.1", Path: copied}}, Hosts: 3, Groups: 2})
	for _, step := range [][2]string{{"rollout forward --to-release v2.1", "v2.1"}, {"rollout back", "v2"}} {
		r.operate(step[0])
		for _, h := range r.Hosts() {
			r.eventually("the supervisor remembers "+step[1], func() bool { return r.Release(h.ID) == step[1] })
		}
	}
}

func (r rig) expectFormat(want int) {
	r.Helper()
	for _, h := range r.status().Hosts {
		if h.Storage.Format != want {
			r.Fatalf("the store of host %d has format %d, want %d", h.ID, h.Storage.Format, want)
		}
	}
}

// expectProgram demands that every host runs the release and the build of a program.
func (r rig) expectProgram(program string) {
	r.Helper()
	want := strings.TrimSpace(r.succeeds(program, "--version"))
	for _, h := range r.status().Hosts {
		if got := "afloat version " + h.Release + ", build " + h.Build; got != want {
			r.Fatalf("host %d runs %q; want %q", h.ID, got, want)
		}
	}
}

func TestTodaysInitFoundsHostsOfTheBaseline(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline()
	r := newShell(t).up(local.Options{Releases: earlier, Hosts: 3, Groups: 2}) // which takes both steps
	r.expectProgram(earlier[0].Path)
	r.expectFleet("v1", "flat", "", 1)
}
