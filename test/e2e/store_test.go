package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// fingerprint has the name, time and content of everything in a folder.
func (s shell) fingerprint(dir string) map[string]string {
	prints := map[string]string{}
	s.check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			content, _ := os.ReadFile(path) // a folder has none
			prints[path] = fmt.Sprint(info.ModTime(), sha256.Sum256(content))
		}
		return err
	}))
	return prints
}

func TestTheOldReleaseRefusesASwitchedStoreUntilItIsRolledBack(t *testing.T) {
	r := newRig(t, local.Options{})
	load := r.startTraffic()
	start := func(args ...any) []any { return append([]any{"local", "start", "--dir", r.Dir, "--host", 3}, args...) }
	r.refuses("upgrade the host first", newProgram, r.operatorArgs("storage migrate", "--host", 3, "--to", "pebble")...)
	r.succeeds(oldProgram, start("--release", "v2")...)
	r.operate("storage migrate", "--host", 3, "--to", "pebble")
	load.flows()
	r.check(r.Kill(r.ctx, 3)) // so that the mirror is left behind

	before := r.fingerprint(r.data(3))
	r.refuses("afloat store rollback --data "+r.data(3), newProgram, start("--release", "v1")...)
	if after := r.fingerprint(r.data(3)); !maps.Equal(before, after) {
		t.Fatalf("the old release changed the store from\n%v\nto\n%v", before, after)
	}
	if r.Running(3) || r.Release(3) != local.New {
		t.Fatalf("after the refusal, running is %v, and the last release is %s", r.Running(3), r.Release(3))
	}

	for range 2 {
		r.succeeds(newProgram, "store", "rollback", "--data", r.data(3))
	}
	r.succeeds(newProgram, "store", "verify", "--data", r.data(3))
	if out := r.succeeds(oldProgram, "store", "verify", "--data", r.data(3)); !strings.Contains(out, "No mirror was compared") {
		t.Errorf("the old release cannot read Pebble, and said: %s", out)
	}
	r.succeeds(newProgram, start("--release", "v1")...)
	if h := r.status().Hosts[2]; h.Release != "v1" || h.Authority != "flat" {
		t.Fatalf("host 3 is %+v", h)
	}
	r.check(r.Kill(r.ctx, 1))
	r.check(r.Kill(r.ctx, 2))
	load.verify()
}

// Pebble's own files are gone each time, and only the old program is used.
func TestTheOldReleaseGoesBackAloneUnderLoad(t *testing.T) {
	r := newRig(t, local.Options{HostArgs: []string{"--keep-log", "2KiB"}})
	load := r.startTraffic()
	for id, crashes := range map[afloat.HostID]bool{3: true, 4: false} {
		r.check(r.Start(r.ctx, id, local.New))
		if out := r.operate("storage migrate", "--host", id, "--to", "pebble"); !regexp.MustCompile(`checksum [0-9a-f]{64}`).MatchString(out) {
			t.Fatalf("the switch reported no checksum: %s", out)
		}
		load.flows()
		if crashes {
			r.operate("storage pause", "--host", id) // so that the mirror is sure to lack a write
			load.flows()
			r.check(r.Kill(r.ctx, id))
		} else {
			r.succeeds(newProgram, "local", "stop", "--dir", r.Dir, "--host", id)
		}
		folders, _ := filepath.Glob(filepath.Join(r.data(id), "pebble-*"))
		r.check(os.RemoveAll(folders[0]))
		rollback := []any{"store", "rollback", "--data", r.data(id)}
		if crashes {
			r.refuses("--allow-stale", oldProgram, rollback...)
			rollback = append(rollback, "--allow-stale")
		}
		if out := r.succeeds(oldProgram, rollback...); strings.Contains(out, "stale") != crashes {
			t.Fatalf("after a crash (%v), the rollback said: %s", crashes, out)
		}
		r.check(r.Start(r.ctx, id, local.Old))
		r.check(r.AwaitCaughtUp(r.ctx, id))
	}
	r.check(r.Kill(r.ctx, 1)) // so that both count
	r.check(r.Kill(r.ctx, 2))
	load.verify()
}

func TestAStoreMovesThroughEveryBackendWhileItServes(t *testing.T) {
	r := newRig(t, local.Options{HostArgs: []string{"--keep-log", "2KiB"}})
	load := r.startTraffic()
	r.check(r.Start(r.ctx, 3, local.New))
	for _, step := range [][2]string{{"bolt", "flat"}, {"flat", "bolt"}, {"pebble", "flat"}, {"pebble", "flat"}} {
		lines := strings.Split(strings.TrimSpace(r.operate("storage migrate", "--host", 3, "--to", step[0], "--json")), "\n")
		var outcome struct{ Authority, Mirror string }
		r.check(json.Unmarshal([]byte(lines[len(lines)-1]), &outcome))
		if outcome.Authority != step[0] || outcome.Mirror != step[1] {
			t.Fatalf("after migrating to %s, the store is %+v", step[0], outcome)
		}
		load.flows()
		r.operate("storage verify", "--host", 3)
	}
	r.check(r.Kill(r.ctx, 1))
	r.check(r.Kill(r.ctx, 2))
	load.verify()
}

func TestASecondProcessOnAStoreIsRefused(t *testing.T) {
	r := newRig(t, local.Options{})
	load := r.startTraffic()
	const anyPort = "127.0.0.1:0"
	for _, program := range []string{oldProgram, newProgram} {
		r.refuses("another process", program, r.operatorArgs("host", "--id", 1,
			"--listen-raft", anyPort, "--listen-client", anyPort, "--listen-admin", anyPort)...)
		r.refuses("another process", program, "store", "rollback", "--data", r.data(1))
	}
	r.expectFleet("v1", "flat", "", 1)
	load.verify()
}

func TestABackupRestoresOntoAnotherBackend(t *testing.T) {
	r := newRig(t, local.Options{})
	load := r.startTraffic()
	backup := filepath.Join(t.TempDir(), "backup")
	r.operate("storage backup", "--host", 3, "--out", backup)
	load.flows()
	r.check(r.Kill(r.ctx, 3))

	restore := r.operatorArgs("store import", "--data", r.data(3), "--host", 3, "--in", backup, "--to", "pebble", "--cluster-id", r.clusterOf(backup))
	r.refuses("empty", newProgram, restore...)
	r.check(os.RemoveAll(r.data(3)))
	r.succeeds(newProgram, restore...)
	if got := r.succeeds(newProgram, "store", "inspect", "--data", r.data(3)); strings.Count(got, " kv ") != r.Spec().Groups {
		t.Fatalf("the restored store lacks groups:\n%s", got)
	}
	r.succeeds(newProgram, "store", "export", "--data", r.data(3), "--out", backup)
	r.check(r.Start(r.ctx, 3, local.New))
	r.check(r.AwaitCaughtUp(r.ctx, 3))
	r.check(r.Kill(r.ctx, 1))
	r.check(r.Kill(r.ctx, 2))
	load.verify()
}
