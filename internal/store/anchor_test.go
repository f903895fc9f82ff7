package store

import (
	"maps"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/freshness"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// anchoredRig is a rig with a device for the anchor.
type anchoredRig struct {
	*rig
	device *disk.Sim
}

func anchored(t *testing.T) anchoredRig {
	r := anchoredRig{newRig(t, 1), disk.NewSim(1)}
	r.must(r.device.MkdirAll("/anchor"))
	r.options.AnchorDir, r.options.AnchorFS = "/anchor", r.device
	r.open()
	r.write(r.create(1, 3, 10))
	return r
}

// reboot cuts the power, which takes the mark with it.
func (r anchoredRig) reboot() {
	r.crash(true)
	r.device.SetFault(nil)
	r.device.PowerLoss()
	r.runtime = disk.NewSim(1)
	r.options.RuntimeFS = r.runtime
}

func (r anchoredRig) withoutAnchor() Options {
	o := r.options
	o.AnchorDir = ""
	return o
}

// dieAt ends the process at a change of either device. Its result says whether that has happened.
func (r anchoredRig) dieAt(step int) (died func() bool) {
	fault := func(op disk.Op) error {
		if op.Kind.Changes() {
			step--
		}
		if step < 0 {
			return disk.ErrCrashed
		}
		return nil
	}
	r.disk.SetFault(fault)
	r.device.SetFault(fault)
	return func() bool { return step < 0 }
}

func TestAnAnchoredDiskIsProvenAfterAPowerLossAtAnyStep(t *testing.T) {
	for step, more := 0, true; more; step++ {
		r := anchored(t)
		r.reboot()
		died := r.dieAt(step)
		if s, err := Open(r.options); err == nil {
			r.Store = s
			_ = r.try(Write{Updates: []backend.Update{r.extend(1, 1, 10)}}) // it may be the step that fails
		}
		more = died()
		r.reboot()
		r.open()
		r.wantStanding(backend.Proven)
	}
}

func TestAnAnchorShowsADiskThatLacksOneBatch(t *testing.T) {
	for _, configured := range []bool{true, false} {
		r := anchored(t)
		old := r.disk.Clone()
		r.write(r.extend(1, 1, 10))
		r.reboot()
		own, o := r.disk, r.options
		if r.use(old); !configured {
			r.options.AnchorDir = ""
		}
		r.options.TrustDisk = true
		r.open()
		r.wantStanding(backend.Stale)

		r.reboot()
		r.use(own)
		r.options.AnchorDir, r.options.TrustDisk = o.AnchorDir, false
		r.open()
		r.wantStanding(backend.Proven)
	}
}

func TestANewAnchorProvesADiskThatHasSavedNothingSince(t *testing.T) {
	r := anchored(t)
	r.stopCleanly()
	r.openAs(r.withoutAnchor())
	r.stopCleanly()
	r.open()
	r.reboot()
	r.open()
	r.wantStanding(backend.Proven)
}

func TestAnAnchorThatARunHasDoneWithoutProvesNothing(t *testing.T) {
	r := anchored(t)
	r.reboot()
	old := r.disk.Clone()
	r.openAs(r.withoutAnchor())
	r.wantStanding(backend.Proven)
	r.write(r.extend(1, 1, 10))
	r.reboot()
	r.use(old)
	r.open()
	r.wantStanding(backend.Unproven)
}

func TestOnlyTheRecordOfAnAnchoredStoreIsTooNewForABuildWithoutAnchors(t *testing.T) {
	r := anchored(t)
	_, err := record.Unseal(r.current().Encode(), record.FirstMagic)
	r.wantErr(err, ErrFloor)
	r.stopCleanly()
	r.openAs(r.withoutAnchor())
	_, err = record.Unseal(r.current().Encode(), record.FirstMagic)
	r.must(err)
}

func TestAStoreWhoseAnchorIsMissingIsRefusedUntilThatIsGivenUp(t *testing.T) {
	r := anchored(t)
	paths := freshness.AnchorPaths(r.current().AnchorDir, r.current())
	r.reboot()
	beneath, before := disk.NewSim(1), files(t, r.disk, "/data")
	r.must(beneath.MkdirAll("/anchor"))
	r.options.AnchorFS = beneath
	for _, o := range []Options{r.options, r.withoutAnchor()} {
		_, err := Open(o)
		r.wantErr(err, ErrNoAnchor)
	}
	if !maps.Equal(before, files(t, r.disk, "/data")) {
		t.Error("the refusal has changed the store")
	}
	for _, path := range paths {
		r.must(disk.ReplaceFile(beneath, path, nil))
	}
	r.open()
	r.wantStanding(backend.Unproven)
}

func TestAnAnchorWithADamagedFileProvesNoOldDisk(t *testing.T) {
	for damaged := range 2 {
		r := anchored(t)
		old, path := r.disk.Clone(), freshness.AnchorPaths(r.current().AnchorDir, r.current())[damaged]
		r.write(r.extend(1, 1, 10))
		r.reboot()
		r.must(r.device.FlipBit(path, 20))
		r.use(old)
		r.open()
		r.wantStanding(backend.Unproven)
	}
}

// The process that was left behind stands for one that is put back: it has the memory and the disk of the moment of the copy.
func TestAStoreThatIsPutBackWithItsMemoryStopsByItsAnchor(t *testing.T) {
	for name, notices := range map[string]func(anchoredRig) bool{
		"before it answers": func(r anchoredRig) bool { return r.PutBack() },
		"before it saves": func(r anchoredRig) bool {
			before := r.authority.Sequence()
			return r.try(Write{Updates: []backend.Update{r.extend(1, 1, 10)}}) != nil && r.authority.Sequence() == before
		},
	} {
		r := anchored(t)
		if r.PutBack() {
			t.Fatal("it takes itself for put back, though nothing has happened")
		}
		o := r.options
		o.FS, o.RuntimeFS = r.disk.Clone(), r.runtime.Clone()
		later, err := Open(o)
		r.must(err)
		r.must(later.Close())
		if !notices(r) || !strings.Contains(r.Err().Error(), "put back together with its memory") {
			t.Errorf("it does not notice %s: %v", name, r.Err())
		}
	}
}

func TestAnAnchoredStoreGoesOnWithoutFileDescriptors(t *testing.T) {
	r := anchored(t)
	r.device.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpOpen {
			return syscall.EMFILE
		}
		return nil
	})
	r.write(r.extend(1, 1, 10))
}

