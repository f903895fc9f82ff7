package store

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/internal/store/folder"
)

// smallVolume mounts a tmpfs until the test ends.
func smallVolume(t *testing.T, options string) string {
	volume := t.TempDir()
	if err := syscall.Mount("small", volume, "tmpfs", 0, options); err != nil {
		t.Skipf("this needs to mount a file system: %v", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(volume, syscall.MNT_DETACH) })
	return volume
}

func TestAFileThatFindsNoInodeDoesNotUseUpTheReserve(t *testing.T) {
	r, volume := newRig(t, 1), smallVolume(t, "size=32m,nr_inodes=200")
	r.options.Dir, r.options.FS = volume+"/store", nil
	r.open()
	defer r.Close()
	r.workFor(spaceInterval)
	for n := range 200 {
		_ = os.WriteFile(fmt.Sprint(volume, "/", n), nil, 0o600)
	}
	held := r.reserve.HeldBytes()
	r.wantErr(r.SaveNote("new", nil), syscall.ENOSPC)
	if left := r.reserve.HeldBytes(); held == 0 || left != held {
		t.Fatalf("the reserve had %d bytes, and has %d", held, left)
	}
}

func TestPebbleOnAnotherVolumeGoesOnAndStartsWithNoFreeInode(t *testing.T) {
	r, volume := newRig(t, 1, "flat", "pebble"), smallVolume(t, "size=1g,nr_inodes=300")
	r.options.Dir, r.options.FS, r.options.ReserveBytes = t.TempDir(), nil, defaultReserveBytes
	r.open()
	t.Cleanup(func() { _ = r.Close() })
	r.write(r.create(1, 10, 100))
	r.must(r.Migrate("pebble", volume))
	r.reach(Following)
	r.must(r.DropMirror())
	r.workFor(spaceInterval)
	takeInodes := func() {
		for {
			f, err := os.CreateTemp(volume, "other")
			if err != nil {
				return
			}
			r.must(f.Close())
		}
	}
	takeInodes()
	log, err := r.drawingOn(r.authority.reserve, r.authority, func() folder.Allowance { return folder.LogAllowance }).Create(volume + "/next.log")
	r.must(err)
	r.must(log.Close())
	r.stopCleanly()
	takeInodes()
	r.open()
	r.check()
}

// The flat files of 93481c62 have no SYNCED, and only a start may use a spare inode for it.
func TestAStoreThatIsUpgradedWithNoFreeInodeSavesItsFirstBatch(t *testing.T) {
	r := newRig(t, 1)
	r.options.ReserveBytes = defaultReserveBytes
	r.open()
	r.write(r.create(1, 1, 10))
	r.workFor(spaceInterval)
	r.stopCleanly()
	r.must(r.disk.Remove(r.current().Authority.Dir("/data") + "/SYNCED"))
	r.takeInodes()
	r.open()
	r.takeInodes()
	r.write(r.extend(1, 1, 10))
}
