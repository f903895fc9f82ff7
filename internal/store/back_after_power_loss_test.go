package store

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Both backends had every write, and the mirror had long been synced and verified.
func TestTheOldProgramGoesBackAfterAPowerLoss(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.options.AllowStale = false
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("pebble")
	r.write(r.extend(1, 5, 10))
	r.idle()
	r.wantAttached(true)
	r.reboot()
	if err := Rollback(r.oldRelease(), "flat"); err != nil {
		t.Fatalf("%.120s", err)
	}
	old := r.oldRelease()
	old.TrustDisk = true
	r.openAs(old)
	r.check()
}

func TestTheOldProgramGoesBackAfterAPowerLossWhicheverBackendIsListedFirst(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.options.AllowStale = false
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("pebble")
	r.stopCleanly()
	r.options.Drivers = drivers("pebble", "flat")
	r.open()
	r.write(r.extend(1, 5, 10))
	r.idle()
	r.wantAttached(true)
	r.write(r.extend(1, 5, 10))
	r.reboot()
	r.goBackAlone()
	r.check()
}

// Flat previews, as it ships. In the first format the witness is a file all the same, which comes only after the switch.
func TestTheWayBackIsOpenFromTheInstantOfTheSwitch(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		r := newRig(t, 1).shareBlobs(true)
		r.track, r.options.Drivers[0].Previews, r.options.Upgraded = true, true, upgraded
		r.open()
		r.churn(10)
		r.mirrorOnly("twin")
		w := wreckAt(r, 1, 0)
		r.migrate("twin")
		r.idle() // A running writer waits for the witness too.
		r.churn(3)
		for n, w := range w.stop() {
			if err := r.withoutPower(w, n).takeUpAlone(w.step, n); err != nil {
				t.Fatalf("upgraded %v, before %s: %v", upgraded, w.step, err)
			}
		}
	}
}

// An earlier build would take the mirror up on the flag alone.
func TestTheFlagOfASwitchEndsBeforeTheWayBackIsGivenABatchThatItMustReadBack(t *testing.T) {
	r := newRig(t, 1)
	mirror := r.spyOn("flat")
	r.beginDualWriting()
	r.must(r.setInStep(r.current().Mirror)) // as it is until the witness has come
	given := false
	mirror.apply = func(*backend.Batch) {
		if given = true; r.storedRecord().InStep {
			t.Error("the flag is still set")
		}
	}
	if r.write(r.create(1, 1, 10)); !given {
		t.Error("the mirror was given no batch")
	}
}

// withoutPower returns a rig on what a power loss leaves of a wreck, with no mark.
func (r *rig) withoutPower(w wreck, seed int) *rig {
	again := r.after(w)
	again.disk.Reseed(uint64(seed))
	again.disk.PowerLoss()
	again.options.RuntimeFS = disk.NewSim(0)
	return again
}

func TestAfterAPowerLossAtAnyStepTheOldReleaseAloneTakesUpAnAttachedMirror(t *testing.T) {
	t.Parallel()
	withEachWitness(t, 3, func(t *testing.T, r *rig) {
		r.options.AllowStale, r.options.TrustDisk = false, true
		r.Work()
		w := wreckAt(r, 1, 0)
		for i := range 30 {
			if r.churn(1); i%16 == 15 {
				r.idle()
			}
		}
		for i, first := range w.stop() {
			if err := r.withoutPower(first, i).takeUpAlone(first.step, i); err != nil {
				t.Fatalf("before %s: %v", first.step, err)
			}
			if i%8 != 0 {
				continue
			}
			// A second power loss may find the mirror in the midst of being attached. It must then be refused, or right.
			restarted := r.withoutPower(first, i)
			starting := wreckAt(restarted, 1, 0)
			restarted.open()
			got := export(t, restarted.authority)
			wrecks := append(starting.stop(), wreck{restarted.disk, restarted.runtime, "a write", got, got})
			restarted.crash(false)
			for n, w := range wrecks {
				step := w.step + ", in the start after a power loss before " + first.step
				if err := r.withoutPower(w, n).takeUpAlone(step, n); err != nil && (n == len(wrecks)-1 || !errors.Is(err, ErrStale)) {
					t.Fatalf("before %s: %v", step, err)
				}
			}
		}
	})
}

// The batch is on the device, and the power fails before it has been read back.
func TestAWrongLastBatchIsNotTakenUpAfterAPowerLoss(t *testing.T) {
	r, mirror := wayBackSpied(t, nil)
	r.options.AllowStale = false
	changeEntry(6, flipByte)(mirror)
	var w wreck
	mirror.before = func(call string) error {
		if call == "Entries" && w.disk == nil {
			r.must(r.follower.Backend.(spy).Backend.Sync())
			w = r.wreckNow()
		}
		return nil
	}
	r.write(r.extend(1, 1, 10))
	r.wantErr(Rollback(r.withoutPower(w, 1).oldRelease(), "flat"), ErrStale)
}

