package store

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

// failUnder makes a dead disk of a folder.
func (r *rig) failUnder(dir string) {
	r.disk.SetFault(func(op disk.Op) error {
		if strings.HasPrefix(op.Path, dir+"/") {
			return syscall.EIO
		}
		return nil
	})
}

// withDeadSecondDisk returns a rig that has given up a mirror whose files cannot be deleted.
func withDeadSecondDisk(t *testing.T) *rig {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 100, 10_000))
	r.must(r.Migrate("twin", "/other"))
	r.must(r.Migrate("flat", ""))
	r.reach(Following)
	r.failUnder("/other")
	r.must(r.DropMirror())
	r.drain()
	return r
}

func TestAFormerMirrorThatCannotBeDeletedDoesNotHideAFullDisk(t *testing.T) {
	r := withDeadSecondDisk(t)
	r.ExpectSnapshot(t, 200_000)
	r.disk.SetCapacity(r.disk.Used() + 150_000)
	if r.drain(); !r.Space().Full {
		t.Fatalf("new data is taken although the next snapshot no longer fits: %+v", r.Space())
	}
}

func TestAFormerMirrorThatCannotBeDeletedDoesNotKeepTheNextOneOnTheDisk(t *testing.T) {
	r := withDeadSecondDisk(t)
	r.migrate("twin")
	r.fill()
	for range 3 {
		r.drain()
		r.pass(time.Minute)
	}
	r.wantFolders("twin")
}

func TestAMirrorThatKeepsFailingDoesNotMakeTheRecordGrow(t *testing.T) {
	r := started(t)
	r.must(r.Migrate("twin", "/other"))
	r.Work()
	r.failUnder("/other")
	for range 50 {
		r.churn(1)
		r.drain()
		r.pass(lastRetry)
	}
	if n := len(r.current().Dropping); n > 2 {
		t.Fatalf("STORE lists %d former mirrors", n)
	}
}
