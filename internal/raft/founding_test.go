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
