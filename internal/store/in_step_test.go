package store

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// withFlag upgrades the store, and makes the way back a backend that previews, so that its witness is the flag in STORE.
// It comes before the store is opened.
func (r *rig) withFlag() *rig {
	r.options.Drivers[0].Previews = true
	return r.upgraded()
}

// switchedWithFlag is switched, for such a way back.
func switchedWithFlag(t *testing.T) *rig {
	r := newRig(t, 1).withFlag()
	r.open()
	r.churn(40)
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	r.write(r.extend(1, 5, 10))
	return r
}

// withEachForm runs a test with the flag, and with notes. The rig is not open yet.
func withEachForm(t *testing.T, test func(*testing.T, *rig)) {
	t.Run("with the flag", func(t *testing.T) { test(t, newRig(t, 1).withFlag()) })
	t.Run("with notes", func(t *testing.T) { test(t, newRig(t, 1)) })
	t.Run("with notes and copies", func(t *testing.T) { test(t, newRig(t, 1).upgraded()) })
}

// storedRecord reads the STORE of a stopped store.
func (r *rig) storedRecord() *record.Record {
	r.t.Helper()
	b, err := disk.ReadFile(r.disk, filepath.Join(r.options.Dir, record.Name))
	r.must(err)
	stored, err := record.Decode(b)
	r.must(err)
	return stored
}

// loseWitness leaves a stopped store as if it had never had room for one.
func (r *rig) loseWitness() { r.t.Helper(); r.must(ForgetWitness(r.disk, r.options.Dir)) }

func TestFromTheSwitchOnABatchSyncsEachLogAndItsCopyAndTakesNoReadOrNote(t *testing.T) {
	r := switchedWithFlag(t)
	var synced []string
	watch := func(op disk.Op) error {
		if op.Kind == disk.OpSync {
			synced = append(synced, strings.TrimPrefix(op.Path, "/data/")[:4])
		} else if op.Kind != disk.OpWrite || !strings.HasSuffix(op.Path, ".log") && !strings.HasSuffix(op.Path, folder.MarkSuffix) && !strings.HasPrefix(op.Path, "/data/COPY") {
			t.Errorf("the batch takes a %v of %s", op.Kind, op.Path)
		}
		return nil
	}
	r.disk.SetFault(watch)
	r.runtime.SetFault(watch)
	r.write(r.extend(1, 1, 10))
	r.runtime.SetFault(nil)
	if slices.Sort(synced); !slices.Equal(synced, []string{"COPY", "flat", "twin"}) {
		t.Errorf("the batch has synced %v", synced)
	}
	r.reboot()
	r.options.AllowStale, r.options.TrustDisk = false, true
	r.goBackAlone()
	r.check()
}

// An earlier build takes the mirror up on the flag alone, so a wrong batch must never reach its files.
func TestAWayBackThatPreviewsWritesNoWrongBatch(t *testing.T) {
	for want, plant := range map[string]func(*hooks){
		"entries 5 to 6":      changeEntry(6, flipByte),
		"term and vote":       changeState(1, func(s *backend.State) { s.Vote++ }),
		"first or last index": changeUpdate(1, func(u *backend.Update) { u.Entries = u.Entries[:1] }),
		"sync number":         func(h *hooks) { h.apply = func(b *backend.Batch) { b.Sequence++ } },
		"the mirror lacks":    func(h *hooks) { h.apply = func(b *backend.Batch) { b.Updates = nil } },
	} {
		r, mirror := flaggedWayBackSpied(t, nil)
		dir := r.current().Mirror.Dir("/data")
		before := files(t, r.disk, dir)
		plant(mirror)
		r.write(r.replace(1, 5, 2, 10))
		for path, content := range files(t, r.disk, dir) {
			if content != before[path] {
				t.Errorf("%s: %s was written", want, path)
			}
		}
		r.wantErr(Rollback(r.withoutPower(r.wreckNow(), 1).oldRelease(), "flat"), ErrStale)
		if r.reach(Failed); !strings.Contains(r.Status().Mismatch, want) {
			t.Errorf("want a mismatch in %q, got %q", want, r.Status().Mismatch)
		}
	}
}

func TestNoKillAtAnyStepOfAWrongBatchLetsTheOldProgramTakeItUp(t *testing.T) {
	withEachForm(t, func(t *testing.T, r *rig) {
		_, mirror := r.spyOnWayBack(nil)
		changeEntry(6, flipByte)(mirror)
		u, wrecks := r.extend(1, 1, 10), wreckAt(r, 1, 0)
		r.write(u)
		r.drain()
		takenUp := 0
		for _, w := range wrecks.stop() {
			again, err := r.goBackOnACopy(w)
			if err != nil {
				continue
			}
			takenUp++
			again.openAs(again.oldRelease())
			if got, err := again.Entries(1, 6, 6, 1); err == nil && !sameEntry(got[0], u.Entries[0]) {
				t.Errorf("after a kill before %s, entry 6 is wrong", w.step)
			}
			again.must(again.Close())
		}
		if takenUp == 0 {
			t.Error("the mirror was not taken up even before the batch")
		}
	})
}

