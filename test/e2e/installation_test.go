package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

func TestStatusDoesNotCallTheWayBackOpenOnceAListedProgramIsDeleted(t *testing.T) {
	s, installed := newShell(t), slices.Clone(releases)
	installed[0].Path = filepath.Join(t.TempDir(), "afloat-v1")
	s.check(os.Symlink(oldProgram, installed[0].Path))
	r := s.up(local.Options{Hosts: 3, Groups: 2, Releases: installed})
	r.operate("rollout", "forward")
	r.check(os.Remove(installed[0].Path))
	if text := r.statusText(); regexp.MustCompile(`Way back +open`).MatchString(text) {
		t.Errorf("status says:\n%s", text)
	}
}

func TestStatusDoesNotCallTheWayBackOpenOnceASupervisorHasDied(t *testing.T) {
	f := foundSupervised(t, map[string]string{"v1": oldProgram, "v2": newProgram})
	f.operate("rollout", "forward", "--to-release", "v2")
	f.check(f.supervisors[0].Process.Kill())
	t.Cleanup(func() { f.supervisors[0].Cancel() })
	f.eventually("status names the host", func() bool { return strings.Contains(f.status(), "the supervisor has died on host 1") })
	if text := f.status(); !regexp.MustCompile(`Way back +narrowed`).MatchString(text) {
		t.Errorf("status says:\n%s", text)
	}
}

// supervised is a cluster under supervisors like that of the shipped unit, which share a folder of releases.
type supervised struct {
	*byHand
	folder      string
	supervisors []*exec.Cmd
}

// foundSupervised returns once the key "balance" holds 100.
func foundSupervised(t *testing.T, programs map[string]string) *supervised {
	f := &supervised{byHand: &byHand{shell: newShell(t), runtime: afloattest.RuntimeDir(t)}, folder: t.TempDir()}
	dir, cluster := f.handMade(3)
	f.cluster, f.file = cluster, filepath.Join(dir, "cluster.json")
	for name, program := range programs {
		f.succeeds("install", program, filepath.Join(f.folder, name))
	}
	for _, h := range cluster.Hosts {
		f.start(h, "--cluster", f.file)
	}
	f.found("--cluster", f.file)
	f.awaitHealthy()
	f.add(100, 100)
	return f
}

func (f *supervised) start(h fleet.Host, flags ...any) {
	log, err := os.Create(h.Data + ".log")
	f.check(err)
	defer log.Close()
	flags = append(flags, "--id", h.ID, "--runtime-dir", f.runtime)
	f.supervisors = append(f.supervisors, f.supervise(log, h.Data+".pid", []any{"--releases", f.folder}, flags...))
	f.awaitLine([]string{log.Name()}, supervise.CameUp)
}

// join starts a host as the help shows, and accepts its store.
func (f *supervised) join(id afloat.HostID) fleet.Host {
	h := f.spareHost()
	h.ID = id
	f.start(h, "--join", f.cluster.Hosts[0].Admin, "--zone", h.Zone, "--data", h.Data, "--raft", h.Raft, "--client", h.Client, "--admin", h.Admin)
	f.awaitReady(h)
	f.operate("host", "accept", "--host", id)
	return h
}

func (f *supervised) operate(args ...any) string {
	f.Helper()
	return f.succeeds(newProgram, append(args, "--cluster", f.file)...)
}

// expectFile asks the kernel which program some hosts run.
func (f *supervised) expectFile(name string, hosts ...fleet.Host) {
	f.Helper()
	for _, h := range hosts {
		line := f.succeeds("ps", "-ww", "-o", "args=", "-p", f.awaitPID(h.Data+".pid", 0))
		if !strings.HasPrefix(line, filepath.Join(f.folder, name)+" ") {
			f.Fatalf("host %d runs %s, not %s", h.ID, line, name)
		}
	}
}

func TestABuildIsInstalledNamedAndRolledWithoutRestartingTheSupervisors(t *testing.T) {
	f := foundSupervised(t, map[string]string{"january": newProgram})
	f.refuses(`cannot restart itself on release "fix"`, newProgram, "rollout", "forward", "--cluster", f.file, "--to-release", "fix")
	f.succeeds("install", newProgram, filepath.Join(f.folder, "fix"))
	f.operate("rollout", "forward", "--to-release", "fix")
	f.expectFile("fix", f.cluster.Hosts...)
	f.add(1, 101)
	f.operate("rollout", "back")
	f.expectFile("january", f.cluster.Hosts...)
	f.add(1, 102)
}

func TestAHostThatJoinsComesUpOnWhatTheFleetIsCommittedTo(t *testing.T) {
	f := foundSupervised(t, map[string]string{"v1": oldProgram, "v2": newProgram})
	f.operate("rollout", "forward", "--to-release", "v2", "--to-backend", "pebble")
	f.operate("rollout", "commit", "--yes")
	client, err := fleet.NewClient(f.cluster, fleet.ClientOptions{})
	f.check(err)
	defer client.Close()
	expectCommitted := func(h fleet.Host) fleet.Host {
		f.expectFile("v2", h)
		if r, err := client.Report(f.ctx, h.ID); err != nil || r.Storage.Authority != "pebble" || r.OnProbation {
			t.Fatalf("host %d serves from %q, and on probation is %v (%v)", h.ID, r.Storage.Authority, r.OnProbation, err)
		}
		return h
	}
	expectCommitted(f.join(4))

	// The next build is the first of the folder, and has reached only its canary.
	f.succeeds("install", faultyReleases[1].Path, filepath.Join(f.folder, "next"))
	f.operate("rollout", "forward", "--to-release", "next", "--hosts", 1)
	late := expectCommitted(f.join(5))
	f.operate("rollout", "forward")
	f.operate("rollout", "commit", "--yes")
	f.expectFile("next", late)
	f.add(1, 101)
}

func TestTheHelpsOwnJoinWorksOnANamedClusterWithCertificates(t *testing.T) {
	b := &byHand{shell: newShell(t), runtime: afloattest.RuntimeDir(t)}
	dir, cluster := b.handMade(3)
	cluster.Certs = filepath.Join(dir, "certs")
	b.cluster, b.file = cluster, filepath.Join(dir, "cluster.json")
	b.check(cluster.Save(b.file))
	b.succeeds(newProgram, "certs", "--cluster", b.file, "--dir", cluster.Certs)
	b.succeeds(newProgram, "certs", "--cluster", b.file, "--dir", cluster.Certs, "--host", 4, "--address", "127.0.0.1")
	b.startAll(b.runtime)
	b.found("--cluster", b.file)
	h := b.spareHost()
	flags := []any{
		"--id", 4, "--zone", h.Zone, "--data", h.Data, "--certs", cluster.Certs, "--runtime-dir", b.runtime,
		"--join", cluster.Hosts[0].Admin, "--raft", h.Raft, "--client", h.Client, "--admin", h.Admin,
	}
	b.refuses(`is of cluster "by-hand", not "other"`, newProgram, append([]any{"host", "--cluster-name", "other"}, flags...)...)
	b.spawn(flags...)
	b.eventually("host 4 has enrolled", func() bool { return strings.Contains(b.status(), "yes: all 4 hosts are up") })
}
