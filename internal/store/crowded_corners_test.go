package store

import (
	"testing"
	"time"
)

// One state machine hangs in its snapshot. A new replica is offered one that fits once, and not twice. It asks again every heartbeat.
func TestAStuckSnapshotAndALargePullDoNotKeepEveryOtherGroupFromCompacting(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 1, 1), r.create(2, 1, 1))
	r.snapshot(1, 1000)
	r.snapshot(2, 1000)
	r.ExpectSnapshot(t, 1000)
	r.leave(3 << 20)
	r.drain()
	stuck, err := r.CreateSnapshotOf(1, 1000)
	r.must(err)
	defer stuck.Release()
	for range 6000 {
		if pull, err := r.CreateSnapshotOf(3, 2<<20); err == nil {
			pull.Release()
		}
		if w, err := r.CreateSnapshotOf(2, 1000); err == nil {
			w.Release()
			return
		}
		r.pass(100 * time.Millisecond)
		r.drain()
	}
	t.Fatalf("for ten minutes a snapshot of 1,000 bytes was refused, with room for %d", r.Space().SnapshotBytes)
}

// A supervisor restarts a release that keeps crashing, while another program takes every inode.
func TestStartsWithNoFreeInodeLeaveEnoughForGoingBack(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.options.ReserveBytes, r.options.AllowStale = defaultReserveBytes, false
	r.open()
	r.write(r.create(1, 100, 5000))
	r.migrate("pebble")
	r.idle()
	starts := 0
	for ; starts < 200; starts++ {
		r.crash(false)
		r.takeInodes()
		s, err := Open(r.options)
		if err != nil {
			break
		}
		r.Store = s
	}
	if err := Rollback(r.oldRelease(), "flat"); err != nil {
		t.Fatalf("after %d starts: %v", starts, err)
	}
}

func TestADetachedMirrorIsTakenUpWithNoFreeInode(t *testing.T) {
	for _, old := range []bool{false, true} {
		r := newRig(t, 1, "flat", "pebble").shareBlobs(true)
		r.options.ReserveBytes, r.options.AllowStale = defaultReserveBytes, old
		r.open()
		r.write(r.create(1, 100, 5000))
		r.migrate("pebble")
		r.idle()
		r.detach()
		r.write(r.extend(1, 10, 5000))
		r.snapshot(1, 1000)
		r.crash(true)
		r.takeInodes()
		o := r.options
		if old {
			o = r.oldRelease()
		}
		r.must(Rollback(o, "flat"))
		r.openAs(r.oldRelease())
		if !old {
			r.check()
		}
	}
}
