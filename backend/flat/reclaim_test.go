package flat

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// pinSegments fills segments with dropped entries of group 1, and leaves a few of group 3 in each.
func (r *rig) pinSegments(n int) {
	for range 4 * n {
		r.commit(r.grow(1, 1, int(r.segmentBytes/4)), r.grow(3, 1, 10))
	}
	r.commit(r.compact(1, 0))
}

func TestSpaceComesBackThoughAnIdleGroupPinsEverySegment(t *testing.T) {
	r := newRig(t, 1, 4096)
	r.pinSegments(100)
	before := r.sim.Used()
	r.settle()
	if after := r.sim.Used(); after > 16*r.segmentBytes || r.DiskBytes() != after {
		t.Errorf("%d bytes became %d, of which DiskBytes knows %d", before, after, r.DiskBytes())
	}
	r.powerCycle()
}

func TestMovesDoNotPileUpSmallFiles(t *testing.T) {
	r := newRig(t, 1, 16<<10)
	for range 200 {
		r.pinSegments(1)
		r.settle()
	}
	if files := r.files(string(movedKind)); len(files) == 0 || len(files) > 8 {
		t.Errorf("moved entries lie in %v", files)
	}
}

func TestEntriesChangedDuringTheirMoveDoNotComeBack(t *testing.T) {
	for name, interfere := range map[string]func(*rig) backend.Update{
		"cut":       func(r *rig) backend.Update { return backend.Update{Group: 3, Cut: 3} },
		"replaced":  func(r *rig) backend.Update { return backend.Update{Group: 3, Cut: 3, Entries: r.entries(3, 40, 10)} },
		"compacted": func(r *rig) backend.Update { return r.compact(3, 20) },
		"erased":    func(r *rig) backend.Update { return backend.Update{Group: 3, Erase: true} },
		"recreated": func(r *rig) backend.Update {
			return backend.Update{Group: 3, Erase: true, State: &backend.State{Group: 3}, Entries: r.entries(1, 40, 10)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 4096)
			r.pinSegments(10)
			interfered := false
			r.sim.SetFault(func(op disk.Op) error {
				if op.Kind == disk.OpSync && strings.HasSuffix(op.Path, string(movedKind)) && !interfered {
					interfered = true
					r.commit(interfere(r))
				}
				return nil
			})
			if r.settle(); !interfered {
				t.Fatal("nothing was moved")
			}
			r.must(r.agrees(r.instance))
			r.powerCycle()
		})
	}
}

func TestAFileIsNotReusedUnderAReader(t *testing.T) {
	r := newRig(t, 1, 1024)
	r.commit(r.grow(1, 1, 100))
	want, _ := r.model().Entries(1, 1, 1, 1)
	r.sim.SetFault(func(disk.Op) error { // the reader is about to read
		r.sim.SetFault(nil)
		for range 50 {
			r.commit(r.compact(1, 0), r.grow(1, 1, 300))
			r.settle()
		}
		return nil
	})
	if got, err := r.Entries(1, 1, 1, 1); err != nil || !slices.Equal(got[0].Data, want[0].Data) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestRotationAddsNoStepToABatchWhileReclaimKeepsUp(t *testing.T) {
	r := newRig(t, 1, 32<<10)
	var steps []disk.OpKind
	r.sim.SetFault(func(op disk.Op) error {
		steps = append(steps, op.Kind)
		return nil
	})
	for i := range 200 {
		steps = nil
		r.commit(r.compact(1, 0), r.grow(1, 1, pageBytes))
		if want := []disk.OpKind{disk.OpWrite, disk.OpSync, disk.OpWrite}; !slices.Equal(steps, want) {
			t.Fatalf("batch %d took %v, not the frame, its sync and a marker", i, steps)
		}
		r.settle()
	}
}

// traffic counts the bytes of one kind of operation from now on.
func (r *rig) traffic(kind disk.OpKind) *int {
	bytes := new(int)
	r.sim.SetFault(func(op disk.Op) error {
		if op.Kind == kind {
			*bytes += op.Bytes
		}
		return nil
	})
	return bytes
}

func TestAStartAndAReadFetchLittleMoreThanTheyNeed(t *testing.T) {
	r := newRig(t, 1, 64<<10)
	for range 20 {
		r.commit(r.grow(1, 400, 256))
		r.settle()
	}
	r.sim.PowerLoss()
	read := r.traffic(disk.OpRead)
	b, err := r.driver.Open(r.optionsOn(r.sim))
	if r.must(err); int64(*read) > r.sim.Used()/10 {
		t.Errorf("a start read %d bytes of %d", *read, r.sim.Used())
	}
	*read = 0
	if entries, err := b.Entries(1, 555, 8000, 1); err != nil || len(entries) != 1 || *read > 300 {
		t.Errorf("%d bytes were read for %d entries: %v", *read, len(entries), err)
	}
}

func TestReadsAndWritesAreRightWhileReclaimRuns(t *testing.T) {
	r := newRig(t, 1, 1024)
	r.commit(r.grow(9, 3, 10))
	want, _ := r.model().Entries(9, 1, 3, math.MaxInt)
	var done atomic.Bool
	var group sync.WaitGroup
	for _, work := range []func() error{
		func() error { _, err := r.Reclaim(); return err },
		func() error {
			got, err := r.Entries(9, 1, 3, math.MaxInt)
			if err == nil && !slices.Equal(got[2].Data, want[2].Data) {
				return errors.New("an entry has changed")
			}
			_, other := contents(r.instance) // may find that entries have just been dropped
			if errors.Is(other, backend.ErrDamaged) {
				return other
			}
			return err
		},
	} {
		group.Go(func() {
			for !done.Load() {
				if err := work(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for i := range 1000 {
		r.commit(r.anyUpdate(backend.GroupID(1 + i%4)))
	}
	done.Store(true)
	group.Wait()
	r.powerCycle()
}

func TestTheSameCallsCauseTheSameIO(t *testing.T) {
	trace := func() (ops []disk.Op) {
		r := newRig(t, 5, 512)
		r.sim.SetFault(func(op disk.Op) error {
			ops = append(ops, op)
			return nil
		})
		for range 3 {
			r.must(r.churn(200))
			r.powerCycle()
		}
		return ops
	}
	if !slices.Equal(trace(), trace()) {
		t.Error("two runs differ")
	}
}

func TestASpareThatTheLogHasOvertakenIsNotUsed(t *testing.T) {
	r := newRig(t, 1, 1024)
	r.commit(r.grow(1, 1, 500))
	r.sim.SetFault(func(disk.Op) error { // Reclaim has numbered its spare, and is held up
		r.sim.SetFault(nil)
		r.commit(r.grow(1, 1, 3000))
		return nil
	})
	r.must(r.prepareSpare())
	r.commit(r.grow(1, 1, 1500))
	r.commit(r.grow(1, 1, 10))
	r.powerCycle()
}
