package store

import (
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

const bigSnapshot = 3 << 20 // enough to be freed in steps

func sharing(t *testing.T) *rig {
	r := newRig(t, 1, "flat", "pebble").shareBlobs(true)
	r.options.ReserveBytes = 1 << 10
	r.open()
	r.write(r.create(1, 5, 10))
	r.snapshot(1, bigSnapshot)
	return r
}

// workAWhile is drain for a mirror that is waiting, and so never runs out of work.
func (r *rig) workAWhile() {
	for range 100 {
		r.Work()
	}
}

func TestASnapshotIsWrittenOnceAndOutlivesEitherBackend(t *testing.T) {
	for _, last := range []string{"flat", "pebble"} {
		r := sharing(t)
		r.migrate("pebble")
		r.snapshot(1, bigSnapshot)
		r.migrate(last)
		r.checkMirror()
		if s := r.Status(); r.disk.Used() > bigSnapshot*3/2 || s.CopiedBytes > 1000 || s.LinkedBytes != 2*bigSnapshot || s.MirrorBytes > bigSnapshot/2 {
			t.Fatalf("%d bytes are used: %+v", r.disk.Used(), s)
		}
		r.must(r.DropMirror())
		r.wantFolders(last)
		r.check()
		r.crash(true)
		r.open()
		r.check()
	}
}

func TestASnapshotThatCannotBeLinkedIsCopied(t *testing.T) {
	r := sharing(t)
	r.disk.SetFault(func(op disk.Op) error { return map[disk.OpKind]error{disk.OpLink: syscall.EXDEV}[op.Kind] })
	r.migrate("pebble")
	if r.check(); r.Status().CopiedBytes < bigSnapshot {
		t.Fatalf("%+v", r.Status())
	}
}

func TestVerifyReadsASharedSnapshotFromTheDeviceAndItsDamageIsTheAuthoritys(t *testing.T) {
	r := sharing(t)
	r.migrate("pebble")
	chunk, _ := r.model.Chunk(backend.BlobID{Group: 1, Number: r.snapshot(1, 5000).Blob}, 0)
	r.loseSector(r.current().Authority, chunk[1000:1100])
	r.must(r.Verify())
	r.must(r.Migrate("flat", ""))
	r.workAWhile()
	if s := r.Status(); s.Authority != "pebble" || s.Mismatch != "" || len(r.Damage()) != 1 {
		t.Fatalf("%+v, with damage %v", s, r.Damage())
	}
	r.snapshot(1, 5000) // as the replica would
	r.reach(Following)
	r.check()
}

// Unlike a snapshot, the new backend's own files can be lost without harm to flat's.
func TestLosingTheNewBackendsFolderDoesNotCloseTheWayBackWhenSnapshotsAreShared(t *testing.T) {
	r := sharing(t)
	r.migrate("pebble")
	r.churn(10)
	r.stopCleanly()
	r.must(disk.RemoveAll(r.disk, r.current().Authority.Dir("/data")))
	r.goBackAlone()
	r.check()
}

func TestAMigrationAsksOnlyForTheRoomThatItNeeds(t *testing.T) {
	r := sharing(t)
	r.disk.SetCapacity(r.disk.Used() + reserveBytes(0) + bigSnapshot/2)
	r.wantErr(r.Migrate("pebble", "/another-disk"), ErrNoSpace)
	r.migrate("pebble")
}

func TestAGroupIsCopiedOnceItsReplicaHasCompactedOrHasHadTimeTo(t *testing.T) {
	r := newRig(t, 1)
	r.options.Compacts = true
	r.open()
	r.write(r.create(1, 100, 1000), r.create(2, 10, 10))
	r.must(r.Migrate("twin", ""))
	r.workAWhile()
	if got := r.WantsCompacted(); !slices.Equal(got, []backend.GroupID{1, 2}) || r.Status().CopiedBytes != 0 {
		t.Fatalf("it asks for %v: %+v", got, r.Status())
	}
	r.snapshot(1, 500)
	state := r.replica(1).State
	state.Base = state.Snapshot.Position
	r.write(backend.Update{Group: 1, State: &state})
	r.Compacted(1)
	r.workAWhile()
	if s := r.Status(); s.CopiedBytes != 500 || s.Stage != Copying {
		t.Fatalf("%+v", s)
	}
	r.pass(compactionPatience)
	r.reach(Following)
	r.check()

	r.crash(true)
	r.open()
	if r.drain(); len(r.WantsCompacted()) > 0 || r.Status().Authority != "twin" {
		t.Fatalf("a mirror that is nearly complete asks for %v", r.WantsCompacted())
	}
}

func TestAMirrorDoesNotWaitForARemovedReplicaToCompact(t *testing.T) {
	r := newRig(t, 1)
	r.options.Compacts = true
	r.open()
	r.write(r.create(1, 10, 10), r.create(2, 10, 10))
	r.must(r.Migrate("twin", ""))
	r.workAWhile()
	r.write(backend.Update{Group: 1, Erase: true}, backend.Update{Group: 2, Erase: true, State: &backend.State{Group: 2, Removed: 11}})
	if r.workAWhile(); len(r.WantsCompacted()) > 0 {
		t.Fatalf("it still asks for %v", r.WantsCompacted())
	}
	r.reach(Following)
	r.check()
}

func TestAMirrorThatHasFailedToTakeASnapshotIsNotShownAsFollowing(t *testing.T) {
	t.Parallel()
	r := dualWriting(t, 1, false)
	r.reach(Following)
	dir := r.current().Mirror.Dir(r.options.Dir)
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind.Changes() && strings.HasPrefix(op.Path, dir) {
			return syscall.EIO
		}
		return nil
	})
	r.storeSnapshot(1, &backend.Snapshot{}, 100).Release()
	r.disk.SetFault(nil)
	if status := r.Status(); status.Stage == Following {
		t.Fatalf("before the mirror's next step: %+v", status)
	}
	r.reach(Failed)
}

