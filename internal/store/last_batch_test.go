package store

import (
	"bytes"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// The kill comes after the mirror has stored a batch wrongly, and before that is read back.
func TestABatchThatWasNeverComparedIsNotTakenUpAsComplete(t *testing.T) {
	r, mirror := wayBackSpied(t, nil)
	changeEntry(6, flipByte)(mirror)
	var w wreck
	mirror.before = func(call string) error {
		if call == "Entries" && w.disk == nil {
			w = r.wreckNow()
		}
		return nil
	}
	u := r.extend(1, 1, 10)
	r.write(u)
	again, err := r.goBackOnACopy(w)
	if err != nil {
		return
	}
	again.openAs(again.oldRelease())
	defer again.Close()
	if got, err := again.Entries(1, 6, 6, 1); err == nil && !bytes.Equal(got[0].Data, u.Entries[0].Data) {
		t.Fatalf("a %v replica holds entry 6 of term %d with the wrong data", again.Replicas()[0].Standing, got[0].Term)
	}
}

// The same kill, but the new program starts again first, and must not vouch for that batch either.
func TestAStartDoesNotCallAMirrorCompleteWhoseLastBatchIsWrong(t *testing.T) {
	for _, wrong := range []bool{false, true} {
		r, mirror := wayBackSpied(t, nil)
		if r.sequence%2 == 1 { // the authority goes first for odd numbers
			r.write(r.create(2, 1, 1))
		}
		if wrong {
			changeEntry(6, flipByte)(mirror)
		}
		var w wreck
		mirror.before = func(call string) error {
			if call == "Entries" && w.disk == nil {
				w = r.wreckNow()
			}
			return nil
		}
		r.write(r.extend(1, 1, 10))
		again := r.after(w)
		again.open()
		again.wantAttached(!wrong)
		again.must(again.Close())
	}
}

// Had the mirror alone got a batch that compacts a long log, the start would copy that log again.
func TestAStartThatCopiesALongLogAgainLeavesTheWayBackComplete(t *testing.T) {
	r := newRig(t, 1)
	r.options.Drivers = []backend.Driver{bigFlat("flat"), bigFlat("twin")}
	flat, twin := r.spyOn("flat"), r.spyOn("twin")
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	for range 70 {
		r.write(r.extend(1, 1, 1<<20))
	}
	r.snapshot(1, 100)
	if r.sequence%2 == 0 { // the mirror goes first for even numbers
		r.write(r.extend(1, 1, 1))
	}
	r.wantAttached(true)
	state := r.replica(1).State
	state.Base = backend.Position{Index: 1, Term: state.Term}
	twin.before = func(string) error { return disk.ErrCrashed }
	r.wantErr(r.try(Write{Updates: []backend.Update{{Group: 1, State: &state}}}), disk.ErrCrashed)
	twin.before = nil
	if r.crash(false); r.mirrorsLead() != 0 {
		t.Fatal("the mirror has compacted a log that the authority has not")
	}
	var w wreck
	batches := 0
	flat.before = func(call string) error {
		if call == "Apply" {
			if batches++; batches == 2 {
				w = r.wreckNow()
			}
		}
		return nil
	}
	if r.open(); w.disk == nil {
		return
	}
	if _, err := r.goBackOnACopy(w); err != nil {
		t.Fatalf("after a kill before the second of the start's %d batches: %v", batches, err)
	}
}

// A batch is all that was queued, so it may append to a log, cut it, compact it and erase it. Its note must describe only what is left.
func TestABatchThatChangesOneGroupSeveralTimesIsCompleteAfterAKillAtAnyStep(t *testing.T) {
	t.Parallel()
	bothWays(t, func(t *testing.T, shares bool) {
		r := dualWriting(t, 5, shares)
		r.groups = 2
		for round := range 60 {
			var updates []backend.Update
			var writers []*SnapshotWriter
			for range 2 + r.rng.IntN(7) {
				g := backend.GroupID(1 + r.rng.IntN(r.groups))
				updates = append(updates, r.randomUpdate(g, func(h *backend.Snapshot) bool {
					writers = append(writers, r.storeSnapshot(g, h, 100))
					return true
				}))
				r.must(r.model.Apply(backend.Batch{Updates: updates[len(updates)-1:]}))
			}
			r.note(r.saving, export(t, r.model))
			w := wreckAt(r, 1, 0)
			r.Submit(Write{Updates: updates})
			r.Flush()
			wrecks := w.stop()
			r.wantAttached(true)
			for _, w := range writers {
				w.Release()
			}
			for _, w := range wrecks {
				r.must(r.after(w).takeUpAlone(w.step, round))
				restarted := r.after(w)
				restarted.open()
				restarted.wantAttached(true)
				restarted.crash(false)
			}
		}
	})
}

func TestADroppedMirrorLeavesNoNotesInTheRuntimeFolder(t *testing.T) {
	r := dualWriting(t, 1, true)
	r.churn(4)
	r.must(r.DropMirror())
	r.idle()
	for sequence := range uint64(2) {
		if _, left := files(t, r.runtime, "/run")["/run/"+lastBatchName(1, r.current().ID, sequence)]; left {
			t.Fatalf("note %d is left", sequence)
		}
	}
}
