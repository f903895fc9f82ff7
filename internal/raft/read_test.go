package raft

import "testing"

func (m *member) hasAnswered(question uint64) bool {
	answered, _ := m.ReadAnswer()
	return answered >= question
}

func TestANewLeaderAnswersNoReadUntilItHasCommittedInItsTerm(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	index := w.propose(1, "x") // the followers do not know yet that it is committed
	w.only(2, 3)
	w.alsoHold(MsgAppend)
	w.elect(2)
	question := w.at(2).AskRead()
	w.beat(2)
	w.expect(!w.at(2).hasAnswered(question), "the read waits")
	w.only(2, 3)
	w.beat(2)
	w.expect(w.at(2).hasAnswered(question) && w.at(2).asker.index > index, "and then covers the write")
}

func TestReplayedHeartbeatRepliesConfirmNoLaterRead(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.alsoHold(MsgHeartbeatReply)
	first := w.at(1).AskRead()
	w.settle()
	replies := w.heldOf(MsgHeartbeatReply)
	w.deliver(replies...)
	w.expect(w.at(1).hasAnswered(first), "the replies confirm the read that they were for")

	w.only(2, 3)
	w.elect(2)
	second := w.at(1).AskRead()
	w.settle()
	w.deliver(replies...)
	w.expect(w.at(1).Leads() && !w.at(1).hasAnswered(second), "the deposed leader gets no answer")
}

func TestAnAnswerToAnEarlierBootIsIgnored(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.alsoHold(MsgReadReply)
	w.at(2).AskRead()
	w.settle()
	late := w.heldOf(MsgReadReply)
	w.propose(1, "x")
	w.restart(2)
	question := w.at(2).AskRead()
	w.deliver(late...)
	w.expect(len(late) == 1 && !w.at(2).hasAnswered(question), "the new boot's read still waits")
}
