package e2e

import (
	"bytes"
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

// spoilSnapshots overwrites a part of each of a host's snapshots, and returns how many it has.
func (r rig) spoilSnapshots(id afloat.HostID) (spoiled int) {
	paths, err := filepath.Glob(filepath.Join(r.data(id), "*", "blobs", "*-1.blob"))
	r.check(err)
	for _, path := range paths {
		if f, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil { // unless it has just been replaced
			_, err = f.WriteAt([]byte("rot"), 8)
			r.check(err)
			r.check(f.Close())
			spoiled++
		}
	}
	return spoiled
}

// damageOf returns what status says of a host: how much damage it has found, and how much is left.
func (r rig) damageOf(id afloat.HostID) (found, left int) {
	var st struct {
		Hosts []struct {
			Storage struct {
				Found int `json:"damage_found"`
				Left  int `json:"damaged"`
			} `json:"storage"`
		} `json:"hosts"`
	}
	r.check(json.Unmarshal([]byte(r.operate("status", "--json")), &st))
	return st.Hosts[id-1].Storage.Found, st.Hosts[id-1].Storage.Left
}

func TestRottenSnapshotsAreRepairedOnARunningHostAndOnAMajorityThatRestarts(t *testing.T) {
	r := newRig(t, local.Options{HostArgs: []string{"--keep-log", "2KiB", "--scrub-interval", "200ms"}})
	load := r.startTraffic()
	r.eventually("the scrub finds damage", func() bool {
		r.spoilSnapshots(1) // again and again, since the load keeps replacing them
		found, _ := r.damageOf(1)
		return found > 0
	})

	restarted := []afloat.HostID{2, 3, 4}
	for _, id := range restarted {
		r.eventually("the host has a snapshot", func() bool { return r.spoilSnapshots(id) > 0 })
	}
	for _, id := range restarted {
		r.check(r.Kill(r.ctx, id))
		r.spoilSnapshots(id)
	}
	for _, id := range restarted {
		r.revive(id)
	}
	for _, id := range restarted {
		r.eventually("the host repairs itself", func() bool {
			found, left := r.damageOf(id)
			return found > 0 && left == 0
		})
	}
	r.eventually("the fleet is healthy", func() bool { return r.status().Healthy })
	load.flows()
	load.verify()
}

// loseSectorOfLog zeroes the sector of a stopped host's log that holds some text.
func (r rig) loseSectorOfLog(id afloat.HostID, text string) {
	r.Helper()
	flat, _ := filepath.Glob(filepath.Join(r.data(id), "flat-*", "*.log"))
	pebble, _ := filepath.Glob(filepath.Join(r.data(id), "pebble-*", "db", "*.log"))
	for _, path := range slices.Concat(flat, pebble) {
		log, err := os.ReadFile(path)
		r.check(err)
		if at := bytes.Index(log, []byte(text)); at >= 0 {
			clear(log[at&^511 : min(at&^511+512, len(log))])
			r.check(os.WriteFile(path, log, 0))
			return
		}
	}
	r.Fatalf("no log of host %d has %q", id, text)
}

func onFlatAndPebble(t *testing.T, test func(t *testing.T, release string)) {
	t.Parallel()
	for _, release := range []string{local.Old, local.New} {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

func TestAHostWhoseLogHasLostASectorStartsAndCatchesUp(t *testing.T) {
	onFlatAndPebble(t, func(t *testing.T, release string) {
		r := newRig(t, local.Options{Hosts: 3, Release: release})
		r.check(r.dial().Set(r.ctx, "key", []byte("in the lost sector")))
		for group := range r.Spec().Groups {
			r.operate("group checksum", "--group", group+1) // after which every replica has that write, and later ones
		}
		load := r.startTraffic()
		r.check(r.Kill(r.ctx, 2))
		r.loseSectorOfLog(2, "in the lost sector")
		r.revive(2)
		if st := r.status(); !slices.Equal(st.Unaccepted, []afloat.HostID{2}) {
			t.Errorf("the stores that are not accepted are %v", st.Unaccepted)
		}
		r.operate("host accept", "--host", 2)
		r.check(r.Kill(r.ctx, 1)) // so that the salvaged host is needed
		load.flows()
		load.verify()
		r.check(r.Stop(r.ctx, 2))
		if out := r.succeeds(newProgram, "store", "inspect", "--data", r.data(2)); !strings.Contains(out, ".damaged") {
			t.Errorf("the damaged files are not listed:\n%s", out)
		}
		r.succeeds(newProgram, "store", "verify", "--data", r.data(2))
	})
}

// The host has the only copy of each group. The sector has one write of one group, which has many more after it.
func TestASoleCopyWhoseLogHasLostASectorKeepsItsOtherGroups(t *testing.T) {
	const keys, groups = 60, 3
	onFlatAndPebble(t, func(t *testing.T, release string) {
		r := newRig(t, local.Options{Hosts: 1, Groups: groups, Release: release})
		client, padding := r.dial(), fmt.Sprintf("%x", sha512.Sum512(nil))
		for range 4 {
			padding += fmt.Sprintf("%x", sha512.Sum512([]byte(padding))) // It does not compress.
		}
		value := func(n int) []byte { return fmt.Appendf(nil, "%s<%d>%s", padding, n, strings.ToUpper(padding)) }
		for n := range keys {
			r.check(client.Set(r.ctx, fmt.Sprint(n), value(n)))
		}
		r.check(r.Kill(r.ctx, 1))
		r.loseSectorOfLog(1, "<20>")
		backup := filepath.Join(t.TempDir(), "backup")
		r.refuses("What the host has is in "+backup, newProgram, "store", "export", "--data", r.data(1), "--out", backup)
		r.succeeds(newProgram, "store", "import", "--data", t.TempDir(), "--cluster", r.File(), "--host", 1, "--in", backup)

		r.check(r.Start(r.ctx, 1, ""))
		r.operate("host accept", "--host", 1)
		for _, group := range []int{1000000, 1, 2, 3} {
			r.operate("group recover", "--group", group, "--yes")
		}
		groupOf := func(n int) int { return client.Topology().IndexOf(kv.Slot(fmt.Sprint(n))) }
		for n := range keys {
			got, found, err := client.Get(r.ctx, fmt.Sprint(n))
			r.check(err)
			if lost := groupOf(n) == groupOf(20) && n >= 20; found == lost || found && !bytes.Equal(got, value(n)) {
				t.Errorf("key %d: found is %v, with %d bytes", n, found, len(got))
			}
		}
	})
}
