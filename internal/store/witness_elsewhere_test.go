package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// refuseNotes leaves the store without a witness.
func (r *rig) refuseNotes() {
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind.Changes() && strings.Contains(op.Path, record.WitnessName+"-") {
			return syscall.ENOSPC
		}
		return nil
	})
}

// switchedToSecond has its authority in /second, and its way back with STORE.
func switchedToSecond(t *testing.T) (*rig, *hooks) {
	r := newRig(t, 1)
	mirror := r.spyOn("flat")
	r.options.AllowStale, r.options.TrustDisk, r.track = false, true, true
	r.open()
	r.write(r.create(1, 5, 10))
	r.must(r.Migrate("twin", "/second"))
	r.idle()
	return r, mirror
}

func TestAfterAPowerLossAtAnyStepOnTwoVolumesTheOldReleaseTakesUpAllOrRefuses(t *testing.T) {
	t.Parallel()
	r, _ := switchedToSecond(t)
	for _, mayRefuse := range []bool{false, true} {
		w := wreckAt(r, 1, 0)
		if r.churn(5); mayRefuse { // there and back, with a witness left beside the former authority, and a detachment
			r.migrate("flat")
			r.write(r.create(7, 1, 10))
			r.migrate("twin")
			r.detach()
			r.churn(2)
			r.idle()
		}
		for i, wrecked := range w.stop() {
			again := r.withoutPower(wrecked, i)
			if report, err := Inspect(again.tool()); err == nil && report.Authority == "flat" {
				continue
			}
			if err := again.takeUpAlone(wrecked.step, i); err != nil && !mayRefuse {
				t.Fatalf("before %s: %v", wrecked.step, err)
			}
		}
	}
}

func TestAWitnessOnAnotherVolumeIsWithdrawnThoughTheMirrorsVolumeHasFailed(t *testing.T) {
	r, _ := switchedToSecond(t)
	r.disk.SetFault(func(op disk.Op) error {
		if strings.HasPrefix(op.Path, "/data") {
			return syscall.EIO
		}
		return nil
	})
	r.write(r.extend(1, 1, 10))
	r.reboot()
	r.wantErr(Rollback(r.oldRelease(), "flat"), ErrStale)
}

func TestAWitnessDoesNotVouchForAMirrorWhoseVolumeWasPutBack(t *testing.T) {
	r, _ := switchedToSecond(t)
	r.write(r.extend(1, 1, 10))
	old := r.copyOf()
	r.write(r.extend(1, 1, 10))
	r.write(r.extend(1, 1, 10))
	r.reboot()
	r.putVolumeBack(old, "/data")
	r.wantErr(Rollback(r.oldRelease(), "flat"), ErrStale)
}

func TestTheWitnessBesideADroppedBackendIsDeleted(t *testing.T) {
	r, _ := switchedToSecond(t)
	r.migrate("flat")
	r.must(r.DropMirror())
	if r.idle(); len(files(t, r.disk, "/second")) > 0 {
		t.Fatalf("%q are left", files(t, r.disk, "/second"))
	}
}

// The mirror matches a note, since the batch of the other might never have been acknowledged. But the authority's volume says that it was.
func TestAWitnessDoesNotVouchForAMirrorThatLacksWhatItsAuthorityIsKnownToHaveReached(t *testing.T) {
	for name, since := range map[string]func(*rig){
		"one batch": func(r *rig) { r.write(r.extend(1, 1, 10)) },
		"a switch back, which leaves the witness and its notes": func(r *rig) {
			r.migrate("flat")
			for range 20 {
				r.write(r.extend(1, 1, 10))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := switchedToSecond(t)
			r.write(r.extend(1, 1, 10))
			old := r.copyOf()
			since(r)
			r.idle()
			r.reboot()
			r.putVolumeBack(old, "/data")
			r.wantErr(Rollback(r.oldRelease(), "flat"), ErrStale)
		})
	}
}

func (r *rig) openWithWayBackOnSecond() {
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	r.must(r.DropMirror())
	r.must(r.Migrate("flat", "/second"))
	r.idle()
	r.migrate("twin")
	r.idle()
}

// A start never attaches a mirror on a volume of its own, so it lowers the standings in the authority alone.
func TestAStartThatDiesDoesNotMakeTheFormerAuthorityOnAnotherVolumeLookNewer(t *testing.T) {
	r := newRig(t, 1)
	r.openWithWayBackOnSecond()
	w := wreckAt(r, 1, 0)
	for range 4 {
		r.write(r.extend(1, 1, 10))
	}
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
			if again.drain(); again.Err() != nil || again.KeepsFormerAuthority() {
				t.Fatalf("before %s, in the start after a power loss before %s: the replicas are stale (%v)", w.step, first.step, again.Err())
			}
			again.crash(false)
		}
	}
}

