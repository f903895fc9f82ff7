// Package e2e tests the real programs, as an operator and a client see them.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/kv"
)

// patience ends a test that hangs. Nothing should come near it.
const patience = 3 * time.Minute

// The programs are built once for all tests.
var (
	// releases are the programs that ship. faultyReleases also take --faults.
	releases, faultyReleases           []supervise.Release
	oldProgram, newProgram, labProgram string
)

// shortTests are all that -short runs: a rollout, crashes and a stock client.
const shortTests = "^(TestForwardBackForwardAndCommitFailNoWrite|TestKillingEachHostAndThenAllLosesNoWrite|TestGoRedisWorksOnceItIsWrapped)$"

func TestMain(m *testing.M) {
	flag.Parse()
	if run := flag.Lookup("test.run").Value; testing.Short() && run.String() == "" {
		_ = run.Set(shortTests) // any string is valid
	}
	if builtPrograms != "" {
		releases = local.ReleasesIn(builtPrograms)
		oldProgram, newProgram = releases[0].Path, releases[1].Path
		m.Run()
		return
	}
	dir, err := os.MkdirTemp("", "afloat-e2e-")
	if err == nil {
		defer os.RemoveAll(dir)
		err = buildPrograms(context.Background(), dir)
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

func buildPrograms(ctx context.Context, dir string) (err error) {
	if releases, err = local.Build(ctx, dir); err != nil {
		return err
	}
	oldProgram, newProgram = releases[0].Path, releases[1].Path
	if faultyReleases, err = local.Build(ctx, filepath.Join(dir, "faulty"), local.FaultsTag); err != nil {
		return err
	}
	labProgram = filepath.Join(dir, "afloat-lab")
	cmd := exec.CommandContext(ctx, "go", "build", "-o", labProgram, "../../cmd/afloat-lab")
	cmd.Env, cmd.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	return cmd.Run()
}

// shell runs commands for a test.
type shell struct {
	*testing.T
	ctx context.Context
}

func newShell(t *testing.T) shell {
	t.Parallel()
	return newLoneShell(t)
}

// newLoneShell is for a test that has the cores to itself.
func newLoneShell(t *testing.T) shell {
	ctx, cancel := testenv.WithLimit(t.Context(), t, patience)
	t.Cleanup(cancel)
	return shell{t, ctx}
}

func (s shell) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// command prepares a program. Its arguments are printed with fmt.Sprint.
func (s shell) command(program string, args ...any) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, program)
	for _, arg := range args {
		cmd.Args = append(cmd.Args, fmt.Sprint(arg))
	}
	return cmd
}

// succeeds returns a program's standard output.
func (s shell) succeeds(program string, args ...any) string {
	s.Helper()
	var complaint bytes.Buffer
	cmd := s.command(program, args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		s.Fatalf("%v: %v\n%s%s", cmd, err, out, &complaint)
	}
	return string(out)
}

// refuses demands that a program exits with status 1, and gives a reason that contains some words.
func (s shell) refuses(words, program string, args ...any) {
	s.Helper()
	cmd := s.command(program, args...)
	_, err := cmd.Output()
	exit, ok := errors.AsType[*exec.ExitError](err)
	if !ok {
		s.Fatalf("%v was not refused: %v", cmd, err)
	}
	if exit.ExitCode() != 1 || !strings.Contains(string(exit.Stderr), words) {
		s.Fatalf("%v: %v, saying %q; want status 1 and %q", cmd, exit, exit.Stderr, words)
	}
}

