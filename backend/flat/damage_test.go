package flat

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// seasoned returns a rig with checkpoints, moved entries, reused files and a log behind its last checkpoint.
func seasoned(tb testing.TB) *rig {
	r := newRig(tb, 3, 512)
	for len(r.segmentsOf(movedKind)) == 0 {
		r.must(r.churn(10))
	}
	r.settle()
	for range 12 {
		r.commit(r.grow(1, 1, 100))
	}
	return r
}

// noticesOrShrugsOff harms a copy of the disk, and demands either ErrDamaged or all the right answers.
func (r *rig) noticesOrShrugsOff(harm func(*disk.Sim) error) (noticed bool) {
	r.Helper()
	sim := r.sim.Clone()
	r.must(harm(sim))
	b, err := r.driver.Open(r.optionsOn(sim))
	if err == nil {
		err = r.agrees(b)
	}
	if err != nil && !errors.Is(err, backend.ErrDamaged) {
		r.Fatalf("got %v, want ErrDamaged", err)
	}
	return err != nil
}

func TestNoFlippedBitGivesAWrongAnswerEvenInTheLastBatch(t *testing.T) {
	t.Parallel()
	r := seasoned(t)
	noticed := 0
	for _, f := range r.files("") {
		for offset := range f.Size {
			if r.noticesOrShrugsOff(func(sim *disk.Sim) error { return sim.FlipBit(f.Name, offset) }) {
				noticed++
			}
		}
	}
	if noticed < 1200 {
		t.Errorf("only %d flips were noticed, fewer than the bytes of the last entries", noticed)
	}
}

func TestNoMissingFileGivesAWrongAnswer(t *testing.T) {
	r := seasoned(t)
	for _, f := range r.files("") {
		noticed := r.noticesOrShrugsOff(func(sim *disk.Sim) error { return sim.Remove(f.Name) })
		if f.Name == r.writer.active.path && !noticed {
			t.Error("the loss of the last segment was not noticed")
		}
	}
}

func TestNoShortenedFileBeforeTheLastGivesAWrongAnswer(t *testing.T) {
	r := seasoned(t)
	for _, f := range r.files("") {
		for size := int64(0); size < f.Size && f.Name != r.writer.active.path; size += 7 {
			r.noticesOrShrugsOff(func(sim *disk.Sim) error {
				file, err := sim.Edit(f.Name)
				r.must(err)
				return file.Truncate(size)
			})
		}
	}
}

func TestFramesLeftInAReusedFileAreNeverAccepted(t *testing.T) {
	// Frames of one size put an old one exactly where each new one ends.
	r := newRig(t, 1, 1024)
	r.commit(r.grow(1, 0, 0))
	met := 0
	for range 100 {
		r.must(r.stage(r.compact(1, 0), r.grow(1, 1, 100))) // unsynced, or a marker would follow it
		if b, _ := disk.ReadFile(r.sim, r.writer.active.path); len(b) >= int(r.tail.offset)+headerBytes {
			for id := range r.tail.segment {
				if saltOf(7, id).hasHeader(b[r.tail.offset:], r.tail.offset) {
					met++
				}
			}
		}
		if r.noticesOrShrugsOff(func(*disk.Sim) error { return nil }) {
			t.Fatal("an old frame was taken for damage")
		}
		r.settle()
	}
	if met == 0 {
		t.Error("the log never ended on an old frame")
	}
}

func TestAFolderThatIsNotTheInstanceIsRefusedUntouched(t *testing.T) {
	r := seasoned(t)
	r.sim.SetFault(func(op disk.Op) error {
		if op.Kind.Changes() && op.Kind != disk.OpMkdir {
			t.Errorf("%v of %s", op.Kind, op.Path)
		}
		return nil
	})
	other, again, absent := r.optionsOn(r.sim), r.optionsOn(r.sim), r.optionsOn(r.sim)
	other.Instance, again.Create, absent.Dir = 8, true, "/elsewhere"
	if _, err := r.driver.Open(other); err == nil {
		t.Error("another instance's folder was opened")
	}
	if _, err := r.driver.Open(again); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating it again: %v", err)
	}
	if _, err := r.driver.Open(absent); !errors.Is(err, backend.ErrDamaged) {
		t.Errorf("opening an absent folder: %v", err)
	}
}

func TestABatchThatBreaksTheContractNeverReachesTheDisk(t *testing.T) {
	at := func(index uint64) backend.Entry { return backend.Entry{Index: index} }
	for name, updates := range map[string][]backend.Update{
		"gap before":   {{Group: 1, Entries: []backend.Entry{at(7)}}},
		"gap within":   {{Group: 1, Entries: []backend.Entry{at(6), at(8)}}},
		"gap by a cut": {{Group: 1, Cut: 5}, {Group: 1, Entries: []backend.Entry{at(6)}}},
		"no state":     {{Group: 2, Entries: []backend.Entry{at(1)}}},
		"base back":    {{Group: 1, State: &backend.State{Group: 1}}},
	} {
		r := newRig(t, 1, 1024)
		r.commit(r.grow(1, 5, 10))
		r.commit(r.compact(1, 2))
		if r.Apply(backend.Batch{Sequence: 3, Updates: updates}) == nil {
			t.Errorf("%s: accepted", name)
		}
		r.sim.Kill()
		r.must(r.reopen())
	}
}
