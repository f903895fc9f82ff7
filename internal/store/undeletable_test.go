package store

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// The first file of that kind which is to be deleted cannot be, as when its inode is on a bad sector.
func TestOneFileThatCannotBeDeletedHoldsUpNoOther(t *testing.T) {
	for name, first := range map[string]disk.Op{
		"a snapshot's renaming": {Kind: disk.OpRename, Path: "-0.blob"},
		"a snapshot's removal":  {Kind: disk.OpRemove, Path: ".blob"},
		"a segment":             {Kind: disk.OpRemove, Path: ".log"},
	} {
		t.Run(name, func(t *testing.T) {
			r, stuck := newRig(t, 1), ""
			r.open()
			r.write(r.create(1, 1, 10))
			r.disk.SetFault(func(op disk.Op) error {
				if op.Kind == first.Kind && stuck == "" && strings.HasSuffix(op.Path, first.Path) {
					stuck = op.Path
				}
				if op.Kind.Changes() && op.Path == stuck {
					return syscall.EIO
				}
				return nil
			})
			for range 40 {
				r.write(r.extend(1, 100, 1000)) // more than is kept for reuse
				r.snapshot(1, 100_000)
				state := r.replica(1).State
				state.Base = state.Snapshot.Position
				r.write(backend.Update{Group: 1, State: &state})
				for range 3 {
					r.pass(spaceInterval)
					r.drain()
				}
			}
			if used := r.disk.Used(); stuck == "" || used > 1<<20 {
				t.Fatalf("with %q stuck, the store takes %d bytes", stuck, used)
			}
			r.disk.SetFault(nil)
			r.pass(spaceInterval)
			r.drain()
			for path := range files(t, r.disk, "/data") {
				if strings.HasPrefix(path, strings.TrimSuffix(stuck, "0.blob")) {
					t.Fatalf("%s was not tried again", path)
				}
			}
			r.crash(true)
			r.open()
			r.check()
		})
	}
}

// A mirror that fails is made afresh. Each old copy would stay, until the disk was too full for the authority.
func TestCopiesOfAMirrorThatCannotBeDeletedDoNotPileUp(t *testing.T) {
	r := started(t)
	r.migrate("twin")
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRemove && strings.Contains(op.Path, "/flat-") {
			return syscall.EIO
		}
		return nil
	})
	for range 50 {
		r.churn(20)
		r.pass(lastRetry)
		r.drain()
	}
	if copies := len(r.current().Dropping); copies > undeletedCopies || !strings.Contains(r.Status().Error, "cannot be deleted") {
		t.Fatalf("there are %d old copies, and the status is %+v", copies, r.Status())
	}
	r.disk.SetFault(nil)
	r.pass(time.Minute)
	r.must(r.Abort())
	r.migrate("flat")
	r.drain()
	r.wantFolders("flat", "twin")
	r.check()
}
