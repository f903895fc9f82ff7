package store

import (
	"context"
	"errors"
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/anchor/anchortest"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// remoteRig is a rig whose store has an anchor.
type remoteRig struct {
	*rig
	anchor *hookedAnchor
}

// hookedAnchor calls a hook before each swap, and fails the swap if the hook fails.
type hookedAnchor struct {
	anchortest.Memory
	beforeSwap func(context.Context) error
}

func (a *hookedAnchor) CompareAndSwap(ctx context.Context, name, old, next string) (bool, error) {
	if a.beforeSwap != nil {
		if err := a.beforeSwap(ctx); err != nil {
			return false, err
		}
	}
	return a.Memory.CompareAndSwap(ctx, name, old, next)
}

// withAnchor restarts a store with a new anchor.
func withAnchor(r *rig) remoteRig {
	a := remoteRig{r, &hookedAnchor{}}
	r.stopCleanly()
	r.options.Anchor = a.anchor
	r.open()
	return a
}

func (r remoteRig) raiseFloor() {
	r.pass(anchorInterval)
	r.raiseAnchor()
}

func (r remoteRig) startsAfterRebootAs(want backend.Standing) {
	r.t.Helper()
	r.reboot()
	r.open()
	r.wantStanding(want)
}

// elsewhere returns the options of another machine that has a disk.
func (r remoteRig) elsewhere(d *disk.Sim) Options {
	o := r.options
	o.FS, o.RuntimeFS = d, disk.NewSim(0)
	return o
}

func (r remoteRig) refusesUnchanged(o Options, want error) {
	r.t.Helper()
	before := files(r.t, r.disk, "/data")
	_, err := Open(o)
	if r.wantErr(err, want); !maps.Equal(before, files(r.t, r.disk, "/data")) {
		r.t.Fatal("the refusal has changed the store")
	}
}

func TestAnAnchorProvesAStopInGoodOrderAndNoOther(t *testing.T) {
	r := withAnchor(started(t))
	firstMachine := r.runtime
	for range 2 * maxLeftMarks {
		r.churn(2)
		r.stopCleanly()
		r.startsAfterRebootAs(backend.Proven)
	}
	r.stopCleanly()
	r.runtime, r.options.RuntimeFS = firstMachine, firstMachine // Its mark is long out of date.
	r.open()
	r.wantStanding(backend.Proven)
	r.crash(false)
	r.open()
	r.wantStanding(backend.Proven)
	r.check()
	r.raiseFloor()
	r.startsAfterRebootAs(backend.Unproven)
}

func TestADiskBehindItsAnchorIsStaleAndLeavesTheNewerDiskItsProof(t *testing.T) {
	for name, takeCopy := range map[string]func(*rig) (remoteRig, *disk.Sim){
		"from before the anchor": func(r *rig) (remoteRig, *disk.Sim) {
			old := r.copyOf()
			return withAnchor(r), old
		},
		"from a stop in good order": func(r *rig) (remoteRig, *disk.Sim) {
			a := withAnchor(r)
			r.stopCleanly()
			defer r.open()
			return a, r.copyOf()
		},
		"from a second ago": func(r *rig) (remoteRig, *disk.Sim) {
			a, old := withAnchor(r), r.copyOf()
			r.churn(3)
			a.raiseFloor()
			return a, old
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, old := takeCopy(started(t))
			r.options.TrustDisk = true
			r.churn(3)
			r.reboot()
			newer := r.disk
			// The start of the copy dies at each step in turn, and the next start must come to the same verdict.
			for steps, died := 1, true; died; steps++ {
				r.use(old.Clone())
				left := steps
				r.disk.SetFault(func(op disk.Op) error {
					if op.Kind.Changes() {
						left--
					}
					if left <= 0 {
						return disk.ErrCrashed
					}
					return nil
				})
				if s, err := Open(r.options); err == nil {
					r.Store = s
				}
				died = left <= 0
				r.startsAfterRebootAs(backend.Stale)
				r.reboot()
			}
			r.use(newer)
			r.startsAfterRebootAs(backend.Proven)
			r.check()
		})
	}
}

