package store

import (
	"bytes"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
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
	r.workUntil("a mirror", func() bool { return r.current().Mirror.Created })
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

func (r *rig) wantNewerMirrorKept(acknowledged backend.Entry) {
	r.t.Helper()
	r.wantStanding(backend.Stale)
	r.idle()
	hasIt := func(content string) bool { return strings.Contains(content, string(acknowledged.Data)) }
	if kept := r.Status().Kept; len(kept) != 1 || !kept[0].Stale || !slices.ContainsFunc(slices.Collect(maps.Values(files(r.t, r.disk, kept[0].Dir))), hasIt) {
		r.t.Fatalf("the newer copy is not kept: %+v", kept)
	}
}

func onEitherVolume(t *testing.T, test func(r *rig, acknowledged backend.Entry)) {
	for _, volume := range []string{"/data", "/second"} {
		t.Run(volume[1:], func(t *testing.T) { test(withOneVolumeRestored(t, volume)) })
	}
}

// rebootCleanly loses only the mark. A power loss may cost the mirror its writes too.
func (r *rig) rebootCleanly() { r.must(ForgetMark(r.options)) }

func TestAStartLooksAtTheMirrorBeforeItsReplicasCount(t *testing.T) {
	onEitherVolume(t, func(r *rig, acknowledged backend.Entry) {
		r.rebootCleanly()
		r.open()
		r.wantNewerMirrorKept(acknowledged)
		r.stopCleanly()
		var backup bytes.Buffer
		if r.must(ExportKept(r.options, &backup)); !bytes.Contains(backup.Bytes(), acknowledged.Data) {
			t.Error("the export lacks the last write")
		}

		r.open()
		r.catchUp(1)
		r.workUntil("a mirror again", func() bool { return r.Status().MirrorAttached })
		r.wantKept(false)
		r.reboot()
		r.open()
		r.wantStanding(backend.Unproven)
	})
}

func TestACrashWhileANewerMirrorIsKeptDoesNotChangeTheVerdict(t *testing.T) {
	onEitherVolume(t, func(r *rig, acknowledged backend.Entry) {
		r.rebootCleanly()
		restored := r.copyOf()
		for steps := int64(0); ; steps++ {
			var left atomic.Int64
			left.Store(steps)
			r.disk, r.runtime = restored.Clone(), disk.NewSim(0)
			r.options.FS, r.options.RuntimeFS = r.disk, r.runtime
			r.disk.SetFault(func(op disk.Op) error {
				if op.Kind.Changes() && left.Add(-1) < 0 || left.Load() < 0 {
					return disk.ErrCrashed
				}
				return nil
			})
			s, err := Open(r.options)
			if err == nil {
				r.Store = s
			}
			r.crash(false)
			r.rebootCleanly()
			r.open()
			r.wantNewerMirrorKept(acknowledged)
			if r.crash(false); err == nil {
				return
			}
		}
	})
}

func TestARollbackDoesNotReplaceAMirrorThatIsNewerThanItsAuthority(t *testing.T) {
	onEitherVolume(t, func(r *rig, acknowledged backend.Entry) {
		r.rebootCleanly()
		r.must(Rollback(r.options, r.storedMirror()))
		r.open()
		r.wantNewerMirrorKept(acknowledged)
	})
}

// storedMirror returns the backend that a stopped store's record names as the mirror.
func (r *rig) storedMirror() string {
	report, err := Inspect(r.options)
	r.must(err)
	return report.Mirror
}

// By the time that the mirror can be read, the authority has passed its sync number.
func TestANewerMirrorThatAStartCouldNotReadStopsTheStoreOnceItCan(t *testing.T) {
	onEitherVolume(t, func(r *rig, acknowledged backend.Entry) {
		r.rebootCleanly()
		folder := "/" + r.storedMirror() + "-"
		r.disk.SetFault(func(op disk.Op) error {
			if strings.Contains(op.Path, folder) || strings.Contains(op.Path, "/REACHED-") {
				return syscall.EACCES
			}
			return nil
		})
		r.open()
		for g := range backend.GroupID(40) {
			r.write(r.create(g+2, 1, 10))
		}
		r.disk.SetFault(nil)
		r.drain()
		r.wantErr(r.Err(), errNewerMirror)
		r.crash(false)
		r.rebootCleanly()
		r.open()
		r.wantNewerMirrorKept(acknowledged)
	})
}

func TestAStartAfterARebootWaitsOnlyAWhileForAMirrorThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := started(t)
		r.migrate("twin")
		r.migrate("flat")
		r.reboot()
		release := make(chan struct{})
		r.options.Now, r.options.Drivers[1].Open = nil, func(backend.Options) (backend.Backend, error) {
			<-release
			return nil, syscall.EIO
		}
		r.open()
		close(release)
		r.wantStanding(backend.Unproven)
	})
}

// The former authority is twenty batches ahead, and no mark has told the authority of that.
func TestAFormerAuthorityThatBecomesTheMirrorDoesNotPassForANewerDisk(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	r.detach()
	for range 20 {
		r.write(r.extend(1, 1, 10))
	}
	r.reboot()
	r.must(Rollback(r.oldRelease(), "flat"))
	r.open()
	r.catchUp(1)
	r.workUntil("a mirror again", func() bool { return r.Status().MirrorAttached })
	r.reboot()
	r.open()
	r.wantStanding(backend.Unproven)
}
