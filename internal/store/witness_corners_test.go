package store

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// An earlier build knows of no witness, so after a power loss it can only take the mirror up stale. It leaves the file as it is.
func TestAMirrorThatAnUnfinishedStaleTakeUpHasCutIsNotComplete(t *testing.T) {
	r, _ := wayBackSpied(t, nil)
	r.idle()
	r.write(r.extend(1, 3, 10))
	r.crash(false)
	r.open() // its notes are empty, so they match whatever is cut
	r.reboot()
	witness, err := disk.ReadFile(r.disk, r.witnessPath())
	r.must(err)
	r.must(r.disk.Remove(r.witnessPath()))
	w := wreckAt(r, 1, 0)
	r.must(Rollback(r.oldRelease(), "flat"))
	for _, w := range w.stop() {
		again := r.after(w)
		r.must(disk.ReplaceFile(again.disk, r.witnessPath(), witness))
		again.history, again.options.TrustDisk = r.history, true
		r.must(Rollback(again.options, "flat"))
		if report, err := Inspect(again.options); err != nil || len(report.Kept) > 0 {
			r.must(err)
			continue
		}
		if again.open(); !bytes.Equal(export(t, again.authority), export(t, r.model)) {
			t.Errorf("before %s: the log ends at %d, not at %d, and the former authority is not kept", w.step, again.Replicas()[0].Last, r.replica(1).Last)
		}
		again.crash(false)
	}
}

// The authority is a batch ahead at the power loss, and takes another when the next start lowers the standings.
func TestAStartThatDiesAfterAPowerLossDoesNotMakeTheFormerAuthorityLookNewer(t *testing.T) {
	r := dualWriting(t, 3, true)
	r.Work()
	w := wreckAt(r, 1, 0)
	r.churn(4)
	for i, first := range w.stop() {
		restarted := r.withoutPower(first, i)
		if restarted.mirrorsLead() >= 0 {
			continue
		}
		starting := wreckAt(restarted, 1, 0)
		restarted.open()
		wrecks := starting.stop()
		restarted.crash(false)
		for n, w := range wrecks {
			again := r.withoutPower(w, n)
			r.must(Rollback(again.options, "flat"))
			again.open()
			if again.KeepsFormerAuthority() {
				t.Fatalf("before %s, in the start after a power loss before %s: the replicas are stale", w.step, first.step)
			}
			again.crash(false)
		}
	}
}

// The start cannot give the mirror the batch that it lacks, so lowering the standings leaves the authority two ahead.
func TestAStartThatCannotAttachTheMirrorAndDiesDoesNotMakeTheFormerAuthorityLookNewer(t *testing.T) {
	r := dualWriting(t, 3, true)
	r.Work()
	w := wreckAt(r, 1, 0)
	r.churn(4)
	for i, first := range w.stop() {
		restarted := r.withoutPower(first, i)
		if restarted.mirrorsLead() >= 0 {
			continue
		}
		restarted.options.Drivers = slices.Clone(r.options.Drivers)
		restarted.spyOn("flat").before = func(string) error { return syscall.EMFILE }
		starting := wreckAt(restarted, 1, 0)
		restarted.open()
		wrecks := starting.stop()
		restarted.crash(false)
		for n, w := range wrecks {
			again := r.withoutPower(w, n)
			r.must(Rollback(again.options, "flat"))
			again.open()
			if again.drain(); again.Err() != nil || again.KeepsFormerAuthority() {
				t.Fatalf("before %s, in the start after a power loss before %s: the replicas are stale (%v)", w.step, first.step, again.Err())
			}
			again.crash(false)
		}
	}
}

// Each sync takes so long that the three which begin a witness would use up the writer's patience.
func TestBeginningAWitnessDoesNotDetachTheMirrorOnASlowDisk(t *testing.T) {
	t.Parallel()
	t.Run("in STORE", func(t *testing.T) { beginAWitnessOnASlowDisk(t, newRig(t, 1).withFlag()) })
	t.Run("with notes", func(t *testing.T) { beginAWitnessOnASlowDisk(t, newRig(t, 1)) })
}

