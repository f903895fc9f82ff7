package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// A log grows to four fifths of its snapshot's size, so a group with 1.4 GB of state has this much. A stale take-up may cut all of it.
// The test needs 3 GiB of disk, and as much memory.
func TestAStaleTakeUpCanBeUndoneThoughTheMirrorLacksOverAGibibyteOfOneLog(t *testing.T) {
	if !long {
		t.Skip("set AFLOAT_LONG=1")
	}
	const entries, entryBytes = 1100, 1 << 20
	runtime := disk.NewSim(1)
	o := Options{
		Dir: t.TempDir(), RuntimeDir: "/run", RuntimeFS: runtime, Cluster: "test", Host: 1, AllowStale: true,
		Drivers: []backend.Driver{bigFlat("flat"), bigFlat("twin")}, ReserveBytes: 1 << 20, Budget: disk.BudgetOptions{Off: true},
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	s, err := Open(o)
	must(err)
	write := func(u backend.Update) {
		s.Submit(Write{Updates: []backend.Update{u}, Done: must})
		s.Flush()
	}
	for g := range backend.GroupID(2) {
		write(backend.Update{Group: g + 1, State: &backend.State{Group: g + 1, Kind: "kv", Standing: backend.Proven, Term: 1}})
	}
	for must(s.Migrate("twin", "")); s.Status().Authority != "twin"; {
		s.Work()
	}
	must(s.Pause())
	data := make([]byte, entryBytes)
	for i := range uint64(entries) {
		write(backend.Update{Group: 1, Entries: []backend.Entry{{Index: i + 1, Term: 1, Level: backend.FirstLevel, Data: data}}})
	}
	write(backend.Update{Group: 2, Entries: []backend.Entry{{Index: 1, Term: 1, Level: backend.FirstLevel, Data: data[:10]}}})
	must(s.Close())

	old := o
	old.Drivers = o.Drivers[:1]
	must(Rollback(old, "flat"))
	if err := Rollback(o, "twin"); err != nil {
		t.Errorf("the undo: %v", err)
	}
	report, err := Inspect(o)
	must(err)
	for i, last := range []uint64{entries, 1} {
		if got := report.Replicas[i]; got.Standing != backend.Proven || got.Last != last {
			t.Errorf("group %d is %v with %d entries, and had %d", got.Group, got.Standing, got.Last, last)
		}
	}
}

// limitBatches has a backend refuse a large batch for good, as flat does at 1 GiB.
func (r *rig) limitBatches(name string) {
	r.options.BatchBytes = 1000
	h, tooLarge := r.spyOn(name), false
	h.apply = func(b *backend.Batch) {
		bytes := 0
		for _, u := range b.Updates {
			bytes += entryBytes(u.Entries)
		}
		tooLarge = tooLarge || bytes > 2000
	}
	h.before = func(string) error {
		if tooLarge {
			return errors.New("a batch was over the limit")
		}
		return nil
	}
}

func TestAnUndoInPiecesLeavesAWholeStaleReplicaWhereverItCrashes(t *testing.T) {
	t.Parallel()
	for name, snapshotAt := range map[string]uint64{"with its snapshot in the first piece": 7, "with it in a later one": 32, "with it at the end": 45} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.limitBatches("flat")
			r.open()
			u := r.create(1, 5, 100)
			u.State.Terms = []backend.Position{{Index: 1, Term: u.State.Term}}
			r.write(u)
			r.migrate("twin")
			r.idle()
			r.must(r.Pause())
			for range 8 {
				u := r.replace(1, r.replica(1).Last+1, 5, 100)
				u.State.Terms = append(slices.Clone(u.State.Terms), backend.Position{Index: u.Cut, Term: u.State.Term})
				r.write(u)
			}
			state := r.replica(1).State
			state.Snapshot.Position = backend.Position{Index: snapshotAt, Term: termAt(&state, snapshotAt)}
			snapshot := r.storeSnapshot(1, &state.Snapshot, 100)
			r.write(backend.Update{Group: 1, State: &state})
			snapshot.Release()
			r.stopCleanly()
			r.must(Rollback(r.oldRelease(), "flat"))

			// wantPrefix returns the replica, whose log must be a part of the kept one that reaches its snapshot and fits its state.
			wantPrefix := func(s *rig, step string) backend.Replica {
				got := s.Replicas()[0]
				for index := got.Base.Index + 1; index <= got.Last; index++ {
					e, err := s.authority.Entries(1, index, index, 1)
					if err != nil || e[0].Term != termAt(&got.State, index) || !bytes.Equal(e[0].Data, r.entry(1, index)) {
						t.Fatalf("before %s: entry %d is wrong in %+v: %v", step, index, got, err)
					}
				}
				if n := len(got.Terms); got.Last < got.Snapshot.Index || n > 0 && (got.Terms[0].Index != got.Base.Index+1 || got.Terms[n-1].Index > got.Last) ||
					got.Standing != backend.Stale && (got.Last != 45 || got.Snapshot.Blob != state.Snapshot.Blob) {
					t.Fatalf("before %s: %+v", step, got)
				}
				return got
			}
			w := wreckAt(r, 1, 0)
			r.must(Rollback(r.tool(), "twin"))
			for _, w := range w.stop() {
				again := r.on(w)
				again.open()
				wantPrefix(again, w.step)
				again.crash(false)
				again.must(Rollback(again.tool(), "twin"))
				if again.open(); wantPrefix(again, w.step).Standing != backend.Proven {
					t.Fatalf("before %s: a second undo has left it stale", w.step)
				}
				again.stopCleanly()
			}
		})
	}
}

