package flat

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

var long = os.Getenv("AFLOAT_LONG") != ""

func seeds(short uint64) uint64 {
	if long {
		return 100 * short
	}
	return short
}

// failAt makes the nth change to the disk fail, and if it is a crash all that follow.
func failAt(sim *disk.Sim, n int, failure error) (reached *bool) {
	reached = new(bool)
	sim.SetFault(func(op disk.Op) error {
		if *reached && failure == disk.ErrCrashed {
			return failure
		}
		if !op.Kind.Changes() {
			return nil
		}
		if n--; n != -1 {
			return nil
		}
		*reached = true
		return failure
	})
	return reached
}

// crashThroughRecovery crashes at the first step of recovery, then at the second, and so on until it ends.
func (r *rig) crashThroughRecovery(failure error) {
	for step := 0; ; step++ {
		if r.random.IntN(2) == 0 {
			r.sim.Kill()
		} else {
			r.sim.PowerLoss()
		}
		reached := failAt(r.sim, step, failure)
		err := r.reopen()
		if r.sim.SetFault(nil); !*reached {
			r.must(err)
			return
		}
	}
}

func TestAFailureAtAnyStepAndAgainInRecoveryLosesNothingSynced(t *testing.T) {
	for name, failure := range map[string]error{"crash": disk.ErrCrashed, "EIO": syscall.EIO, "ENOSPC": syscall.ENOSPC} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range seeds(1) {
				for step, reached := 0, new(true); *reached; step++ {
					r := newRig(t, seed<<32|uint64(step), 1024)
					r.random = rand.New(rand.NewPCG(seed, 0)) // the same work each time, with other luck
					reached = failAt(r.sim, step, failure)
					if err := r.churn(70); err != nil && !errors.Is(err, failure) {
						t.Fatalf("seed %d, step %d: %v", seed, step, err)
					}
					r.crashThroughRecovery(failure)
					r.powerCycle()
					r.must(r.churn(5))
					r.powerCycle()
				}
			}
		})
	}
}

func TestLongLivesWithManyFailuresAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	moved, reused := false, false
	for seed := range seeds(20) {
		r := newRig(t, seed, 256<<(seed%5))
		for range 10 {
			failure := []error{disk.ErrCrashed, syscall.EIO}[r.random.IntN(2)]
			failAt(r.sim, r.random.IntN(400), failure)
			// The log may also have failed in a sync of Reclaim's, after the last batch.
			churnErr := r.churn(80)
			if err := cmp.Or(churnErr, r.writer.failure); err != nil && !errors.Is(err, failure) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if churnErr == nil {
				if r.sim.SetFault(nil); r.writer.failure == nil {
					r.settle()
				}
				r.must(r.agrees(r.instance)) // a log that has failed is still read
			}
			moved = moved || len(r.segmentsOf(movedKind)) > 0
			reused = reused || r.writer.active.size.Load() > int64(r.writer.offset)+r.segmentBytes/4
			r.crashThroughRecovery(failure)
		}
	}
	if !moved || !reused {
		t.Errorf("the workload moved entries: %t, and reused files: %t", moved, reused)
	}
}

func (r *rig) segmentsOf(k kind) (segments []*segment) {
	for _, s := range r.segments {
		if s.kind == k {
			segments = append(segments, s)
		}
	}
	return segments
}

func TestAFailedSyncIsNeverRetried(t *testing.T) {
	r := newRig(t, 1, 1024)
	r.must(r.stage(r.grow(1, 10, 200)))
	failAt(r.sim, 0, syscall.EIO)
	failure := r.Sync()
	r.sim.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpSync && op.Path == r.files(".log")[0].Name {
			t.Error("the segment was synced again")
		}
		return nil
	})
	r.Reclaim()
	r.Reclaim()
	for _, err := range []error{failure, r.Sync(), r.stage(r.grow(1, 1, 1)), r.Sync()} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("got %v, want the failure of the first sync", err)
		}
	}
}

