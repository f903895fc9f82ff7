package store

import (
	"bytes"
	"errors"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// failRemovals makes every clean-up fail, and every other step that also picks.
func (r *rig) failRemovals(also func(disk.Op) bool) {
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRemove || also(op) {
			return syscall.EIO
		}
		return nil
	})
}

// wantBackupOf fails unless a file can be imported, and holds one replica with so many entries.
func (r *rig) wantBackupOf(path string, g backend.GroupID, last uint64) {
	r.t.Helper()
	b, err := disk.ReadFile(r.disk, path)
	r.must(err)
	imported, rest := newRig(r.t, 2), bytes.NewReader(b)
	r.must(Import(imported.options, "", rest))
	imported.open()
	if got := imported.Replicas(); len(got) != 1 || got[0].Group != g || got[0].Last != last || len(b) != len(imported.backup()) {
		r.t.Fatalf("%s has %d bytes, and holds %+v", path, len(b), got)
	}
}

func TestACopyThatIsSetAsideTakesNothingFromOneThatFailedAndCouldNotBeRemoved(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 20, 1000), r.create(2, 1, 10))
	r.failRemovals(func(op disk.Op) bool { return op.Kind == disk.OpRename })
	_, err := r.SetAside(1)
	r.wantErr(err, syscall.EIO)
	r.disk.SetFault(nil)
	path, err := r.SetAside(2)
	r.must(err)
	r.wantBackupOf(path, 2, 1)
}

// The caller deletes the replica once the call has succeeded.
func TestWhatIsSetAsideOutlivesAPowerLossUnlessAnErrorWasReturned(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 3, 10))
	r.snapshot(1, 100)
	r.write(r.extend(1, 2, 10))
	r.stopCleanly()
	var path string
	r.failEachStep(func() error {
		s, err := Open(r.options)
		if err != nil {
			return err
		}
		r.Store = s
		path, err = s.SetAside(1)
		return err
	}, func(err error) {
		if r.disk.PowerLoss(); err == nil {
			r.wantBackupOf(path, 1, 5)
		}
	})
}

// cutShort takes so many bytes, fails once, and then takes any more.
type cutShort int

func (c *cutShort) Write(p []byte) (int, error) {
	if *c -= cutShort(len(p)); *c < 0 {
		*c = 1 << 30
		return 0, syscall.ENOSPC
	}
	return len(p), nil
}

func TestABackupThatIsCutShortAnywhereSaysSo(t *testing.T) {
	r := started(t)
	size := len(r.backup())
	for _, write := range []func(io.Writer) error{
		r.Backup,
		func(w io.Writer) error { return errors.Join(r.Close(), Export(r.tool(), w)) },
	} {
		for _, room := range []int{0, 20, size / 2, size - 1} {
			r.wantErr(write(new(cutShort(room))), syscall.ENOSPC)
		}
	}
}

func TestAnImportInWhichAnyStepFailsLeavesAllOrNothing(t *testing.T) {
	t.Parallel()
	source := newRig(t, 1)
	source.open()
	u := source.create(2, 2, 10)
	u.Entries[1].Level.Protocol = 2
	source.write(source.create(1, 2, 10), u)
	source.must(source.SetClusterID(7, true))
	backup := source.backup()

	r := newRig(t, 2)
	r.open() // only so that the rig has a store to close
	r.use(disk.NewSim(2))
	r.runtime = disk.NewSim(2)
	load := func() error { return Import(r.options, "", bytes.NewReader(backup)) }
	r.failEachStep(load, func(err error) {
		r.disk.PowerLoss()
		if _, incomplete := Inspect(r.tool()); incomplete != nil && err != nil {
			r.must(load())
		}
		r.open()
		if r.wantStanding(backend.Stale); len(r.Replicas()) != 2 || r.ClusterID() != 7 || r.Accepted() || r.Floor("kv").Protocol != 2 {
			t.Fatalf("the store has cluster %d, the floor %v, and %+v", r.ClusterID(), r.Floor("kv"), r.Replicas())
		}
	})
}

func TestANewMirrorSharesNothingWithOneThatCouldNotBeDeleted(t *testing.T) {
	r := started(t)
	r.write(r.create(9, 3, 10))
	r.mirrorOnly("twin")
	r.failRemovals(func(disk.Op) bool { return false })
	r.must(r.DropMirror())
	r.workAWhile()
	r.disk.SetFault(nil)
	r.write(backend.Update{Group: 9, Erase: true}, r.create(1, 2, 10))
	r.migrate("twin")
	r.pass(time.Hour) // after which the deletion is tried again
	r.workAWhile()
	r.check() // first, since a mirror would wait for ever for a damaged authority to be repaired
	r.drain()
	r.crash(true)
	r.open()
	r.check()
	r.drain()
	r.wantFolders("flat", "twin")
}