func TestNoWriteIsAcknowledgedWithoutTheMirrorWhileTheFlagCannotBeCleared(t *testing.T) {
	for kind, failure := range map[disk.OpKind]error{
		disk.OpWrite: syscall.ENOSPC, disk.OpSync: syscall.EIO, disk.OpRename: syscall.EIO, disk.OpSyncDir: syscall.EIO,
	} {
		r := newRig(t, 1).shareBlobs(true).withFlag().beginDualWriting()
		r.detach()
		r.disk.SetFault(func(op disk.Op) error {
			if op.Kind == kind && (op.Path == "/data" || strings.HasPrefix(op.Path, "/data/"+record.Name)) {
				return failure
			}
			return nil
		})
		r.wantErr(r.try(Write{Updates: []backend.Update{r.create(1, 1, 10)}}), failure)
		r.disk.SetFault(nil)
		w := wreck{r.disk, r.runtime, "", r.saved, r.saving}
		if err := r.withoutPower(w, 1).takeUpAlone("the end", 1); kind != disk.OpSyncDir { // then the flag may be cleared
			r.must(err)
		}
	}
}

func TestTheFlagOutlastsNeitherASwitchBackNorAStartThatLeavesTheMirrorDetached(t *testing.T) {
	r := switchedWithFlag(t)
	if r.migrate("flat"); r.storedRecord().InStep {
		t.Error("the flag vouches for the new backend, which is not synced for each batch")
	}
	r.migrate("twin")
	r.must(r.Pause())
	r.crash(false)
	if r.open(); r.storedRecord().InStep {
		t.Error("the flag vouches for a paused mirror")
	}
}

// STORE has the authority's very sync number then, as it has after a clean stop.
func TestAWayBackThatIsABatchAheadOfTheFlagIsNoMismatchAndOutlastsASecondPowerLoss(t *testing.T) {
	r := newRig(t, 3).shareBlobs(true).withFlag().beginDualWriting()
	r.options.TrustDisk = true
	r.write(r.create(1, 1, 10))
	for r.sequence%2 == 0 { // the mirror goes first for even numbers
		r.write(r.extend(1, 1, 10))
	}
	r.idle()
	w := wreckAt(r, 1, 0)
	r.write(r.extend(1, 1, 10))
	ahead := 0
	for i, first := range w.stop() {
		restarted := r.withoutPower(first, i)
		if restarted.mirrorsLead() != 1 {
			continue
		}
		ahead++
		_, err := VerifyOffline(restarted.options)
		r.must(err)
		starting := wreckAt(restarted, 1, 0)
		restarted.open()
		restarted.wantAttached(true)
		wrecks := append(starting.stop(), wreck{restarted.disk, restarted.runtime, "a write", first.saved, first.saved})
		restarted.crash(false)
		for n, w := range wrecks {
			r.must(r.withoutPower(w, n).takeUpAlone(w.step, n))
		}
	}
	if ahead == 0 {
		t.Fatal("the mirror was never ahead")
	}
}

// The copies put two batches back, and show the loss of more.
func TestAWayBackThatHasLostItsLastBatchesIsMendedOrNotTakenUp(t *testing.T) {
	for name, lose := range map[string]func(r *rig, old *disk.Sim, data []byte){
		"its folder is put back":           func(r *rig, old *disk.Sim, _ []byte) { r.putVolumeBack(old, r.current().Mirror.Dir("/data")) },
		"the end of its log reads as torn": func(r *rig, _ *disk.Sim, data []byte) { r.zeroFrom(r.current().Mirror, data) },
	} {
		t.Run(name, func(t *testing.T) {
			eachLoss(t, func(t *testing.T, l loss) {
				for _, r := range []*rig{newRig(t, 1).withFlag(), newRig(t, 1).upgraded()} {
					r.options.AllowStale, r.options.TrustDisk = false, true
					r.beginDualWriting().write(r.create(1, 5, 10))
					r.idle()
					old := r.copyOf()
					first := r.writeLast(l)
					lose(r, old, first)
					if _, err := VerifyOffline(r.options); (err == nil) != l.isMended() {
						t.Errorf("the verification has ended with %v", err)
					}
					if err := Rollback(r.oldRelease(), "flat"); (err == nil) != l.isMended() {
						t.Fatalf("the rollback has ended with %v", err)
					} else if err == nil {
						r.openAs(r.oldRelease())
						r.check()
					}
				}
			})
		})
	}
}