// A build that knows of no witness leaves the file alone, and acknowledges writes that the mirror lacks.
func TestAWitnessDoesNotOutlastTheNextStart(t *testing.T) {
	r, _ := wayBackSpied(t, nil)
	r.options.AllowStale = false
	r.write(r.extend(1, 1, 10))
	witness, err := disk.ReadFile(r.disk, r.witnessPath())
	r.must(err)
	r.crash(false)
	r.open()
	r.detach()
	r.write(r.extend(1, 1, 10))
	r.reboot()
	r.must(disk.ReplaceFile(r.disk, r.witnessPath(), witness))
	r.wantErr(Rollback(r.oldRelease(), "flat"), ErrStale)
}

func TestNoWriteIsAcknowledgedWithoutTheMirrorWhileTheWitnessStands(t *testing.T) {
	r, _ := wayBackSpied(t, nil)
	r.detach()
	r.disk.SetFault(func(op disk.Op) error { return map[disk.OpKind]error{disk.OpRemove: syscall.EIO}[op.Kind] })
	r.wantErr(r.try(Write{Updates: []backend.Update{r.extend(1, 1, 10)}}), syscall.EIO)
}

func TestANoteThatCannotBeSyncedCostsOnlyTheWitness(t *testing.T) {
	r, _ := wayBackSpied(t, nil)
	r.options.AllowStale = false
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind.Changes() && (op.Path == r.notePathOf(0) || op.Path == r.notePathOf(1)) {
			return syscall.ENOSPC
		}
		return nil
	})
	r.churn(5)
	r.wantAttached(true)
	r.disk.SetFault(nil)
	r.wantErr(Rollback(r.withoutPower(r.wreckNow(), 1).oldRelease(), "flat"), ErrStale)
	r.idle()
	r.must(Rollback(r.withoutPower(r.wreckNow(), 1).oldRelease(), "flat"))
}

func TestWithoutAWitnessTheMarkStillVouchesForTheMirrorAfterAKill(t *testing.T) {
	r := started(t)
	r.options.AllowStale = false
	r.must(r.Migrate("twin", "/second"))
	r.idle()
	r.churn(10)
	r.crash(false)
	r.must(r.disk.Remove(r.witnessPath()))
	r.goBackAlone()
	r.check()
}

func TestTheOldProgramGoesBackAfterAPowerLossFromAnotherFolder(t *testing.T) {
	r := started(t)
	r.options.AllowStale = false
	r.must(r.Migrate("twin", "/second"))
	r.idle()
	r.write(r.create(1, 5, 10))
	r.idle()
	r.wantAttached(true)
	r.reboot()
	r.goBackAlone()
	r.check()
}

// The operator goes by status. It is asked after each step, from when the mirror is attached until its witness stands.
func TestTheOldProgramGoesBackAfterAPowerLossWheneverStatusSaysThatItCan(t *testing.T) {
	t.Run("in STORE", func(t *testing.T) {
		goBackByStatus(t, flaggedWayBackSpied, func(*rig) string { return "/data/" + record.StagedName })
	})
	t.Run("with notes", func(t *testing.T) {
		goBackByStatus(t, wayBackSpied, func(r *rig) string { return r.notePathOf(0) })
	})
}

// goBackByStatus is given the rig for one form of witness, and the first file that this form writes.
func goBackByStatus(t *testing.T, spied func(*testing.T, func(string) error) (*rig, *hooks), firstFile func(*rig) string) {
	for name, attach := range map[string]func(*rig){
		"in the moment before the witness is written": (*rig).awaitAttached,
		"with no room for the witness": func(r *rig) {
			r.disk.SetFault(func(op disk.Op) error {
				if op.Kind == disk.OpWrite && op.Path == firstFile(r) {
					return syscall.ENOSPC
				}
				return nil
			})
			r.idle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := spied(t, nil)
			r.options.AllowStale = false
			r.detach()
			r.write(r.extend(1, 1, 10))
			attach(r)
			r.wantAttached(true)
			if !r.Status().MirrorUnsynced {
				t.Fatal("status does not say that the witness is missing")
			}
			for r.disk.SetFault(nil); r.Status().MirrorUnsynced; r.Work() {
				r.wantErr(Rollback(r.withoutPower(r.wreckNow(), 1).oldRelease(), "flat"), ErrStale)
				if r.pass(time.Second); r.now.Load() > int64(time.Hour) {
					t.Fatal("the witness never came")
				}
			}
			r.reboot()
			r.goBackAlone()
			r.check()
		})
	}
}
