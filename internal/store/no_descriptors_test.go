package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// writeThroughALackOfDescriptors writes for a second, during which the process can open no file. The writes may wait until it can.
func (r *rig) writeThroughALackOfDescriptors() error {
	var lacking atomic.Bool
	lacking.Store(true)
	r.disk.SetFault(func(op disk.Op) error {
		opens := op.Kind == disk.OpOpen || op.Kind == disk.OpCreate || op.Kind == disk.OpList || op.Kind == disk.OpSyncDir
		if opens && lacking.Load() {
			return syscall.EMFILE
		}
		return nil
	})
	time.AfterFunc(time.Second, func() { lacking.Store(false) })
	for n := 0; lacking.Load() || n < 100; n++ {
		if err := r.try(Write{Updates: []backend.Update{r.extend(1, 1, 8<<10)}}); err != nil {
			return err
		}
		time.Sleep(5 * time.Millisecond)
	}
	return nil
}

// Clients' connections can use up a process's descriptors, and nothing is wrong with the disk. An open that is refused has lost nothing.
func TestAMomentWithoutFileDescriptorsCostsNeitherTheHostNorTheWayBack(t *testing.T) {
	t.Run("the host", func(t *testing.T) {
		r := newRig(t, 1, "pebble")
		r.open()
		r.write(r.create(1, 1, 10))
		r.run()
		r.must(r.writeThroughALackOfDescriptors())
		r.check()
	})
	t.Run("the way back", func(t *testing.T) {
		r := newRig(t, 1, "flat")
		r.options.Drivers = append(r.options.Drivers, bigFlat("twin")) // which needs no new file meanwhile
		r.open()
		r.write(r.create(1, 1, 10))
		r.migrate("twin")
		r.idle()
		wayBack := r.current().Mirror
		r.run()
		r.must(r.writeThroughALackOfDescriptors())
		r.awaitAttached()
		if r.current().Mirror != wayBack {
			t.Fatal("the flat files were deleted, and until the new copy ended only the new release could go back")
		}
	})
}

func TestTheScrubDoesNotTakeALackOfDescriptorsForDamage(t *testing.T) {
	r := started(t)
	r.disk.SetFault(func(disk.Op) error { return syscall.EMFILE })
	r.wantErr(r.unlessRecordReads(r.current()), syscall.EMFILE)
}

// A store that does not run, as at its start and its stop, cannot wait. The call then fails, and has still lost nothing.
func TestAMirrorThatCannotWaitForADescriptorIsNotDeleted(t *testing.T) {
	r := newRig(t, 1, "flat")
	r.options.Drivers = append(r.options.Drivers, bigFlat("twin"))
	r.open()
	r.write(r.create(1, 1, 10))
	r.migrate("twin")
	r.idle()
	wayBack := r.current().Mirror
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpCreate && strings.HasPrefix(op.Path, wayBack.Dir("/data")) {
			return syscall.ENFILE
		}
		return nil
	})
	for range 20 {
		r.write(r.extend(1, 1, 8<<10))
		r.Work()
	}
	r.disk.SetFault(nil)
	r.pass(lastRetry)
	r.idle()
	if r.checkMirror(); r.current().Mirror != wayBack {
		t.Fatal("the flat files were deleted")
	}
}
