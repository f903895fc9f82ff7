package raft

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

func (w *world) runOldRelease(host id) {
	w.at(host).supports = backend.FirstLevel
	w.restart(host)
}

// change works at a change until it is done or stuck.
func (w *world) change(host id, c Change) (progress Progress, err error) {
	for range 5 {
		if progress, err = w.at(host).ChangeMembers(c); err != nil || progress == Done {
			break
		}
		w.beat(host)
	}
	return progress, err
}

func TestALevelWaitsForEveryVoterAndNamesTheOneThatBlocks(t *testing.T) {
	w := newWorld(t, 5)
	w.runOldRelease(5)
	w.elect(1)
	w.at(1).ProposeLevel(levelTwo)
	w.beat(1)
	st := w.at(1).Status()
	w.expect(st.Level == backend.FirstLevel && st.Pending == levelTwo && slices.Equal(st.Blockers, []id{5}), "host 5 blocks")
	w.expect(w.at(5).commit == w.at(1).log.last, "the old release stores the proposal")

	w.at(5).supports = levelTwo
	w.restart(5)
	w.at(5).stalled = true
	w.beat(1)
	w.expect(w.at(1).Levels().Active == backend.FirstLevel, "a pin counts only once it is synced")
	w.at(5).stalled = false
	w.beat(1)
	w.expect(w.at(5).Levels().Active == levelTwo, "the level is active")
}

func TestAnOldLearnerIsParkedAndNeverPromoted(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.wipe(4)
	w.runOldRelease(4)
	_, _ = w.change(1, Change{Add: []id{4}})
	w.hold = func(m *Message) bool {
		for _, e := range m.Entries {
			w.expect(m.To != 4 || e.Level == backend.FirstLevel, "no new entry is sent to the old release")
		}
		return false
	}
	w.at(1).ProposeLevel(levelTwo)
	w.beat(1)
	w.expect(w.at(1).Levels().Active == levelTwo && w.at(1).Status().Members[3].Parked, "the learner is parked, and blocks nothing")
	progress, _ := w.change(1, Change{Promote: []id{4}})
	w.expect(progress == Waiting, "it is not promoted")
}

func TestAReceiverRefusesWhatItCannotRead(t *testing.T) {
	w := newWorld(t, 3)
	w.runOldRelease(2)
	w.elect(1)
	w.only()
	w.deliver(Message{Type: MsgAppend, From: 1, To: 2, Term: 1, Index: 1, LogTerm: 1, Entries: []backend.Entry{{Index: 2, Term: 1, Level: levelTwo}}})
	w.expect(w.at(2).disk.Last == 1, "the entry is not stored")
}

func TestSeveralVotersChangeInOneStepOnlyAtLevelTwo(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.wipe(4)
	w.wipe(5)
	w.accept(4, 5)
	swap := Change{Add: []id{4, 5}, Promote: []id{4, 5}, Remove: []id{2, 3}}
	last := w.at(1).log.last
	_, err := w.change(1, swap)
	w.expect(errors.Is(err, ErrNeedsJoint) && w.at(1).log.last == last, "it is refused whole")

	w.at(1).ProposeLevel(levelTwo)
	w.beat(1)
	_, _ = w.change(1, Change{Add: swap.Add})
	w.only(1, 4, 5)
	_, _ = w.change(1, swap)
	w.expect(w.at(1).joint() && w.at(1).commit < w.at(1).log.last, "the new majority alone does not commit it")
	w.heal()
	progress, _ := w.change(1, swap)
	w.expect(progress == Done && len(w.at(4).members) == 3, "both majorities do")
	w.expect(w.at(2).Removed() != 0 && w.at(3).Removed() != 0, "the outgoing replicas are told")
}

func TestAReplicaIsToldOfItsRemovalOnlyOnceThatIsCommitted(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.beat(1)
	w.at(2).stalled = true
	w.removeAtOnce(1, 3)
	w.campaign(3)
	w.expect(len(w.at(1).members) == 2 && w.at(3).Removed() == 0, "it stays while the removal may be lost")
	w.at(2).stalled = false
	w.beat(1)
	w.expect(w.at(3).Removed() != 0, "and then goes")
}

func TestAPinIsReportedOnlyOnceItIsSynced(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.at(3).stalled = true
	w.at(1).ProposeLevel(levelTwo)
	w.beat(1)
	w.at(3).syncOne() // the proposal, and not yet the floor
	w.beat(1)
	w.expect(w.at(3).Levels().Pending == levelTwo && slices.Equal(w.at(1).Status().Blockers, []id{3}), "it still blocks")
}

func TestALearnerIsPromotedOnlyOnceItHasPinnedTheLevel(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.wipe(4)
	_, _ = w.change(1, Change{Add: []id{4}})
	w.beat(1)
	w.at(4).stalled = true
	w.at(1).ProposeLevel(levelTwo)
	w.beat(1)
	w.expect(w.at(1).Levels().Active == levelTwo && w.at(1).healthy(w.at(1).peer(4)), "it looks caught up, and has not pinned")
	progress, _ := w.change(1, Change{Promote: []id{4}})
	w.expect(progress == Waiting && w.at(1).peer(4).role == backend.Learner, "it is not promoted")
	w.at(4).stalled = false
	progress, _ = w.change(1, Change{Promote: []id{4}})
	w.expect(progress == Done, "and then it is")
}

