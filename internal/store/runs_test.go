package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/store/freshness"
	"github.com/afloat-raft/afloat/internal/store/record"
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
	r.must(r.disk.FlipBit(r.options.Dir+"/"+freshness.RunsName, 9))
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

func TestALastingNoteOutlastsARenewalThatIsCutOff(t *testing.T) {
	r := started(t, "flat")
	r.must(r.SaveNote("ends", []byte("7")))
	id := r.ID()
	r.must(r.RecordOld())
	r.crash(false)
	r.open()
	if note, err := r.LastingNote("ends"); string(note) != "7" || r.ID() == id {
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
	r.must(r.amend(func(next *record.Record) error { // as that build's start does
		next.Boot++
		return nil
	}))
	for range 2 {
		r.reboot()
		if r.open(); len(r.NotesOf(2)) != 0 {
			t.Fatal("the note is still shown")
		}
	}
}

func TestAReplicaHasHealedOnlyIfItHasCaughtUpSinceTheDisksParted(t *testing.T) {
	for starts, known := range map[int]bool{0: true, 3: true, 70: false} { // of the newer disk
		r := started(t, "flat")
		r.write(r.create(1, 5, 10), r.create(2, 5, 10))
		restart := func() {
			r.must(r.SavePeerNotes())
			r.crash(false)
			r.open()
		}
		restart()
		r.NoteCaughtUp(1)
		r.NoteCaughtUp(2)
		r.must(r.SavePeerNotes())
		copied := r.disk.Clone()
		for range starts {
			restart()
		}
		r.write(r.extend(1, 1, 10))
		notes := r.told()
		notes[0].Ancestry = r.Ancestry()
		r.reboot()
		r.use(copied)
		r.open()
		r.wantBehind(notes, true)
		if r.HasHealed(1, notes) {
			t.Fatalf("after %d starts, a copy has healed by what it did before it was made", starts)
		}
		r.NoteCaughtUp(1)
		restart()
		restart()
		if first, second := r.HasHealed(1, notes), r.HasHealed(2, notes); first != known || second {
			t.Fatalf("after %d starts, the replica that has caught up has healed: %v, and the other: %v", starts, first, second)
		}
	}
}

// The host has gone back to a build that keeps no history, and its disk was restored and has healed there.
func TestANoteFromBeforeAHostWentBackIsVoidOnlyForTheDiskThatComesForward(t *testing.T) {
	for name, test := range map[string]struct{ peerMetIt, wentBack, reboots, behind bool }{
		"it comes forward":           {peerMetIt: true, wentBack: true},
		"the peer has not met it":    {wentBack: true, behind: true},
		"another disk has gone back": {peerMetIt: true, behind: true},
		"it may have been put back":  {peerMetIt: true, wentBack: true, reboots: true, behind: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, peer := started(t, "flat"), started(t, "flat")
			r.write(r.create(1, 5, 10))
			peer.NotePeer(2, runs.Point{Store: r.ID(), Run: 1, Generation: 100, WentBack: test.peerMetIt}, nil) // as version 0.0.6 notes it
			r.must(peer.SavePeerNotes())
			peer.reboot()
			peer.open()
			if test.wentBack {
				r.must(r.Store.history.Save(freshness.Past{}))
			}
			if test.reboots {
				r.reboot()
			} else {
				r.stopCleanly()
			}
			r.open()
			r.wantBehind(peer.NotesOf(2), test.behind)
		})
	}
}
