package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
	"github.com/afloat-raft/afloat/kv"
)

// buildFaultyRelease returns v1, a v2 with the bug of testdata/faulty_release, and a v2.1 without it.
func (s shell) buildFaultyRelease() []supervise.Release {
	dir := s.TempDir()
	here, err := os.Getwd()
	s.check(err)
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{
		filepath.Join(here, "../../cmd/afloat/faults_none.go"): filepath.Join(here, "testdata/faulty_release/faults.go"),
	}})
	s.check(err)
	s.check(os.WriteFile(dir+"/overlay.json", overlay, 0o600))
	s.succeeds("env", "CGO_ENABLED=0", "go", "build", "-overlay", dir+"/overlay.json", "-o", dir+"/v2", "../../cmd/afloat")
	s.check(os.Link(dir+"/v2", dir+"/v2.1"))
	return []supervise.Release{releases[0], {Name: "v2", Path: dir + "/v2"}, {Name: "v2.1", Path: dir + "/v2.1"}}
}

// quietKey returns a key that begins with a word, in a group that holds none of the traffic's keys.
func quietKey(word string, groups int) string {
	layout, busy := kv.Topology{Groups: make([]kv.Group, groups)}, map[int]bool{}
	for key := range trafficKeys {
		busy[layout.IndexOf(kv.Slot(fmt.Sprint("number-", key)))] = true
	}
	for i := 0; ; i++ {
		if key := fmt.Sprint(word, i); !busy[layout.IndexOf(kv.Slot(key))] {
			return key
		}
	}
}

// No request to the other groups may fail meanwhile, and the write that met the bug must take effect once.
func TestAFleetUnderLoadLeavesAReleaseThatHasBrokenAGroup(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("set AFLOAT_LONG=1")
	}
	const groups = 67
	for name, c := range map[string]struct{ bug, rolled, cure, release, authority string }{
		"back from two hosts":  {"fails", "4,5", "rollout back", "v1", "flat"},
		"back from all":        {"fails", "1,2,3,4,5", "rollout back", "v1", "flat"},
		"back from a hang":     {"hangs", "1,2,3,4,5", "rollout back", "v1", "flat"},
		"forward to a mending": {"fails", "1,2,3,4,5", "rollout forward --to-release=v2.1", "v2.1", "pebble"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			r := s.up(local.Options{Groups: groups, Releases: s.buildFaultyRelease()})
			load := r.startTraffic()
			r.operate("rollout forward", "--hosts", c.rolled)

			key, client := quietKey(c.bug, groups), r.dial()
			brief, cancel := context.WithTimeout(r.ctx, 2*time.Second)
			defer cancel()
			_, _ = client.IncrBy(brief, key, 1)
			r.eventually("the bug has struck", func() bool { return !r.status().Healthy })
			if plan := r.operate(c.cure, "--dry-run"); strings.Contains(plan, "no leader: group") {
				t.Errorf("the plan is:\n%s", plan)
			}
			r.refuses("not ready", newProgram, r.operatorArgs("rollout commit", "--dry-run")...)
			r.refuses("nothing was committed", newProgram, r.operatorArgs("rollout commit", "--yes")...)
			r.operate(c.cure, "--patience=10s")

			r.eventually("the fleet is healthy", func() bool { return r.status().Healthy })
			for _, h := range r.status().Hosts {
				if h.Release != c.release || h.Authority != c.authority {
					t.Errorf("a host is %+v", h)
				}
			}
			if value, _, err := client.Get(r.ctx, key); err != nil || string(value) != "1" {
				t.Errorf("the key that met the bug reads %q, %v", value, err)
			}
			load.verify()
		})
	}
}