func (s shell) eventually(what string, condition func() bool) {
	s.Helper()
	for !condition() {
		if s.ctx.Err() != nil {
			s.Fatalf("gave up waiting until %s", what)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// rig is a running cluster, which ends with its test.
type rig struct {
	shell
	*local.Cluster
}

// newRig starts five hosts of the old release with 16 groups, unless o says otherwise.
func newRig(t *testing.T, o local.Options) rig { return newShell(t).up(o) }

func (s shell) up(o local.Options) rig {
	s.Helper()
	o.Dir, o.Tied = s.TempDir(), true
	if o.Releases == nil {
		o.Releases = releases
	}
	if o.Groups == 0 {
		o.Groups = 16
	}
	c, err := local.Up(s.ctx, o)
	s.check(err)
	return s.adopt(c)
}

func (s shell) adopt(c *local.Cluster) rig {
	s.Cleanup(func() {
		defer c.Close()
		if err := c.Down(context.Background()); err != nil {
			s.Error(err)
		}
		for _, h := range c.Hosts() {
			for _, file := range []string{c.LogFile(h.ID), c.DoorLogFile(h.ID)} {
				log, _ := os.ReadFile(file)
				if at := bytes.Index(log, []byte("\npanic: ")); at >= 0 {
					s.Errorf("%s has a panic:%s", filepath.Base(file), log[at:min(len(log), at+4000)])
				} else if s.Failed() {
					s.Logf("%s ends:\n%s", filepath.Base(file), log[max(0, len(log)-2000):])
				}
			}
		}
	})
	return rig{s, c}
}

// operate runs an operator's command, such as "rollout forward", which must succeed.
func (r rig) operate(command string, args ...any) string {
	r.Helper()
	return r.succeeds(newProgram, r.operatorArgs(command, args...)...)
}

func (r rig) operatorArgs(command string, args ...any) []any {
	var all []any
	for word := range strings.FieldsSeq(command) {
		all = append(all, word)
	}
	return append(append(all, "--cluster", r.File()), args...)
}

func (r rig) data(id afloat.HostID) string { return r.Hosts()[id-1].Data }

// revive starts a host on its last release, and waits until its groups can rely on it.
func (r rig) revive(id afloat.HostID) {
	r.Helper()
	r.check(r.Start(r.ctx, id, ""))
	r.check(r.AwaitCaughtUp(r.ctx, id))
}

func (r rig) dial() *kv.Client {
	r.Helper()
	client, err := kv.Dial(r.ctx, kv.ClientOptions{Addrs: r.ClientAddrs()})
	r.check(err)
	r.Cleanup(func() { client.Close() })
	return client
}

// status is spelled out here, and not taken from package fleet, so that a
// renamed field breaks these tests as it would break a script.
type status struct {
	Healthy          bool            `json:"healthy"`
	Reversible       bool            `json:"reversible"`
	Unaccepted       []afloat.HostID `json:"unaccepted"`
	AwaitsAcceptance []afloat.HostID `json:"awaits_acceptance"`
	Hosts            []struct {
		ID        afloat.HostID `json:"id"`
		Up        bool          `json:"up"`
		Release   string        `json:"release"`
		Build     string        `json:"build"`
		Accepted  bool          `json:"accepted"`
		TrustDisk bool          `json:"trust_disk"`
		Authority string        `json:"authority"`
		Mirror    string        `json:"mirror"`
		Storage   struct {
			MirrorAttached bool `json:"mirror_attached"`
			Format         int  `json:"format"`
		} `json:"storage"`
	} `json:"hosts"`
	Groups struct {
		Total       int `json:"total"`
		Leaderless  int `json:"leaderless"`
		Short       int `json:"under_replicated"`
		MinLevel    int `json:"min_protocol_level"`
		MaxLevel    int `json:"max_protocol_level"`
		MinAppLevel int `json:"min_app_level"`
		MaxAppLevel int `json:"max_app_level"`
	} `json:"groups"`
}

func (r rig) status() (st status) {
	r.Helper()
	r.check(json.Unmarshal([]byte(r.operate("status", "--json")), &st))
	return st
}

// statusText returns what `afloat status` prints, and demands that it exits with 0 if that says healthy, and otherwise with 1.
func (r rig) statusText() string {
	r.Helper()
	cmd := r.command(newProgram, r.operatorArgs("status")...)
	out, err := cmd.Output()
	want := 1
	if bytes.Contains(out, []byte("yes: all ")) {
		want = 0
	}
	if len(out) == 0 || cmd.ProcessState.ExitCode() != want {
		r.Fatalf("status ended with %v, and said:\n%s", err, out)
	}
	return string(out)
}

func (r rig) statusSays(words string) {
	r.Helper()
	if out := r.statusText(); !strings.Contains(out, words) {
		r.Fatalf("status does not say %q:\n%s", words, out)
	}
}

// expectFleet waits for a healthy fleet, and demands that all of it is in one state.
func (r rig) expectFleet(release, authority, mirror string, level int) {
	r.Helper()
	var st status
	r.eventually("the fleet is healthy", func() bool { st = r.status(); return st.Healthy })
	for _, h := range st.Hosts {
		if !h.Up || h.Release != release || h.Authority != authority || h.Mirror != mirror {
			r.Fatalf("a host is %+v; want %s on %s, mirror %q", h, release, authority, mirror)
		}
	}
	if g := st.Groups; g.Total != r.Spec().Groups || g.Leaderless != 0 || g.MinLevel != level || g.MaxLevel != level || st.Reversible != (level == 1) {
		r.Fatalf("the groups are %+v, and reversible is %v; want level %d", g, st.Reversible, level)
	}
}