func beginAWitnessOnASlowDisk(t *testing.T, r *rig) {
	t.Parallel()
	r.spyOnWayBack(nil)
	r.detach()
	r.write(r.extend(1, 1, 10))
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpSync {
			time.Sleep(mirrorPatience / 2)
		}
		return nil
	})
	r.run()
	for n, witnessed := 0, 0; witnessed < 3; n++ {
		if r.write(r.extend(1, 1, 10)); r.Status().MirrorAttached && (r.witnessStands() || r.current().InStep) {
			witnessed++
		} else if n == 100 {
			t.Fatalf("the mirror never stays attached: %+v", r.Status())
		}
	}
	r.disk.SetFault(nil)
}

// The witness of an earlier opening of the mirror still stands, and a new one is begun just as the first batch is stored wrongly.
func TestBeginningAWitnessDoesNotVouchForAWrongBatch(t *testing.T) {
	withEachForm(t, beginAWitnessDuringAWrongBatch)
}

func beginAWitnessDuringAWrongBatch(t *testing.T, r *rig) {
	mirror, authority := r.spyOn("flat"), r.spyOn("twin")
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	r.drain()
	r.must(r.Verify())
	r.workUntil("a new attachment", func() bool { return r.mirror.needsWitness() })
	changeEntry(6, flipByte)(mirror)
	var w wreck
	authority.before = func(call string) error {
		if call == "Sync" {
			_ = r.mirror.bearWitness(0) // it may report the wrong batch
			w = r.wreckNow()
		}
		return nil
	}
	r.write(r.extend(1, 1, 10)) // its sync number is even, so the mirror goes first
	authority.before = nil
	again := r.withoutPower(w, 1)
	if err := Rollback(again.oldRelease(), "flat"); !errors.Is(err, ErrStale) {
		r.must(err)
		if again.openAs(again.oldRelease()); again.Replicas()[0].Last != 5 {
			t.Fatal("the wrong entry was taken up")
		}
	}
}

// The start after a clean stop and a reboot lowers the standings, and has no witness to sync that batch in the mirror.
func TestAPowerLossInAStartWithoutAWitnessDoesNotMakeTheMirrorLookWrong(t *testing.T) {
	withEachForm(t, losePowerInAStartWithoutAWitness)
}

func losePowerInAStartWithoutAWitness(t *testing.T, r *rig) {
	r.spyOnWayBack(nil)
	r.idle()
	r.stopCleanly()
	r = r.withoutPower(r.wreckNow(), 0)
	var wrecks []wreck
	r.disk.SetFault(func(op disk.Op) error {
		if !op.Kind.Changes() {
			return nil
		} else if op.Path == r.options.Dir+"/"+record.WitnessName+".0" {
			return syscall.ENOSPC
		}
		wrecks = append(wrecks, wreck{disk: r.disk.Clone(), runtime: r.runtime, step: op.Path})
		return nil
	})
	r.open()
	r.crash(false)
	for _, w := range wrecks {
		for seed := range 8 {
			again := r.withoutPower(w, seed)
			if again.open(); again.current().Mismatch != "" {
				t.Fatalf("before a change to %s: the mirror is given up for %q", w.step, again.current().Mismatch)
			}
			again.crash(false)
		}
	}
}

// No write comes between the switch back and the next migration, which is to a new instance.
func TestASecondMigrationOfAnIdleStoreGetsAWitnessOfItsOwn(t *testing.T) {
	r, _ := wayBackSpied(t, nil)
	r.options.AllowStale, r.options.TrustDisk = false, true
	r.migrate("flat")
	r.must(r.DropMirror())
	r.migrate("twin")
	r.idle()
	if r.write(r.extend(1, 1, 10)); r.Status().MirrorUnsynced {
		t.Fatal("status says that there is no witness")
	}
	r.reboot()
	r.goBackAlone()
	r.check()
}