func TestAnAnchorOnTheStoresOwnFileSystemIsRefused(t *testing.T) {
	o := newRig(t, 1).options
	o.FS, o.Dir, o.AnchorDir = nil, t.TempDir(), t.TempDir()
	if _, err := Open(o); err == nil || !strings.Contains(err.Error(), "own file system") {
		t.Fatalf("the start ended with %v", err)
	}
}

func TestAProbeNeedsEachVolumeThatAnAcknowledgementDoes(t *testing.T) {
	for _, volume := range []string{"the authority's", "the anchor's"} {
		r := anchored(t)
		r.must(r.try(Write{Probe: true}))
		failing := r.device
		if volume == "the authority's" {
			failing = r.disk
		}
		failing.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpSync {
				return syscall.EIO
			}
			return nil
		})
		if r.try(Write{Probe: true}) == nil {
			t.Errorf("a probe passed, though %s volume syncs nothing", volume)
		}
	}
}

func TestAnAnchorShowsAStoreThatAnotherHasReplaced(t *testing.T) {
	for _, wasAnchored := range []bool{false, true} {
		for step, more := 0, true; more; step++ {
			r := anchored(t)
			if !wasAnchored {
				r.stopCleanly()
				r.openAs(r.withoutAnchor())
			}
			r.must(r.SetClusterID(7, true))
			r.reboot()
			former := r.disk

			r.use(disk.NewSim(2))
			r.open()
			r.must(r.SetClusterID(7, false))
			r.reboot()
			next := r.disk
			r.use(former.Clone())
			if !wasAnchored { // the folder beneath a missing volume is not accepted, and so replaces nothing
				o := r.options
				o.AnchorFS = r.device.Clone()
				r.openAs(o)
				r.wantStanding(backend.Unproven)
				r.reboot()
			}

			r.use(next)
			r.open()
			r.must(r.Accept())
			r.write(r.create(1, 3, 10))
			r.reboot()

			r.use(former)
			died := r.dieAt(step)
			if s, err := Open(r.options); err == nil {
				r.Store = s
			}
			more = died()
			r.reboot()
			r.open()
			r.wantStanding(backend.Stale)

			r.reboot()
			r.use(next)
			r.open()
			r.wantStanding(backend.Proven)
		}
	}
}

func TestAnAnchorThatWasGivenUpMakesNoLaterStoreStale(t *testing.T) {
	r := anchored(t)
	r.must(r.SetClusterID(7, true))
	r.stopCleanly()
	r.openAs(r.withoutAnchor())
	r.reboot()
	r.use(disk.NewSim(2))
	r.openAs(r.withoutAnchor())
	r.must(r.SetClusterID(7, true))
	r.write(r.create(1, 3, 10))
	r.stopCleanly()
	r.open()
	r.wantStanding(backend.Proven)
}

// A build before this one has not named the accepted store beside the anchor.
func TestAFullAnchorDiskDoesNotHinderTheFirstStartAfterAnUpgrade(t *testing.T) {
	r := anchored(t)
	r.must(r.SetClusterID(7, false))
	r.must(r.Accept())
	r.stopCleanly()
	path := freshness.LastStorePath("/anchor", r.current())
	r.must(r.device.Remove(path))
	r.device.SetCapacity(r.device.Used())
	r.open()
	r.wantStanding(backend.Proven)
	r.stopCleanly()
	r.device.SetCapacity(1 << 30)
	r.open()
	_, err := disk.ReadFile(r.device, path)
	r.must(err)
}
