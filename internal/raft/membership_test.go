package raft

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestALearnerIsInvitedOnlyOnceItsEntryIsCommitted(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.only()
	_, _ = w.change(1, Change{Add: []id{4}})
	w.deliver(Message{Type: MsgMissing, From: 4, To: 1})
	w.expect(len(w.heldOf(MsgInvite)) == 0, "no replica is made for an entry that may be lost")

	held := w.heldOf(MsgAppend)
	w.only(1, 2, 3)
	w.deliver(held...)
	w.deliver(Message{Type: MsgMissing, From: 4, To: 1})
	w.expect(len(w.heldOf(MsgInvite)) == 1, "it is invited after the commit")
}

func TestMembersChangeOneAtATimeAndOnlyAfterTheLeadersFirstCommit(t *testing.T) {
	w := newWorld(t, 5)
	w.elect(1)
	w.at(1).becomeFollower(0)
	w.alsoHold(MsgAppend)
	w.elect(2)
	progress, _ := w.at(2).ChangeMembers(Change{Add: []id{6}})
	w.expect(progress == Waiting, "a new leader waits")

	w.heal()
	w.beat(2)
	w.alsoHold(MsgAppend)
	first, _ := w.at(2).ChangeMembers(Change{Remove: []id{5}})
	second, _ := w.at(2).ChangeMembers(Change{Remove: []id{4}})
	w.expect(first == Appended && second == Waiting, "the second change waits for the first")
	w.expect(countVoters(w.at(2).members) == 4, "the first counts before it is committed or applied")
}

func TestAVoterThatNobodyAnswersAsksTheLearnersIfItWasRemoved(t *testing.T) {
	w := newWorld(t, 2)
	w.elect(1)
	w.wipe(3)
	_, _ = w.change(1, Change{Add: []id{3}})
	w.only()
	w.campaign(2)
	w.pass(time.Second)
	w.expect(slices.ContainsFunc(w.heldOf(MsgHello), func(m Message) bool { return m.From == 2 && m.To == 3 }), "it asks the learner")
}

func TestNoTwoVotersChangeInOneStepBelowLevelTwo(t *testing.T) {
	for _, c := range []Change{
		{Remove: []id{4, 5}},
		{Add: []id{6, 7}, Promote: []id{6, 7}},
		{Add: []id{6}, Promote: []id{6}, Remove: []id{5}},
	} {
		w := newWorld(t, 5)
		w.elect(1)
		w.beat(1)
		_, err := w.change(1, c)
		w.expect(errors.Is(err, ErrNeedsJoint), fmt.Sprintf("%+v is refused", c))
	}
}

func TestAChangeThatCannotBeMadeIsAnErrorAndAppendsNothing(t *testing.T) {
	var crowd []id
	for host := range id(MaxMembers + 1) {
		crowd = append(crowd, host+1)
	}
	for _, c := range []Change{
		{Promote: []id{2}}, {Add: []id{0}}, {Add: []id{2}, Remove: []id{2}}, {Remove: []id{1}}, {Add: crowd},
	} {
		w := newWorld(t, 1)
		w.elect(1)
		_, err := w.change(1, c)
		w.expect(err != nil && w.at(1).log.last == 1, fmt.Sprintf("%+v is refused", c))
	}
}

func TestAReplicaThatWasInvitedBackDisbelievesTheNewsOfItsEarlierRemoval(t *testing.T) {
	w := newWorld(t, 1)
	w.at(1).disk = image{Replica: NewState(1, 1, "test", 10)}
	w.restart(1)
	w.deliver(Message{Type: MsgRemoved, From: 2, To: 1, Index: 9, LogTerm: 1})
	w.expect(w.at(1).Removed() == 0, "it stays, although its log does not show its return yet")
}

// Host 3 has the whole log, but its state machine has lost its files, and has applied nothing.
func TestANewLeaderDoesNotLeaveTheGroupToAVoterThatHasAppliedNothing(t *testing.T) {
	w := founded(t, 3)
	w.propose(1, "saved")
	w.hold = func(m *Message) bool {
		switch {
		case m.From == 3 && m.Type == MsgAppendReply:
			reply := m.AppendReply()
			reply.Applied = 0
			reply.Pack(m)
		case m.From == 3 && m.Type == MsgHeartbeatReply:
			reply := m.HeartbeatReply()
			reply.Applied = 0
			reply.Pack(m)
		}
		return false
	}
	w.elect(2)
	_, _ = w.change(2, Change{Remove: []id{1}})
	w.expect(len(w.at(2).members) == 3, "the change waits")
	w.expect(!w.at(2).Status().Members[2].Healthy, "host 3 is not called healthy")
	w.heal()
	progress, _ := w.change(2, Change{Remove: []id{1}})
	w.expect(progress == Done, "it ends once host 3 has the state")
}