func TestAFinalValueProvesOnlyOneOfTwoCopiesThatStartTogether(t *testing.T) {
	r := withAnchor(started(t))
	r.stopCleanly()
	rival := r.elsewhere(r.copyOf())
	r.anchor.beforeSwap = func(context.Context) error {
		r.anchor.beforeSwap = nil
		r.openAs(rival)
		r.wantStanding(backend.Proven)
		return nil
	}
	_, err := Open(r.options)
	r.wantErr(err, ErrAnchorUnavailable)
	defer r.Store.Close()
	r.open() // It has its mark, and is level with the rival's floor.
	r.wantStanding(backend.Unproven)
}

func TestAnAnchoredStoreStartsOnlyWithItsAnchor(t *testing.T) {
	r := withAnchor(started(t))
	r.stopCleanly()
	o := r.options
	o.Anchor = nil
	r.refusesUnchanged(o, ErrNeedsAnchor)
	o.Anchor = &anchortest.Memory{}
	r.refusesUnchanged(o, ErrNeedsAnchor)
	r.anchor.SetDown(true)
	r.refusesUnchanged(r.options, ErrAnchorUnavailable)
	r.anchor.SetDown(false)

	whole, name := r.anchor.Backup(), r.anchorName()
	r.anchor.Restore(map[string]string{name: strings.Replace(whole[name], "sequence=", "sequence=9", 1)})
	r.refusesUnchanged(r.options, ErrNeedsAnchor)
	r.anchor.Restore(whole)

	r.anchor.beforeSwap = func(context.Context) error { return errors.New("it takes no writes") }
	for range 3 {
		r.reboot()
		_, err := Open(r.options)
		r.wantErr(err, ErrAnchorUnavailable)
	}
	r.anchor.beforeSwap = nil
	r.startsAfterRebootAs(backend.Proven)
}

func TestARestoredAnchorNeitherProvesNorCondemnsALaterDisk(t *testing.T) {
	for runs := 1; runs <= 2; runs++ {
		r := withAnchor(started(t))
		r.stopCleanly()
		backup := r.anchor.Backup()
		for range runs {
			r.open()
			r.churn(3)
			r.stopCleanly()
		}
		r.anchor.Restore(backup)
		r.options.TrustDisk = runs > 1
		r.startsAfterRebootAs(backend.Unproven)
	}
}

func TestARunningStoreOutlastsItsAnchorAndMendsIt(t *testing.T) {
	r := withAnchor(started(t))
	r.stopCleanly()
	ofLastRun := r.anchor.Backup()
	r.open()
	for _, backup := range []map[string]string{nil, ofLastRun, r.anchor.Backup()} {
		r.anchor.SetDown(true)
		r.churn(3)
		if r.raiseFloor(); r.Status().AnchorError == "" {
			t.Fatal("the status does not show that the anchor is down")
		}
		r.anchor.SetDown(false)
		r.raiseFloor()
		want := r.anchor.Backup()
		r.anchor.Restore(backup)
		if r.raiseFloor(); !maps.Equal(r.anchor.Backup(), want) || r.Status().AnchorError != "" {
			t.Fatalf("the anchor has %v, not %v: %s", r.anchor.Backup(), want, r.Status().AnchorError)
		}
	}
	r.stopCleanly()
	r.startsAfterRebootAs(backend.Proven)
}

func TestAnAnchorThatHangsHoldsUpNoWriteAndNoStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := withAnchor(onTwoVolumes(t))
		r.anchor.beforeSwap = func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}
		r.run()
		time.Sleep(2 * anchorInterval)
		began := time.Now()
		if writeMany(r.rig); time.Since(began) >= anchorInterval {
			t.Fatalf("the writes took %v", time.Since(began))
		}
		r.stopCleanly()
		r.anchor.beforeSwap = nil
		r.startsAfterRebootAs(backend.Unproven)
	})
}

func TestAStoreTakesItsAnchorBackFromACopyThatHasRunBesideIt(t *testing.T) {
	r := withAnchor(started(t))
	original, machine := r.Store, r.elsewhere(r.copyOf())
	r.openAs(machine)
	r.wantStanding(backend.Unproven)
	r.stopCleanly()
	r.Store = original
	r.churn(3)
	r.stopCleanly()
	r.openAs(machine)
	r.wantStanding(backend.Stale)
	r.stopCleanly()
	r.startsAfterRebootAs(backend.Proven)
}

