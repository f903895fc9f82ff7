package raft

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

func TestAFounderAgreesOnlyToTheSameGroupAndOnlyInTermZero(t *testing.T) {
	for name, differ := range map[string]func(*world, *Message){
		"nothing":      func(*world, *Message) {},
		"the kind":     func(_ *world, m *Message) { m.Kind = "other" },
		"the founders": func(_ *world, m *Message) { m.Data = backend.AppendMembership(nil, Founders([]id{1, 2})) },
		"the history":  func(w *world, m *Message) { w.elect(1); m.Incarnation++ },
	} {
		w := newWorld(t, 3)
		m := Message{Type: MsgFound, From: 2, To: 1, Incarnation: 1, Kind: "test", Data: backend.AppendMembership(nil, w.at(1).members)}
		differ(w, &m)
		w.only()
		w.deliver(m)
		answers := w.heldOf(MsgFoundReply)
		w.expect(len(answers) == 1 && answers[0].Reject == (name != "nothing"), "the answer is right when "+name+" differs")
	}
}

func TestAFounderIsProvenOnlyInAnIncarnationThatAllHaveAgreedTo(t *testing.T) {
	w := newWorld(t, 3)
	w.only()
	w.at(1).disk = image{Replica: NewState(1, 5, "test", 0, []id{1, 2, 3})}
	w.restart(1)
	n := w.at(1)
	n.Found(nil)
	agree := func(from id) {
		w.deliver(Message{Type: MsgFoundReply, From: from, To: 1, Incarnation: n.incarnation, Token: n.boot})
	}
	offer := func(incarnation backend.Incarnation) {
		w.deliver(Message{Type: MsgFound, From: 3, To: 1, Incarnation: incarnation, Kind: "test", Data: backend.AppendMembership(nil, n.members)})
	}
	agree(2)
	offer(4)
	agree(3)
	w.expect(n.incarnation == 4 && n.standing == backend.Stale, "an agreement to the incarnation that it has left counts for nothing")
	agree(2)
	offer(3)
	w.expect(n.incarnation == 4 && n.standing == backend.Proven, "it keeps the one that all have agreed to")
}

// The others may have left term 0 since, with this host's promise.
func TestAWipedFounderIsNotProvenByAnswersToItsEarlierBoot(t *testing.T) {
	w := newWorld(t, 2)
	w.only()
	earlier := w.at(1).boot
	w.at(1).disk = image{Replica: NewState(1, 1, "test", 0, []id{1, 2})}
	w.restart(1)
	w.at(1).Found(nil)
	w.deliver(Message{Type: MsgFoundReply, From: 2, To: 1, Incarnation: 1, Token: earlier})
	w.expect(w.at(1).standing == backend.Stale, "it goes on asking")
}

func TestAReplicaWithAHistoryDeletesItselfForNoFounder(t *testing.T) {
	w := newWorld(t, 3)
	w.deliver(Message{Type: MsgFoundReply, From: 2, To: 1, Token: w.at(1).boot, Reject: true})
	w.elect(1)
	w.expect(w.at(1).ExistsOn() == 0, "a refusal from before its election is forgotten")
	w.expect(!w.at(1).YieldsTo(&Message{Type: MsgFound, Standing: backend.Proven, Incarnation: 0}), "it yields to no lower incarnation")
}

func TestAFounderAgreesToNothingUntilTheBystandersHaveAnswered(t *testing.T) {
	w := newWorld(t, 2)
	w.only()
	w.at(1).disk = image{Replica: NewState(1, 1, "test", 0, []id{1, 2})}
	w.restart(1)
	w.at(1).Found([]id{3})
	w.deliver(Message{Type: MsgFound, From: 2, To: 1, Incarnation: 1, Kind: "test", Data: backend.AppendMembership(nil, w.at(1).members)})
	w.expect(len(w.heldOf(MsgFoundReply)) == 0, "it is silent")
}
