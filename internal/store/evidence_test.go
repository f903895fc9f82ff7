package store

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// failEachRead starts the stopped store on copies of its disks, once for each file that it opens and each read that it
// makes, with that call failing once. A start that is refused is repeated without the fault. The store is then judged,
// and must be what it would have been without any fault.
func (r *rig) failEachRead(failure error, judge func()) {
	r.t.Helper()
	before, runtimeBefore, step := r.disk, r.runtime, ""
	defer func() {
		if r.t.Failed() {
			r.t.Log("the call that failed:", step)
		}
	}()
	for n := int64(1); ; n++ {
		r.use(before.Clone())
		r.runtime = runtimeBefore.Clone()
		r.options.RuntimeFS = r.runtime
		var reads atomic.Int64
		var failed atomic.Pointer[disk.Op]
		fail := func(op disk.Op) error {
			if op.Kind > disk.OpList || reads.Add(1) != n {
				return nil
			}
			failed.Store(&op)
			return failure
		}
		r.disk.SetFault(fail)
		r.runtime.SetFault(fail)
		served := r.runsForAWhile()
		r.runtime.SetFault(nil)
		if r.disk.SetFault(nil); failed.Load() == nil {
			return
		}
		if step = fmt.Sprint(*failed.Load()); !served {
			r.crash(false)
			if !r.runsForAWhile() { // a store stops once it has found a newer mirror
				r.crash(false)
				r.open()
			}
		}
		judge()
		r.crash(false)
	}
}

// withTheEndOfItsLogZeroed returns a rebooted store whose last batch is known only to its copy, or to its stamp.
func withTheEndOfItsLogZeroed(t *testing.T, upgraded bool) *rig {
	r := newRig(t, 1, "flat")
	r.options.TrustDisk, r.options.Upgraded = true, upgraded
	r.open()
	r.write(r.create(1, 5, 10))
	r.zeroFrom(r.current().Authority, r.writeLast(loss{batches: 1}))
	return r
}

// withANewerBackendThatWasAway returns a store that has run for long on a restored STORE, without the volume of the
// backend that had served since. That volume is back, and has the last copy of the returned entry.
func withANewerBackendThatWasAway(t *testing.T) (*rig, backend.Entry) {
	r := newRig(t, 1)
	r.options.TrustDisk = true
	r.must(r.disk.MkdirAll("/second"))
	r.open()
	r.write(r.create(1, 5, 10))
	r.must(r.Migrate("twin", "/second"))
	r.migrate("twin")
	r.migrate("flat")
	r.stopCleanly()
	old, model := r.copyOf(), r.model.Clone()
	r.open()
	r.migrate("twin")
	last := r.extend(1, 1, 64)
	r.write(last)
	r.idle()
	r.reboot()
	r.putVolumeBack(old, "/data")
	r.model = model
	r.must(r.disk.Rename("/second", "/away"))
	r.openAs(r.withTrust(r.oldRelease()))
	writeMany(r)
	r.stopCleanly()
	r.must(r.disk.Rename("/away", "/second"))
	return r, last.Entries[0]
}

func (r *rig) withTrust(o Options) Options {
	o.TrustDisk = true
	return o
}

func (r *rig) wantKeptCopyOf(e backend.Entry) {
	r.t.Helper()
	r.wantStanding(backend.Stale)
	r.stopCleanly()
	var backup bytes.Buffer
	if err := ExportKept(r.options, &backup); err != nil || !bytes.Contains(backup.Bytes(), e.Data) {
		r.t.Fatalf("the last copy of a write is gone: %v", err)
	}
}

func TestAStartInWhichAnyReadFailsIsRefusedOrRight(t *testing.T) {
	for name, prepare := range map[string]func(t *testing.T) (r *rig, judge func()){
		"a lost batch has a copy": func(t *testing.T) (*rig, func()) {
			r := withTheEndOfItsLogZeroed(t, true)
			return r, func() { r.wantStanding(backend.Proven); r.check() }
		},
		"a lost batch has a stamp": func(t *testing.T) (*rig, func()) {
			r := withTheEndOfItsLogZeroed(t, false)
			return r, func() { r.wantStanding(backend.Stale) }
		},
		"the mirror has served later": func(t *testing.T) (*rig, func()) {
			r, last := withANewerBackendThatWasAway(t)
			return r, func() { r.wantKeptCopyOf(last) }
		},
		"only REACHED shows a newer mirror": func(t *testing.T) (*rig, func()) {
			r, _ := withOneVolumeRestored(t, "/data")
			r.rebootCleanly()
			r.options = r.withTrust(r.oldRelease())
			return r, func() { r.wantStanding(backend.Stale) }
		},
		"a peer has shown the store to be old": func(t *testing.T) (*rig, func()) {
			r := started(t)
			r.must(r.RecordOld())
			r.crash(false)
			return r, func() { r.wantStanding(backend.Stale) }
		},
	} {
		for _, failure := range testenv.SampleOf([]error{syscall.EACCES, syscall.EIO}) {
			t.Run(fmt.Sprint(name, "/", failure), func(t *testing.T) {
				t.Parallel()
				r, judge := prepare(t)
				r.failEachRead(failure, judge)
			})
		}
	}
}

func TestAStartThatCannotReadACopyChangesNothing(t *testing.T) {
	r := withTheEndOfItsLogZeroed(t, true)
	before := files(t, r.disk, "/data")
	r.disk.SetFault(func(op disk.Op) error {
		if strings.Contains(op.Path, "COPY") {
			return syscall.EACCES
		}
		return nil
	})
	_, err := Open(r.options)
	r.wantErr(err, syscall.EACCES)
	if r.disk.SetFault(nil); !maps.Equal(before, files(t, r.disk, "/data")) {
		t.Error("the refused start has changed the store")
	}
}

func TestADiskIsNotTakenOnTrustIfACopyHasABadSector(t *testing.T) {
	r := withTheEndOfItsLogZeroed(t, true)
	r.must(r.disk.BreakSector(copyPathsOf(r.current().Authority, "/data")[r.sequence%2], 0))
	r.open()
	r.wantStanding(backend.Unproven)
}

func TestALevelInMemoryIsSavedThoughItsFirstWriteFails(t *testing.T) {
	r := started(t)
	r.must(r.NoteInMemory(nil))
	r.LearnInMemory("ledger", backend.FirstLevel)
	r.disk.SetFault(func(op disk.Op) error {
		if strings.Contains(op.Path, inMemoryName) {
			return syscall.EIO
		}
		return nil
	})
	r.churn(1)
	r.disk.SetFault(nil)
	r.churn(1)
	r.crash(true)
	r.open()
	if r.must(r.NoteInMemory(nil)); !r.NeedsWholeState("ledger") {
		t.Error("the store has forgotten that a build keeps the kind in memory")
	}
}
