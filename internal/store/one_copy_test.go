package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

const sharedBytes = 3 * backend.ChunkBytes

// withSharedSnapshot returns a store that has switched to twin, and whose two backends share a large snapshot.
func withSharedSnapshot(t *testing.T) *rig {
	r := newRig(t, 1).shareBlobs(true)
	r.open()
	r.write(r.create(1, 10, 100))
	r.snapshot(1, sharedBytes)
	r.write(r.extend(1, 10, 100))
	r.migrate("twin")
	r.idle()
	return r
}

func TestADropDoesNotReadASnapshotThatAMirrorInStepShares(t *testing.T) {
	for name, before := range map[string]func(*rig){
		"after the switch":     func(*rig) {},
		"after a new snapshot": func(r *rig) { r.snapshot(1, sharedBytes) },
		"after a kill":         func(r *rig) { r.restart(); r.idle() },
		"after a power loss":   func(r *rig) { r.crash(true); r.open(); r.idle() },
	} {
		t.Run(name, func(t *testing.T) {
			r := withSharedSnapshot(t)
			before(r)
			checked := r.Status().CheckedBytes
			r.must(r.DropMirror())
			if read := r.Status().CheckedBytes - checked; read >= backend.ChunkBytes {
				t.Fatalf("the drop has read %d bytes", read)
			}
			r.drain()
			r.wantMirror("")
			r.crash(true)
			r.open()
			r.check()
		})
	}
}

func TestADropKeepsAMirrorThatHasAnotherCopyOfWhatIsDamaged(t *testing.T) {
	damage := func(r *rig) { r.must(r.disk.LoseSector(r.fileOf(r.current().Authority, "blobs/"), 1024)) }
	// The mirror gets the new snapshot's file, and then misses the write that names it.
	lag := func(r *rig, miss func()) {
		state := r.replica(1).State
		state.Snapshot.Position = backend.Position{Index: r.replica(1).Last, Term: state.Term}
		w := r.storeSnapshot(1, &state.Snapshot, sharedBytes)
		miss()
		r.write(backend.Update{Group: 1, State: &state})
		w.Release()
		if !r.authority.sharesFileWith(r.follower, w.id) {
			r.t.Fatal("the mirror lacks the new snapshot's file")
		}
		file, err := r.authority.sharer.BlobFile(w.id)
		r.must(err)
		r.must(r.disk.LoseSector(file.Path, 1024))
	}
	for name, harm := range map[string]func(*rig){
		"a paused mirror has the older snapshot": func(r *rig) { lag(r, func() { r.must(r.Pause()) }) },
		"a failed mirror has the older snapshot": func(r *rig) { lag(r, func() { r.failWritesUnder(r.current().Mirror) }) },
		"the authority has a file of its own": func(r *rig) {
			path := r.fileOf(r.current().Authority, "blobs/")
			r.must(disk.ReplaceFile(r.disk, path, []byte(files(r.t, r.disk, "/data")[path])))
			damage(r)
		},
		"the authority has lost its name for the file": func(r *rig) { r.lose(r.current().Authority, "blobs/") },
		"an entry after the shared snapshot": func(r *rig) {
			entries, err := r.Entries(1, 15, 15, 1)
			r.must(err)
			r.rot(r.current().Authority, entries[0].Data)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := withSharedSnapshot(t)
			mirror := r.current().Mirror
			harm(r)
			if r.wantErr(r.DropMirror(), backend.ErrDamaged); r.current().Mirror != mirror {
				t.Fatalf("the only sound copy is given up: %+v", r.Status())
			}
		})
	}
}

func TestTheScrubFindsDamageInASharedSnapshotThatADropHasLeftOut(t *testing.T) {
	r := withSharedSnapshot(t)
	r.must(r.disk.LoseSector(r.fileOf(r.current().Authority, "blobs/"), 1024))
	r.must(r.DropMirror())
	if r.scrubFully(); r.Status().DamageFound == 0 {
		t.Fatalf("%+v", r.Status())
	}
}
