package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/leadership"
)

// This file carries the echoes with which package leadership times round trips and compares costs. No rule of safety depends on them.

// SendEcho sends an echo for the policy.
func (h *Host) SendEcho(echo leadership.Echo) {
	CostEcho{SentAt: echo.SentAt, AsksCost: echo.AsksCost, Slow: echo.Slow}.Pack(h.Envelope(echo.To, echo.Origin.Group, echo.Origin.Incarnation))
}

// TakeCostEcho answers an echo, or notes the answer to one. n is the host's replica of the message's group, or nil.
// It reports whether that is all that there is to do with the message.
func (h *Host) TakeCostEcho(n *Node, m *Message) (done bool) {
	switch {
	case m.IsCostEcho():
		reply := EchoReply{SentAt: m.CostEcho().SentAt}
		if n != nil && m.CostEcho().Slow {
			h.Policy.NoteSlowLeader(&n.career)
		}
		if n != nil && m.CostEcho().AsksCost {
			reply.Cost = h.Policy.Cost(new(n.voting()))
		}
		reply.Pack(h.Envelope(m.From, m.Group, m.Incarnation))
		return true
	case m.MayAnswerEcho():
		reply := m.EchoReply()
		h.Policy.EchoReturned(m.From, reply.SentAt, reply.Cost)
		if n != nil && n.peer(m.From) != nil && (reply.Cost != leadership.Cost{} || !m.IsEchoReply()) {
			h.Policy.NoteCost(&n.policy, m.From, reply.Cost)
		}
	}
	return m.IsEchoReply()
}

func (n *Node) voting() leadership.Voting {
	return leadership.Voting{Replica: &n.career, Origin: n.origin(), Members: n.members}
}

// TimeTrips keeps WriteTrip up to date, with echoes that are at least gap apart.
func (n *Node) TimeTrips(gap Ticks) { n.host.Policy.TimeTrips(new(n.voting()), n.leader, gap) }

// WriteTrip returns how long a write from this replica travels, as far as that is known.
func (n *Node) WriteTrip() time.Duration { return n.host.Policy.WriteTrip(new(n.voting()), n.leader) }

// NoteBatch says how long the state machine has taken for some entries.
func (n *Node) NoteBatch(took time.Duration) { n.host.Policy.NoteBatch(&n.career, took) }

// WouldBeSlower reports whether a voter would lead much more slowly than this leader. Until that is known, the caller must ask again.
func (n *Node) WouldBeSlower(host backend.HostID) (slower, known bool) {
	return n.host.Policy.WouldBeSlower(n.view(), host)
}