func TestTheWriterMergesNoMoreThanABackendCanTake(t *testing.T) {
	r := newRig(t, 1)
	r.limitBatches("flat")
	r.open()
	for g := range backend.GroupID(10) {
		u := r.create(g+1, 5, 100)
		r.must(r.model.Apply(backend.Batch{Updates: []backend.Update{u}}))
		r.Submit(Write{Updates: []backend.Update{u}, Done: r.must})
	}
	r.Flush()
	r.check()
}

// A shard submits one write for each round, with all of its groups.
func TestOneWriteMayBeLargerThanABackendsBatch(t *testing.T) {
	r := newRig(t, 1)
	r.limitBatches("flat")
	r.open()
	r.write(r.create(1, 15, 100), r.create(2, 15, 100))
	r.check()
}

func TestAWriteThatIsSplitSavesItsPinFirstAndEachGroupWhole(t *testing.T) {
	r := newRig(t, 1)
	r.options.BatchBytes = 1000
	var batches [][]backend.GroupID
	level := backend.Level{Protocol: 2, App: 2}
	r.spyOn("flat").apply = func(b *backend.Batch) {
		var groups []backend.GroupID
		for _, u := range b.Updates {
			if groups = append(groups, u.Group); r.Floor("kv") != level {
				t.Error("an update came before the pin")
			}
		}
		batches = append(batches, groups)
	}
	r.open()
	r.must(r.try(Write{Pins: []Pin{{"kv", level}}, Updates: []backend.Update{r.create(1, 6, 100), r.create(2, 6, 100), r.create(1, 6, 100)}}))
	if got := fmt.Sprint(batches); got != "[[] [1 1] [2]]" {
		t.Fatalf("the batches have the groups %s", got)
	}
	r.check()
}

func TestASmallWriteStaysWholeBesideOneThatIsSplit(t *testing.T) {
	r := newRig(t, 1)
	r.options.BatchBytes = 1000
	var batches [][]backend.GroupID
	r.spyOn("flat").apply = func(b *backend.Batch) {
		var groups []backend.GroupID
		for _, u := range b.Updates {
			groups = append(groups, u.Group)
		}
		batches = append(batches, groups)
	}
	r.open()
	r.Submit(Write{Updates: []backend.Update{r.create(1, 6, 100), r.create(2, 6, 100)}})
	r.Submit(Write{Updates: []backend.Update{r.create(3, 2, 100), r.create(4, 2, 100)}})
	if r.Flush(); fmt.Sprint(batches) != "[[1] [2] [3 4]]" {
		t.Fatalf("the batches have the groups %v", batches)
	}
}