// After a failed sync Linux goes on showing bytes that it will never write.
func TestWhatAStartShowsAfterAFailedSyncSurvivesAPowerLoss(t *testing.T) {
	for seed := range uint64(100) {
		r := newRig(t, seed, 1<<20)
		r.must(r.stage(r.grow(1, 10, 300)))
		failAt(r.sim, 0, syscall.EIO)
		r.flush()
		r.sim.Kill()
		r.must(r.reopen())
		r.powerCycle()
	}
}

func TestAWholeFrameBeyondATornOneNeverComesBack(t *testing.T) {
	r := newRig(t, 1, 1<<20)
	r.commit(r.grow(1, 1, 10))
	torn := r.tail.offset
	r.must(r.stage(r.grow(1, 1, 5000)))
	r.must(r.stage(r.grow(1, 1, 5000)))
	r.must(r.sim.FlipBit(r.writer.active.path, int64(torn)+100))
	r.sim.Kill()
	r.must(r.reopen())
	r.must(r.stage(r.grow(1, 1, 5000))) // ends exactly where the stray frame began
	r.sim.Kill()
	r.must(r.reopen())
}

func TestAFullDiskSaysSoAndOpensAgainWhileStillFull(t *testing.T) {
	for room := int64(500); room < 20_000; room += 777 {
		r := newRig(t, 1, 2048)
		r.sim.SetCapacity(room)
		var err error
		for err == nil {
			if err = r.stage(r.grow(1, 1, 100)); err == nil {
				err = r.flush()
				r.Reclaim()
			}
		}
		if !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "is full") {
			t.Fatalf("got %v", err)
		}
		r.powerCycle()
		r.sim.SetCapacity(1 << 20)
		r.commit(r.grow(1, 1, 100))
		r.powerCycle()
	}
}

func TestAnInterruptedCreationCanBeRepeatedOrIsComplete(t *testing.T) {
	for step, reached := 0, new(true); *reached; step++ {
		sim := disk.NewSim(uint64(step))
		o := backend.Options{Dir: testDir, Instance: 7, Create: true, FS: sim}
		reached = failAt(sim, step, disk.ErrCrashed)
		Driver().Open(o)
		sim.PowerLoss()
		sim.SetFault(nil)
		_, createErr := Driver().Open(o)
		o.Create = false
		if _, err := Driver().Open(o); err != nil {
			t.Errorf("step %d: %v, then %v", step, createErr, err)
		}
	}
}

func TestAStartMakesTheCutOfATornTailDurable(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed, 1<<20)
		r.must(r.stage(r.grow(1, 1, 5000)))
		r.must(r.writer.active.file.Sync()) // the frame reaches the disk, but torn
		r.must(r.sim.FlipBit(r.writer.active.path, 100))
		r.sim.Kill()
		r.must(r.reopen())
		r.sim.PowerLoss()
		if size := r.files(".log")[0].Size; size > headerBytes {
			t.Fatalf("seed %d: %d bytes came back", seed, size)
		}
	}
}

func TestAStartMakesTheNamesThatItFoundDurable(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed, 1024)
		// As a process leaves it that is killed just before the last step of creation.
		r.must(r.sim.Rename(r.path(indexName), r.path(indexName+".tmp")))
		r.must(r.sim.SyncDir(testDir))
		r.must(r.sim.Rename(r.path(indexName+".tmp"), r.path(indexName)))
		r.sim.Kill()
		r.must(r.reopen())
		r.commit(r.grow(1, 1, 10))
		r.powerCycle()
	}
}

func TestAFailureOfReclaimsOwnWorkLeavesTheLogWritable(t *testing.T) {
	r := newRig(t, 1, 1024)
	r.commit(r.grow(1, 10, 200))
	reached := failAt(r.sim, 0, syscall.EIO) // the log is synced, so this hits another file
	if _, err := r.Reclaim(); !*reached || !errors.Is(err, syscall.EIO) {
		t.Fatalf("Reclaim gave %v, want the injected failure", err)
	}
	r.commit(r.grow(1, 10, 200))
	r.settle()
	r.powerCycle()
}