func TestASnapshotCarriesItsLevelAndIsPinnedBeforeItIsStored(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.at(1).ProposeLevel(levelTwo)
	w.beat(1)
	header := w.at(1).HeaderAt(w.at(1).commit)
	header.Blob, header.Size = 1, 1
	offer := Message{Type: MsgSnapshot, From: 1, To: 4, Term: 1, Data: backend.AppendSnapshot(nil, &header)}
	w.only()
	w.wipe(4)
	w.runOldRelease(4)
	w.deliver(offer)
	w.expect(w.at(4).Offer() == nil, "the old release does not take it")

	joiner := w.at(4)
	joiner.supports = levelTwo
	w.restart(4)
	w.deliver(offer)
	joiner.Install(*joiner.Offer())
	var first Write
	joiner.TakeWrite(&first)
	w.expect(joiner.Levels() == w.at(1).Levels(), "it has the level that the log would have given")
	w.expect(first.Pin == levelTwo && first.Update.State.Snapshot.Levels.Active == levelTwo, "its first write has the floor and the level")
}

// removedOnce returns a world in which host 3 was removed, and has not heard of it.
func removedOnce(t *testing.T) (w *world, oldNews []Message) {
	w = newWorld(t, 3)
	w.elect(1)
	w.beat(1)
	w.alsoHold(MsgRemoved)
	_, _ = w.change(1, Change{Remove: []id{3}})
	return w, w.heldOf(MsgRemoved)
}

func TestOldNewsOfARemovalIsNotTakenForALaterOneThatIsUncommitted(t *testing.T) {
	w, oldNews := removedOnce(t)
	_, _ = w.change(1, Change{Add: []id{3}, Promote: []id{3}})
	w.elect(3)
	w.beat(3)
	w.only()
	progress, _ := w.at(3).ChangeMembers(Change{Remove: []id{3}})
	w.deliver(oldNews...)
	w.expect(len(oldNews) > 0 && progress == Appended && w.at(3).Removed() == 0, "it stays, since its removal may yet be lost")
}

func TestAReplicaWhoseReturnWasLostBelievesThatItIsRemoved(t *testing.T) {
	w, _ := removedOnce(t)
	w.only(1, 3)
	w.alsoHold(MsgRemoved)
	for range 5 {
		w.propose(1, "lost")
	}
	_, _ = w.change(1, Change{Add: []id{3}})
	_, member := w.at(3).members.Find(3)
	w.at(2).Recover(w.at(2).RecoveryHeader(0, backend.FirstLevel), 0) // any later term whose log stays shorter will do; this world ignores incarnations
	w.only(2, 3)
	w.pass(3 * time.Second)
	w.expect(member && w.at(2).commit < w.at(3).log.last && w.at(3).Removed() != 0, "it goes")
}

func TestNoLevelIsProposedWhileAnotherChangeIsUncommitted(t *testing.T) {
	w := alone(t)
	_, _ = w.at(1).ChangeMembers(Change{Add: []id{4}})
	w.expect(!w.at(1).ProposeLevel(levelTwo), "it waits")
}

// Host 3 runs on the disk beneath its volume, and is given no seat. The store that has the seat is the voter, and it has promised nothing.
func TestALevelDoesNotRiseOnThePinOfAStoreThatHasNoSeat(t *testing.T) {
	w := founded(t, 3)
	w.refill(2) // so that no further seat is given
	volume := w.at(3).disk.clone()
	w.wipe(3)
	w.beat(1)
	w.at(1).ProposeLevel(levelTwo)
	w.beat(1)
	w.expect(w.at(3).Standing() == backend.Stale && w.at(1).seat(3).Began == volume.Ticket.Began, "the volume still has the seat")
	w.expect(w.at(1).Levels().Active == backend.FirstLevel, "the level waits for the store that is the voter")
}

func TestALevelDoesNotRiseOnThePinOfACopyUntilThatIsProven(t *testing.T) {
	w := founded(t, 3)
	w.restore(3, w.at(3).disk)
	w.hold = func(m *Message) bool { return m.From == 2 && m.Type == MsgHeartbeatReply && m.Token != 0 } // so the copy gets no Rejoin
	w.at(1).ProposeLevel(levelTwo)
	w.beat(1)
	reply := w.at(2).reply(1)
	HeartbeatReply{}.Pack(reply)
	w.deliver(*reply)
	w.expect(w.at(1).peer(2).pinned == levelTwo && w.at(1).peer(3).pinned == levelTwo, "both have pinned it")
	w.expect(w.at(1).Levels().Active == backend.FirstLevel, "the level waits, since the original may still be the voter")
	w.heal()
	w.beat(1)
	w.expect(w.at(1).Levels().Active == levelTwo, "it rises once the copy is proven")
}
