package raft

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

func TestAFollowerTakesNoOfferOfASnapshotThatCannotBe(t *testing.T) {
	for flaw, spoil := range map[string]func(*backend.Snapshot){
		"":                        func(*backend.Snapshot) {},
		"is beyond any log":       func(s *backend.Snapshot) { s.Index = maxIndex + 1 },
		"is of a later term":      func(s *backend.Snapshot) { s.Term++ },
		"leaves the state out":    func(s *backend.Snapshot) { s.Thin = true },
		"has no members":          func(s *backend.Snapshot) { s.Members = nil },
		"needs a level above its": func(s *backend.Snapshot) { s.Levels.Active.App = 3 },
	} {
		w := newWorld(t, 3)
		w.elect(1)
		w.only(1, 2)
		s := w.at(1).HeaderAt(w.propose(1, "missed"))
		s.Blob, s.Size = 1, 1
		spoil(&s)
		w.deliver(Message{Type: MsgSnapshot, From: 1, To: 3, Term: w.at(1).term, Data: backend.AppendSnapshot(nil, &s)})
		w.expect((w.at(3).Offer() != nil) == (flaw == ""), "it takes the offer unless that "+flaw)
	}
}

// The old release is what blocks the level, and it could not become a healthy voter without the snapshot.
func TestALevelThatIsOnlyPendingKeepsNoSnapshotFromTheOldRelease(t *testing.T) {
	w := newWorld(t, 3)
	w.runOldRelease(3)
	w.elect(1)
	w.only(1, 2)
	w.at(1).ProposeLevel(levelTwo)
	s := w.at(1).HeaderAt(w.propose(1, "missed"))
	s.Blob, s.Size = 1, 1
	w.at(1).Compact(s, s.Index, false)
	w.heal()
	w.beat(1)
	w.expect(s.Levels.Pending == levelTwo && w.at(3).Offer() != nil, "it is offered the snapshot")
}

func TestASnapshotsHeaderIsOfItsOwnIndexAndNotOfTheEndOfTheLog(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	index, term := w.propose(1, "x"), w.at(1).term
	w.reelect(1)
	w.at(1).ProposeLevel(levelTwo)
	w.beat(1)
	_, _ = w.change(1, Change{Remove: []id{3}})
	s := w.at(1).HeaderAt(index)
	w.expect(s.Term == term && len(s.Members) == 3 && s.Levels.Pending == backend.FirstLevel, "it has the term, the members and the level of then")
	s.Blob, s.Size = 99, 1
	w.at(1).Compact(s, w.at(1).log.last, false)
	w.settle()
	w.expect(w.at(1).First() == index+1, "no entry after it is dropped")
	w.restart(1)
	w.expect(len(w.at(1).members) == 2 && w.at(1).commit == index, "a restart finds the later members, and takes only the snapshot for committed")
}
