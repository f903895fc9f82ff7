package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

// buildWrongPrograms returns a program for each fault in kv/planted.go, under that fault's name.
func (s shell) buildWrongPrograms() (programs []supervise.Release) {
	built := filepath.Join(s.TempDir(), "afloat")
	s.succeeds("env", "CGO_ENABLED=0", "go", "build", "-tags", "afloat_faulty", "-o", built, "../../cmd/afloat")
	for _, fault := range []string{"amount", "result", "rare", "snapshot"} {
		s.check(os.Link(built, built+"-"+fault))
		programs = append(programs, supervise.Release{Name: fault, Path: built + "-" + fault})
	}
	return programs
}

const wrongBuildGroups = 8

// expectAsItBegan demands a healthy fleet on one program, whose replicas agree.
func (r rig) expectAsItBegan(program string) {
	r.Helper()
	r.expectProgram(program)
	r.eventually("the fleet is healthy", func() bool { return r.status().Healthy })
	for group := range wrongBuildGroups {
		r.operate("group checksum", "--group", group+1)
	}
}

func (r rig) haltsWith(words string, args ...any) {
	r.Helper()
	r.refuses(words, newProgram, r.operatorArgs("rollout forward", args...)...)
	_, problem, _ := strings.Cut(r.statusText(), "replicas differ: ")
	problem, _, _ = strings.Cut(problem, "\n")
	r.Log(args, problem)
}

func TestABuildThatComputesSomethingElseIsCaughtAndUndone(t *testing.T) {
	builder := shell{t, t.Context()}
	earlier, wrong := builder.buildBaseline(), builder.buildWrongPrograms()
	up := func(t *testing.T, old supervise.Release) (rig, *traffic) {
		// With so little log, the faulty build's snapshots soon replace all that the old one has written.
		r := newShell(t).up(local.Options{Groups: wrongBuildGroups, Releases: append([]supervise.Release{old}, wrong...), HostArgs: []string{"--keep-log", "4KiB"}})
		r.check(r.dial().Set(r.ctx, "limit", []byte("100")))
		return r, r.startTraffic()
	}
	for name, old := range map[string]supervise.Release{"today's v1": releases[0], "the baseline": earlier[0]} {
		t.Run("at the canary, from "+name, func(t *testing.T) {
			r, load := up(t, old)
			for fault, words := range map[string]string{"amount": "computed another state", "snapshot": "computed another state", "result": "gave other results"} {
				if fault == "result" && old == earlier[0] { // The baseline keeps no results to compare with.
					continue
				}
				r.haltsWith(words, "--to-release", fault, "--to-backend", "pebble")
				if st := r.status(); st.Healthy || st.Hosts[1].Release != "v1" {
					t.Fatalf("after the halt for %s, the fleet is %+v", fault, st)
				}
				r.refuses(words, newProgram, r.operatorArgs("rollout commit", "--yes")...)
				load.flows()
				r.operate("rollout back")
				r.expectAsItBegan(old.Path)
			}
			load.verify()
		})
		t.Run("in a rare command, from "+name, func(t *testing.T) {
			r, load := up(t, old)
			r.operate("rollout forward", "--to-release", "rare", "--hosts", "1,2")
			_, err := r.dial().Del(r.ctx, "limit")
			r.check(err)
			r.haltsWith("every host is back where it started", "--auto-back")
			r.expectAsItBegan(old.Path)
			if value, found, err := r.dial().Get(r.ctx, "limit"); err != nil || found {
				t.Fatalf("the deleted key reads %q, %v", value, err)
			}
			load.verify()
		})
	}
	t.Run("by hand, onto the baseline", func(t *testing.T) {
		r, load := up(t, earlier[0])
		r.haltsWith("computed another state", "--to-release", "amount")
		const canary afloat.HostID = 1
		r.check(r.Kill(r.ctx, canary))
		r.check(r.Start(r.ctx, canary, earlier[0].Name))
		r.check(r.AwaitCaughtUp(r.ctx, canary))
		r.expectAsItBegan(earlier[0].Path)
		load.verify()
	})
	t.Run("before any rollout", func(t *testing.T) {
		r := newRig(t, local.Options{Hosts: 3, Groups: 1})
		client, backup := r.dial(), filepath.Join(t.TempDir(), "backup")
		r.check(client.Set(r.ctx, "first", []byte("1")))
		_, err := client.IncrBy(r.ctx, "balance", 7)
		r.check(err)
		r.check(client.Set(r.ctx, "limit", []byte("100")))
		_, err = client.Del(r.ctx, "first")
		r.check(err)
		r.operate("storage backup", "--host", 1, "--out", backup)
		r.operate("group refill", "--group", 1, "--host", 2)
		replay := func(program string) []any {
			return []any{"replay", "--in", backup, "--old", releases[0].Path, "--new", program, "--min-commands", 4}
		}
		r.succeeds(newProgram, replay(newProgram)...)
		r.refuses("4e5f285d", newProgram, replay(earlier[1].Path)...)
		for i, words := range []string{`balance\x017": the states differ`, `balance\x017": the results differ`, `first": the states differ`, `limit\x03100": the states differ`} {
			if out, err := r.command(newProgram, replay(wrong[i].Path)...).Output(); err == nil || !strings.Contains(string(out), words) {
				t.Errorf("the replay of %s gives %v, and says %s", wrong[i].Name, err, out)
			}
		}
	})
}
