package raft

import "testing"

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