func TestADropThatWaitsForTheReaderOfABackupSaysSo(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 10, 100))
	reader, err := r.OpenSnapshot(1, r.snapshot(1, 5000))
	r.must(err)
	r.snapshot(1, 5000)
	r.migrate("twin")
	r.must(r.DropMirror())
	if r.drain(); r.Status().Stage != Dropping || r.Status().HeldUp == "" {
		t.Fatalf("%+v", r.Status())
	}
	reader.Release()
	if r.reach(Idle); r.Status().HeldUp != "" {
		t.Fatalf("%+v", r.Status())
	}
}

// Only the device loses the sector, and the page cache keeps it.
func TestARestoreStandsForASwitchsReadingOnlyIfThatWasAskedForSinceTheStart(t *testing.T) {
	sinceStart := func(r *rig) error { return r.MigrateSinceStart("pebble", "") }
	for name, c := range map[string]struct {
		expected, damaged, readAgain bool
		ask                          func(*rig) error
	}{
		"a rollout":             {expected: true, ask: sinceStart},
		"an operator":           {expected: true, readAgain: true, ask: func(r *rig) error { return r.Migrate("pebble", "") }},
		"after a pause":         {expected: true, readAgain: true, ask: func(r *rig) error { return errors.Join(sinceStart(r), r.Pause(), r.Resume()) }},
		"an ordinary start":     {readAgain: true, ask: sinceStart},
		"a restore that failed": {expected: true, damaged: true, ask: sinceStart},
	} {
		t.Run(name, func(t *testing.T) {
			r := sharing(t)
			r.options.ExpectsSwitch = c.expected
			r.restart()
			if c.damaged {
				r.must(r.disk.LoseSector(r.fileOf(r.current().Authority, "blobs/"), 1024))
			}
			restore, err := r.OpenSnapshot(1, r.replica(1).Snapshot)
			r.must(err)
			_, err = io.Copy(io.Discard, restore)
			if restore.Release(); errors.Is(err, backend.ErrDamaged) != c.damaged {
				t.Fatalf("the restore ended with %v", err)
			}
			read := r.countReads(".blob")
			r.must(c.ask(r))
			if c.damaged {
				if r.workAWhile(); r.Status().Authority != "flat" {
					t.Fatalf("%+v", r.Status())
				}
				return
			}
			r.workUntil("the switch", func() bool { return r.Status().Authority == "pebble" })
			if bytes := read.Swap(0); (bytes >= bigSnapshot) != c.readAgain {
				t.Fatalf("the switch read %d bytes of the snapshot", bytes)
			}
			if r.migrate("flat"); read.Load() < bigSnapshot {
				t.Fatalf("the next switch read %d bytes of the snapshot", read.Load())
			}
		})
	}
}
