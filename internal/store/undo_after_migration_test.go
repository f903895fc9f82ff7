package store

import (
	"bytes"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

func (r *rig) serves(g backend.GroupID, e backend.Entry) bool {
	entries, err := r.Entries(g, e.Index, e.Index, 1)
	return err == nil && bytes.Equal(entries[0].Data, e.Data)
}

// The undo changes the authority, so a mirror that was equal to it before is no longer complete.
func TestAMirrorFromBeforeAnUndoIsNotTakenUpAsComplete(t *testing.T) {
	for name, tool := range map[string]func(*rig) Options{"old program": (*rig).oldRelease, "new program": (*rig).tool} {
		t.Run(name, func(t *testing.T) {
			r, acknowledged := takenUpStale(t)
			r.options.AllowStale = false
			r.open()
			r.migrate("twin") // the operator's first try at undoing it
			r.idle()
			r.stopCleanly()
			r.must(Rollback(r.tool(), "twin"))
			t.Logf("going back, without the flag: %v", Rollback(tool(r), "flat"))
			r.open()
			for range 3 {
				r.drain()
				r.idle()
			}
			if !r.serves(1, acknowledged) {
				t.Fatalf("the acknowledged write is not served; it is still in some file: %v; kept: %v", r.holds(acknowledged.Data), r.Status().Kept)
			}
		})
	}
}

func TestAnUndoHoldsOnAStoreThatHasMigratedThereAndBack(t *testing.T) {
	r, acknowledged := takenUpStale(t)
	r.open()
	r.migrate("twin")
	r.migrate("flat")
	r.idle()
	r.stopCleanly()
	r.must(Rollback(r.tool(), "twin"))
	r.open()
	if !r.serves(1, acknowledged) {
		t.Fatalf("the undo has succeeded, and the acknowledged write is not served: %+v", r.Replicas()[0].Standing)
	}
}

// No replica has counted since the first take-up, so the first former authority is as good as it was.
func TestTwoStaleTakeUpsInARowLeaveAWayToTheLastCopy(t *testing.T) {
	r, acknowledged := takenUpStale(t)
	r.open()
	r.migrate("twin")
	state := r.Replicas()[0].State
	state.Term++ // a stale replica follows terms
	r.write(backend.Update{Group: state.Group, State: &state})
	r.crash(true)
	r.reboot()
	r.must(Rollback(r.oldRelease(), "flat"))
	for range 3 {
		t.Logf("the undo: %v", Rollback(r.tool(), "twin"))
	}
	var exported bytes.Buffer
	t.Logf("the export: %v", ExportKept(r.tool(), &exported))
	r.open()
	if !r.serves(1, acknowledged) && !bytes.Contains(exported.Bytes(), acknowledged.Data) {
		t.Fatalf("neither the undo nor the export reaches the acknowledged write; kept: %+v", r.Status().Kept)
	}
}

func TestAnUndoReplacesABlankReplicaOfAFoundingThatFailed(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	found := func(incarnation backend.Incarnation, entries int) backend.Update {
		u := r.create(1, entries, 10)
		u.State.Incarnation, u.State.Since = incarnation, 0
		r.write(u)
		return u
	}
	found(7, 1)
	r.migrate("twin")
	r.must(r.Pause())
	r.drain()
	acknowledged := found(8, 3).Entries[2]
	r.crash(false)
	r.must(Rollback(r.oldRelease(), "flat"))
	r.must(Rollback(r.tool(), "twin"))
	if r.open(); !r.serves(1, acknowledged) {
		t.Fatalf("the later founding has not come back: %+v", r.Replicas())
	}
}

// A blank replica leaves no tombstone. If it came back, it would count in a founding that it has let go, with an older term.
func TestASecondUndoDoesNotBringBackABlankReplicaThatHasGivenWay(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	behind := r.create(3, 5, 10) // for which the first former authority stays kept
	behind.State.Standing = backend.Stale
	r.write(r.create(1, 1, 10), r.create(2, 5, 10), behind)
	r.migrate("twin")
	takeUpAndUndo := func() {
		r.idle()
		r.detach()
		r.write(r.extend(2, 1, 10))
		r.crash(false)
		r.must(Rollback(r.oldRelease(), "flat"))
		r.must(Rollback(r.tool(), "twin"))
		r.open()
	}
	takeUpAndUndo()
	r.write(backend.Update{Group: 1, Erase: true})
	takeUpAndUndo()
	if replicas := r.Replicas(); len(replicas) != 2 || replicas[0].Group != 2 || replicas[0].Standing != backend.Proven {
		t.Fatalf("the store has %+v; want only groups 2 and 3, the first of them proven", replicas)
	}
}

func TestARepeatedUndoDoesNotBringBackABlankReplicaThatHasGivenWay(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	behind := r.create(3, 5, 10) // for which the former authority stays kept
	behind.State.Standing = backend.Stale
	r.write(r.create(1, 1, 10), r.create(2, 5, 10), behind)
	r.migrate("twin")
	r.idle()
	r.detach()
	r.write(r.extend(2, 1, 10))
	r.crash(false)
	r.must(Rollback(r.oldRelease(), "flat"))
	r.must(Rollback(r.tool(), "twin"))
	r.open()
	r.write(backend.Update{Group: 1, Erase: true})
	r.stopCleanly()
	r.must(Rollback(r.tool(), "twin"))
	if r.open(); r.Replicas()[0].Group != 2 {
		t.Fatalf("the store has %+v; want only groups 2 and 3", r.Replicas())
	}
}
