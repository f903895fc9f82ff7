//go:build known_failures

package store

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// putVolumeBack replaces one folder with what an earlier copy of the disk has there, as the restore of one volume does.
func (r *rig) putVolumeBack(from *disk.Sim, dir string) {
	r.must(disk.RemoveAll(r.disk, dir))
	r.must(r.disk.MkdirAll(dir))
	var copyTree func(dir string)
	copyTree = func(dir string) {
		list, err := from.List(dir)
		r.must(err)
		for _, info := range list {
			path := filepath.Join(dir, info.Name)
			if info.IsDir {
				r.must(r.disk.MkdirAll(path))
				copyTree(path)
				continue
			}
			content, err := disk.ReadFile(from, path)
			r.must(err)
			r.must(disk.ReplaceFile(r.disk, path, content))
		}
	}
	copyTree(dir)
}

// withOneVolumeRestored returns a stopped store that has moved onto a second volume, and acknowledged many writes there.
// One of its two volumes is then put back to an earlier state. The other still has every write, the last of which is returned.
func withOneVolumeRestored(t *testing.T, volume string) (*rig, backend.Entry) {
	r := newRig(t, 1, "flat", "pebble")
	r.must(r.disk.MkdirAll("/second"))
	r.open()
	r.write(r.create(1, 5, 10))
	r.must(r.Migrate("pebble", "/second"))
	r.workUntil("a mirror", func() bool { return r.current().mirror.created })
	old := r.copyOf() // STORE says that flat is the authority
	if r.migrate("pebble"); volume == "/second" {
		old = r.copyOf()
	}
	var last backend.Update
	for range 20 {
		last = r.extend(1, 1, 64)
		r.write(last)
	}
	r.idle()
	r.crash(false)
	r.putVolumeBack(old, volume)
	return r, last.Entries[0]
}

// runsForAWhile starts the store, and gives its background work time. It reports false if the store refuses, or stops itself.
func (r *rig) runsForAWhile() bool {
	s, err := Open(r.options)
	if err != nil {
		return false
	}
	r.Store = s
	for range 5 {
		r.drain()
		r.pass(time.Minute)
	}
	return r.Err() == nil
}

// The backend on the other volume is the host's only copy of those writes, and in a group of one the only copy of all.
func TestTheRestoreOfOneVolumeDoesNotCostTheWritesOnTheOther(t *testing.T) {
	for name, volume := range map[string]string{"the volume of STORE and flat": "/data", "the volume of pebble": "/second"} {
		t.Run(name, func(t *testing.T) {
			r, acknowledged := withOneVolumeRestored(t, volume)
			onDisk := func() bool {
				for _, content := range files(t, r.disk, "/") {
					if strings.Contains(content, string(acknowledged.Data)) {
						return true
					}
				}
				return false
			}
			if !onDisk() {
				t.Fatal("the restore itself has taken the write")
			}
			if r.runsForAWhile(); !onDisk() {
				t.Fatalf("no replica has caught up, and the host has deleted its only copy of entry %d, which it had acknowledged", acknowledged.Index)
			}
		})
	}
}

// After a reboot there is no mark. But the mirror is twenty batches ahead, which proves that the authority has lost acknowledged writes.
func TestAMirrorThatIsNewerThanItsAuthorityMakesTheReplicasStale(t *testing.T) {
	for name, volume := range map[string]string{"the volume of STORE and flat": "/data", "the volume of pebble": "/second"} {
		t.Run(name, func(t *testing.T) {
			r, acknowledged := withOneVolumeRestored(t, volume)
			r.reboot()
			if !r.runsForAWhile() { // it may stop, and lower the standings at its next start
				if r.crash(false); !r.runsForAWhile() {
					return
				}
			}
			stored, err := r.authority.Replicas()
			r.must(err)
			if i := slices.IndexFunc(stored, func(p backend.Replica) bool { return p.Standing != backend.Stale && p.Last < acknowledged.Index }); i >= 0 {
				t.Fatalf("the replica is %v, and so votes, with a log up to %d, though the mirror showed that %d was acknowledged",
					stored[i].Standing, stored[i].Last, acknowledged.Index)
			}
		})
	}
}
