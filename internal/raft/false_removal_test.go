package raft

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// Old disks that have elected a leader of their own tell each newer voter that it is no member.
// Such a voter may have the last copy of a write.
func TestAReplicaIsNotRemovedOnTheWordOfAnotherHistory(t *testing.T) {
	for name, test := range map[string]struct {
		hasLeader, justLost, believed bool
		indexes, terms                int
	}{
		"while it has a leader":                  {hasLeader: true, indexes: 9, terms: 9},
		"just after it has lost its leader":      {justLost: true, indexes: 9, terms: 9},
		"at an index that it has committed":      {terms: 1},
		"at a later index, with an earlier term": {indexes: 9, terms: -1},
		"but a true removal is believed":         {believed: true, indexes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := threeOf(t, 4)
			n := w.at(2)
			m := Message{Type: MsgRemoved, From: 4, To: 2, Group: n.group, Incarnation: n.incarnation,
				Index: n.commit + uint64(test.indexes), LogTerm: n.log.term(n.commit) + uint64(test.terms)}
			if !test.hasLeader {
				n.becomeFollower(Timeout)
			}
			if !test.justLost {
				n.host.Now = n.host.In(LostLeaderTime + Timeout)
			}
			w.deliver(m)
			w.expect((n.Removed() != 0) == test.believed, "only a removal that fits its own history counts")
		})
	}
}

func TestAStaleReplicaTellsNoHostThatItWasRemoved(t *testing.T) {
	for _, stale := range []bool{false, true} {
		w := threeOf(t, 4)
		w.alsoHold(MsgRemoved)
		n := w.at(2)
		if stale {
			n.standing = backend.Stale
		}
		w.deliver(Message{Type: MsgHello, From: 4, To: 2, Group: n.group, Incarnation: n.incarnation})
		w.expect(len(w.heldOf(MsgRemoved)) == 0 == stale, "only a replica that is not stale tells")
	}
}

func TestOnlyARemovalBeyondALeapOfTheTermIsDoubted(t *testing.T) {
	for terms, doubted := range map[uint64]bool{0: false, 9: false, TermLeap / 100: true, TermLeap: true} {
		w := threeOf(t, 4)
		n := w.at(2)
		n.becomeFollower(Timeout)
		n.host.Now = n.host.In(LostLeaderTime)
		w.deliver(Message{Type: MsgRemoved, From: 4, To: 2, Group: n.group, Incarnation: n.incarnation, Index: n.commit + 9, LogTerm: n.term + terms})
		w.expect(n.Removed() != 0 && n.DoubtsRemoval() == doubted, "its data are kept only if old disks may have elected that leader")
	}
}

// After a start the replica no longer knows which of its entries are committed, so the teller's lower term does not give it away.
func TestARemovalIsDoubtedIfTheReplicasOwnHistoryHasLeaptFurther(t *testing.T) {
	w := afterALeap(t)
	w.only()
	w.restart(2)
	n := w.at(2)
	n.host.Now = n.host.In(LostLeaderTime)
	n.Step(&Message{Type: MsgRemoved, From: 4, To: 2, Group: n.group, Incarnation: n.incarnation, Index: n.log.last + 9, LogTerm: n.term - TermLeap/2})
	w.expect(n.Removed() == 0 || n.DoubtsRemoval(), "its data are kept")
}

func TestADissolutionIsNotDoubtedAfterALeap(t *testing.T) {
	n := afterALeap(t).at(2)
	m := Message{From: 1, To: 2, Group: n.group, Incarnation: n.incarnation}
	Dissolution().Pack(&m)
	if n.Step(&m); n.Removed() != backend.Dissolved || n.DoubtsRemoval() {
		t.Fatal("the replica is not deleted")
	}
}

func afterALeap(t *testing.T) *world {
	w := founded(t, 3)
	for host, m := range w.members {
		w.restore(host, m.disk)
	}
	w.wantCounting(3, "after a blackout")
	return w
}

// Both histories have leapt from one term, and their random parts happen to be close.
func TestARemovalIsDoubtedIfBothHistoriesHaveLeaptToNearlyTheSameTerm(t *testing.T) {
	w := afterALeap(t)
	w.only()
	w.restart(2)
	n := w.at(2)
	n.host.Now = n.host.In(LostLeaderTime)
	n.Step(&Message{Type: MsgRemoved, From: 4, To: 2, Group: n.group, Incarnation: n.incarnation, Index: n.log.last + 9, LogTerm: n.term + 1})
	w.expect(n.Removed() != 0 && n.DoubtsRemoval(), "its data are kept")
}
