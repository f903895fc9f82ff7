package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// Such a start gives the store another id, after it has attached the mirror.
func TestAStoreThatStartedFromAnOldCopyCanBeTakenBackAfterAKillAtAnyStep(t *testing.T) {
	r := dualWriting(t, 1, true)
	r.stopCleanly()
	old, model := r.disk.Clone(), r.model.Clone()
	r.open()
	r.churn(3)
	r.stopCleanly()
	r.use(old)
	r.model = model
	r.open()
	r.wantStanding(backend.Stale)
	for _, replica := range r.Replicas() {
		r.must(r.model.Apply(backend.Batch{Updates: []backend.Update{{Group: replica.Group, State: &replica.State}}}))
	}
	r.note(export(t, r.model), nil)
	r.idle()
	w := wreckAt(r, 1, 0)
	for range 4 {
		r.writeSomething()
		r.wantAttached(true)
	}
	for i, w := range w.stop() {
		if err := r.after(w).takeUpAlone(w.step, i); err != nil {
			t.Errorf("status says attached, but after a kill before %s: %v", w.step, err)
		}
	}
}

// The mirror is a batch ahead, and the start takes that back. It is killed before it has read back what the mirror made of that.
func TestTheBatchByWhichAStartTakesOneBackIsComparedToo(t *testing.T) {
	r := newRig(t, 1)
	mirror := r.spyOn("flat")
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("twin")                                     // and flat has not been read again yet, so VERIFIED says nothing of it
	for r.write(r.extend(1, 1, 10)); r.sequence%2 == 0; { // the mirror goes first for even numbers
		r.write(r.extend(1, 1, 10))
	}
	var w wreck
	mirror.before = func(call string) error {
		if call == "Entries" && w.disk == nil {
			w = r.wreckNow()
		}
		return nil
	}
	want := r.replica(1)
	r.write(r.extend(1, 1, 10))
	starting := r.after(w)
	changeUpdate(1, func(u *backend.Update) {
		if u.Cut > 1 {
			u.Cut--
		}
	})(mirror)
	wrecks := wreckAt(starting, 1, 0)
	starting.open()
	all := wrecks.stop()
	starting.wantAttached(false)
	starting.crash(false)
	mirror.apply = nil
	for _, w := range all {
		if again, err := r.goBackOnACopy(w); err == nil {
			again.openAs(again.oldRelease())
			if got := again.Replicas()[0]; got.Last < want.Last {
				t.Errorf("after a kill before %s, a %v replica ends at %d, and had acknowledged %d", w.step, got.Standing, got.Last, want.Last)
			}
			again.must(again.Close())
		}
	}
}

// The mark has its page, and is overwritten in place. The note has none yet.
func TestAFullRuntimeFolderDoesNotKeepTheNewProgramFromGoingBack(t *testing.T) {
	for _, allowStale := range []bool{false, true} {
		r := dualWriting(t, 1, true)
		r.detach()
		r.writeSomething()
		r.crash(false)
		r.runtime.SetFault(func(op disk.Op) error {
			if op.Kind.Changes() && strings.HasSuffix(op.Path, ".batch") {
				return syscall.ENOSPC
			}
			return nil
		})
		r.options.AllowStale = allowStale
		if err := Rollback(r.options, "flat"); err != nil {
			t.Errorf("both backends are sound, and the disk has room: %v", err)
			continue
		}
		r.open()
		r.wantStanding(backend.Proven)
	}
}
