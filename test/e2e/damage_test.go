package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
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