// openFiles counts the files in a folder that were opened for writing, and are not closed.
type openFiles struct {
	disk.FS
	dir   string
	count *int
}

type countedFile struct {
	disk.File
	count *int
}

func (f countedFile) Close() error { *f.count--; return f.File.Close() }

func (o openFiles) counting(open func(string) (disk.File, error), path string) (disk.File, error) {
	f, err := open(path)
	if err != nil || !strings.HasPrefix(path, o.dir) {
		return f, err
	}
	*o.count++
	return countedFile{f, o.count}, nil
}

func (o openFiles) Create(path string) (disk.File, error) { return o.counting(o.FS.Create, path) }
func (o openFiles) Edit(path string) (disk.File, error)   { return o.counting(o.FS.Edit, path) }

// An open file would keep the volume from being unmounted.
func TestNoFileStaysOpenOnAVolumeWhoseBackendWasDropped(t *testing.T) {
	r, open := newRig(t, 1), 0
	r.options.AllowStale, r.options.TrustDisk = false, true
	r.options.FS = openFiles{r.disk, "/second", &open}
	r.open()
	r.write(r.create(1, 5, 10))
	for range 2 {
		r.must(r.Migrate("twin", "/second"))
		r.idle()
		r.churn(3)
		r.must(Rollback(r.withoutPower(r.wreckNow(), 1).oldRelease(), "flat"))
		r.migrate("flat")
		r.must(r.DropMirror())
		if r.idle(); open != 0 {
			t.Fatalf("%d files are open", open)
		}
	}
}

// Its volume is unmounted, and a failed write is the first sign of that.
func TestAMirrorIsNotMadeAfreshInWhatHasTakenItsVolumesPlace(t *testing.T) {
	r := newRig(t, 1)
	mirror := r.spyOn("twin")
	r.open()
	r.write(r.create(1, 5, 10))
	r.must(r.Migrate("twin", "/second"))
	r.idle()
	r.migrate("flat")
	r.idle()
	lost := r.current().Mirror
	r.must(r.disk.Rename(lost.Dir("/data"), "/elsewhere"))
	mirror.before = func(string) error { return disk.ErrReplaced }
	r.write(r.extend(1, 1, 10))
	mirror.before = nil
	if r.workFor(2 * lasting); r.current().Mirror != lost || r.Status().Stage != Failed {
		t.Fatalf("the mirror is %+v, and was %+v: %+v", r.current().Mirror, lost, r.Status())
	}
}

// A start does not open a mirror on a disk of its own, so it carries the witness over.
func TestTheOldProgramGoesBackToAnotherDiskAfterAPowerLossJustAfterAStart(t *testing.T) {
	r, _ := wayBackSpied(t, nil)
	r.must(r.DropMirror())
	r.must(r.Migrate("flat", "/second"))
	r.idle()
	r.migrate("twin")
	r.idle()
	r.crash(false)
	r.open()
	r.wantOldProgramGoesBack()
}

// The host is killed at each step of a write, starts again, and loses its power before it has opened the mirror. It has served what it found, or has written on.
func TestAWitnessThatAStartCarriesOverVouchesForNothingThatTheMirrorLacks(t *testing.T) {
	r, _ := wayBackSpied(t, nil)
	r.must(r.DropMirror())
	r.must(r.Migrate("flat", "/second"))
	r.idle()
	r.migrate("twin")
	r.idle()
	r.options.AllowStale, r.options.TrustDisk = false, true
	kills := wreckAt(r, 1, 0)
	r.write(r.extend(1, 1, 10))
	r.write(r.extend(1, 1, 10)) // the backends take turns to go first
	wentBack := 0
	for _, w := range kills.stop() {
		for _, writesOn := range []bool{false, true} {
			again := r.after(w)
			if again.open(); writesOn {
				again.Submit(Write{Updates: []backend.Update{{Group: 1, Entries: r.entries(again.Replicas()[0].Last, 1, 1, 10)}}})
				again.Flush()
			}
			served := again.ledger.extentOf(1).last
			if again.reboot(); Rollback(again.oldRelease(), "flat") != nil {
				continue
			}
			wentBack++
			if again.openAs(again.oldRelease()); again.Replicas()[0].Last < served {
				t.Fatalf("step %v: the old program has gone back without entry %d", w.step, served)
			}
			again.crash(false)
		}
	}
	if wentBack == 0 {
		t.Fatal("the old program never went back")
	}
}
