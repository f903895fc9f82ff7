package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/leadership"
)

// This file carries the pings (echoes) with which package leadership times round trips, and compares the latency that
// each host would add as leader. No rule of safety depends on them.

// SendEcho sends a CostEcho on behalf of the leadership policy.
func (h *Host) SendEcho(echo leadership.Echo) {
	CostEcho{SentAt: echo.SentAt, AsksCost: echo.AsksCost, Slow: echo.Slow}.Pack(h.Envelope(echo.To, echo.Origin.Group, echo.Origin.Incarnation))
}

// TakeCostEcho answers a CostEcho, or passes the answer to one to the policy. n is the host's replica of the message's
// group, or nil. It returns false if the message needs further handling.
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

// TimeTrips pings the hosts that a write passes through, at least gap apart, to keep the estimate in WriteTrip up to
// date.
func (n *Node) TimeTrips(gap Ticks) { n.host.Policy.TimeTrips(new(n.voting()), n.leader, gap) }

// WriteTrip returns the estimated network time of a write from this replica.
func (n *Node) WriteTrip() time.Duration { return n.host.Policy.WriteTrip(new(n.voting()), n.leader) }

// NoteBatch tells the leadership policy how long the state machine took to apply a batch of entries.
func (n *Node) NoteBatch(took time.Duration) { n.host.Policy.NoteBatch(&n.career, took) }

// WouldBeSlower reports whether writes would be much slower if another voter led. While known is false, the caller must
// ask again later.
func (n *Node) WouldBeSlower(host backend.HostID) (slower, known bool) {
	return n.host.Policy.WouldBeSlower(n.view(), host)
}
