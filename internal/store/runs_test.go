package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/runs"
)

// told returns what a peer would note of the store now.
func (r *rig) told() []runs.Point {
	r.t.Helper()
	point, ok := r.Reached()
	if !ok {
		r.t.Fatal("the store has no point to tell")
	}
	return []runs.Point{point}
}

func (r *rig) wantBehind(notes []runs.Point, want bool) {
	r.t.Helper()
	if got := r.IsBehind(notes); got != want {
		r.t.Fatalf("behind %v: %v, want %v", notes, got, want)
	}
}

// The volume of STORE goes back to before the second was first named. Nothing that a start can find differs from an honest disk's files.
func TestAPeerShowsThatSTOREWasPutBackToBeforeAMigration(t *testing.T) {
	r := onTwoVolumes(t)
	old := r.copyOf()
	moveToSecond(r)
	notes := r.told()
	writeMany(r)
	r.reboot()
	r.putVolumeBack(old, "/data")
	r.open()
	r.wantBehind(notes, true)
	r.must(r.RecordOld())
	r.wantErr(r.AcceptOld(), ErrOld)

	r.crash(false) // before any replica was made stale
	r.open()
	r.wantStanding(backend.Stale)
	r.wantBehind(notes, false)
	r.wantErr(r.Accept(), ErrOld)
	if r.must(r.AcceptOld()); r.FoundOld() || !r.Accepted() {
		t.Fatal("the store is not accepted")
	}
}

func TestACopyOfARunningStoreIsBehindWhatThatRunToldLater(t *testing.T) {
	r := started(t, "flat")
	r.write(r.create(1, 5, 10))
	before, copied := r.told(), r.disk.Clone()
	r.write(r.extend(1, 1, 10))
	after := r.told()
	r.reboot()
	r.open()
	r.wantBehind(after, false)
	r.reboot()
	r.use(copied)
	for range 5 { // each start advances both counters
		r.open()
		r.wantBehind(before, false)
		r.wantBehind(after, true)
		if _, ok := r.Reached(); ok {
			t.Fatal("a copy that has never counted tells a point")
		}
		r.reboot()
	}
}

func TestAStaleTakeUpDoesNotPassForAnOldCopy(t *testing.T) {
	r := started(t, "flat", "pebble")
	r.write(r.create(1, 5, 10))
	r.migrate("pebble")
	r.detach()
	for range 10 {
		r.write(r.extend(1, 1, 10))
	}
	notes := r.told()
	r.reboot()
	r.must(Rollback(r.oldRelease(), "flat"))
	r.openAs(r.oldRelease())
	r.wantBehind(notes, false)
}

func TestAStoreWhoseHistoryIsDamagedDoesNotPassForAnOldCopy(t *testing.T) {
	r := started(t, "flat")
	r.write(r.create(1, 5, 10))
	notes := r.told()
	r.stopCleanly()
	r.must(r.disk.FlipBit(r.options.Dir+"/"+runsName, 9))
	r.open()
	r.wantBehind(notes, false)
}

func TestARenewedStoreKeepsItsMarkAndItsApplicationsNotes(t *testing.T) {
	r := started(t, "flat")
	r.write(r.create(1, 5, 10))
	r.must(r.SaveNote("banned", []byte("7")))
	id := r.ID()
	r.must(r.RecordOld())
	r.must(r.Renew())
	r.crash(false)
	r.open()
	r.wantStanding(backend.Proven)
	if note, err := r.Note("banned"); string(note) != "7" || r.ID() == id {
		t.Fatalf("the note is %q (%v), and the id went from %x to %x", note, err, id, r.ID())
	}
}

func TestARenewedStoreKeepsAnAnchor(t *testing.T) {
	r := anchored(t)
	r.must(r.RecordOld())
	r.must(r.Renew())
	r.write(r.extend(1, 1, 10))
	r.write(r.extend(1, 1, 10))
	r.reboot()
	r.open()
	r.wantStanding(backend.Proven)
}

// The peer's disk may have been restored, and have healed, while this host kept no notes.
func TestNotesDoNotOutlastARunOfABuildThatKeepsNone(t *testing.T) {
	r := started(t, "flat")
	r.NotePeer(2, runs.Point{Store: 1, Run: 1}, nil)
	r.must(r.SavePeerNotes())
	r.reboot()
	if r.open(); len(r.NotesOf(2)) != 1 {
		t.Fatal("a reboot has lost the note")
	}
	r.must(r.amend(func(next *record) error { // as that build's start does
		next.boot++
		return nil
	}))
	for range 2 {
		r.reboot()
		if r.open(); len(r.NotesOf(2)) != 0 {
			t.Fatal("the note is still shown")
		}
	}
}
