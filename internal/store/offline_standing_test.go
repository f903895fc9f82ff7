package store

import (
	"errors"
	"io"
	"maps"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// tools are all that can be done to a stopped store that has gone from the backend "former" to flat.
var tools = map[string]func(*rig) error{
	"inspect":     func(r *rig) error { _, err := Inspect(r.tool()); return err },
	"verify":      func(r *rig) error { _, err := VerifyOffline(r.tool()); return err },
	"export":      func(r *rig) error { return Export(r.tool(), io.Discard) },
	"stay":        func(r *rig) error { return Rollback(r.tool(), "flat") },
	"go back":     func(r *rig) error { return Rollback(r.tool(), "former") },
	"copy afresh": func(r *rig) error { return Rollback(r.tool(), "fresh") },
}

// offlineVerdicts has what verify and export say after each of the fates that leave a disk stale. After the others they succeed.
// They fail if the log lacks a batch that STORE, or the mark of the disk's last run, shows to have been saved.
var offlineVerdicts = map[string]error{
	"a copy that missed a write":           errLostEnd,
	"an old copy with TrustDisk":           errLostEnd,
	"an old authority alone, with no mark": errLostEnd,

	// Both have missed a pin, which takes a sync number.
	"a copy that missed a pin":                       errLostEnd,
	"an old copy that an offline tool has worked on": errLostEnd,

	// These lack no batch.
	"a copy that missed a switch":            nil,
	"a copy from before an offline rollback": nil,
	"an old STORE alone":                     nil,

	// Here the mark is of another run.
	"a copy from the last boot":                          nil,
	"a copy from another line of boots that got further": nil,
}

func TestNoOfflineToolChangesWhatTheNextStartMakesOfADisk(t *testing.T) {
	t.Parallel()
	for name, tool := range tools {
		for _, fate := range fates {
			t.Run(name+"/"+fate.name, func(t *testing.T) {
				r := started(t, "former", "flat", "twin", "fresh")
				r.migrate("flat")
				r.idle()
				fate.happen(r)
				var want error
				if name == "verify" || name == "export" {
					want = offlineVerdicts[fate.name]
				}
				for range 2 {
					if err := tool(r); !errors.Is(err, want) {
						t.Fatalf("got %v, want %v", err, want)
					}
				}
				r.open()
				r.wantStanding(fate.want)
			})
		}
	}
}

// Here the mark vouches for the disk, and it is the disk that says which replicas have yet to catch up.
func TestNoOfflineToolRaisesOrLowersAStoredStanding(t *testing.T) {
	want := map[backend.GroupID]backend.Standing{1: backend.Stale, 2: backend.Unproven, 3: backend.Proven}
	for name, tool := range tools {
		for _, clean := range []bool{true, false} {
			r := newRig(t, 1, "former", "flat", "twin", "fresh")
			r.open()
			r.migrate("flat")
			for g := range backend.GroupID(3) {
				u := r.create(g+1, 2, 10)
				u.State.Standing = want[g+1]
				r.write(u)
			}
			if clean {
				r.drain()
				r.stopCleanly()
			}
			r.crash(false)
			r.must(tool(r))
			r.open()
			got := map[backend.GroupID]backend.Standing{}
			for _, replica := range r.Replicas() {
				got[replica.Group] = replica.Standing
			}
			if !maps.Equal(got, want) {
				t.Errorf("after %s (stopped cleanly: %v) the standings are %v", name, clean, got)
			}
		}
	}
}