func TestAStoreWhoseOwnRunIsAheadInTheAnchorStops(t *testing.T) {
	r := withAnchor(started(t))
	forgotten := anchorValue{mark: r.anchoring.sent}
	forgotten.sequence++
	r.anchor.Restore(map[string]string{r.anchorName(): forgotten.encode()})
	r.raiseFloor()
	r.wantErr(r.Err(), errAnchorAhead)
	r.startsAfterRebootAs(backend.Stale)
}

func TestAnAnchorCatchesASTOREFromBeforeASwitch(t *testing.T) {
	r := withAnchor(onTwoVolumes(t))
	r.raiseFloor()
	old := r.copyOf()
	r.anchor.SetDown(true)
	r.must(r.Migrate("pebble", "/second"))
	for range 200 {
		r.pass(tick)
		r.Work()
	}
	if r.Status().Authority != "flat" {
		t.Fatal("the store has switched to a backend that the anchor has not heard of")
	}
	r.anchor.SetDown(false)
	r.raiseFloor()
	r.anchor.SetDown(true)
	r.migrate("pebble")
	r.migrate("flat") // The way back needs no anchor.
	r.pass(restAfterGoingBack)
	r.migrate("pebble")
	writeMany(r.rig)
	r.reboot()
	r.anchor.SetDown(false)
	r.putVolumeBack(old, "/data")
	r.open()
	r.wantStanding(backend.Stale)
}

func TestAnOfflineRollbackKeepsTheAnchorsProof(t *testing.T) {
	plain := started(t)
	plain.migrate("twin")
	r := withAnchor(plain)
	r.churn(5)
	r.stopCleanly()
	r.reboot()
	r.must(Rollback(r.oldRelease(), "flat"))
	r.openAs(r.oldRelease())
	r.wantStanding(backend.Proven)
	r.check()
}

func TestAStaleTakeUpCanBeUndoneThoughTheFloorIsAheadOfTheMirror(t *testing.T) {
	plain := onTwoVolumes(t)
	plain.migrate("pebble")
	r := withAnchor(plain)
	r.detach()
	writeMany(r.rig)
	r.raiseFloor()
	r.reboot()
	r.must(Rollback(r.oldRelease(), "flat"))
	r.startsAfterRebootAs(backend.Stale)
	r.stopCleanly()
	r.must(Rollback(r.options, "pebble"))
	r.startsAfterRebootAs(backend.Unproven)
}

func TestAStoreLeavesItsAnchorWithItsStandingAndTakesAnother(t *testing.T) {
	r := withAnchor(started(t))
	r.stopCleanly()
	r.reboot()
	old := r.elsewhere(r.copyOf())
	r.must(Unanchor(r.options))
	r.must(Unanchor(r.options))
	r.options.Anchor = nil
	r.open()
	r.wantStanding(backend.Proven)
	if !strings.HasPrefix(string(r.current().encode()), recordMagic) {
		t.Fatal("STORE still locks earlier builds out")
	}
	r = withAnchor(r.rig)
	r.stopCleanly()
	r.startsAfterRebootAs(backend.Proven)
	r.stopCleanly()
	r.openAs(old) // It has the first anchor.
	r.wantStanding(backend.Stale)
}

func TestAStoreThatLeavesALostAnchorIsUnproven(t *testing.T) {
	r := withAnchor(started(t))
	r.stopCleanly()
	r.options.Anchor, r.options.TrustDisk = nil, true
	r.must(Unanchor(r.options))
	r.open()
	r.wantStanding(backend.Unproven)
}

func TestTheAnchorsFormatsAreFrozen(t *testing.T) {
	value := anchorValue{mark{boot: 0xabc, sequence: 7, generation: 3}, true}
	if text := value.encode(); text != "boot=0000000000000abc sequence=7 generation=3 final=true crc=6a5a6466" || decodeAnchorValue(text) != value {
		t.Errorf("the value is %q", text)
	}
	r := &record{authority: place{backend: "flat"}}
	fields, err := unseal(r.encode(), recordMagic)
	if r.anchorBoot = 5; err != nil || string(r.encode()) != string(seal(append([]byte("AFLOATSR\x05"), fields...))) {
		t.Errorf("STORE is %q: %v", r.encode(), err)
	}
}
