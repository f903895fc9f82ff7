package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A write's distance is the time that it spends on the network when nothing else is in flight. Admission control must
// not mistake that time for queueing (see window.go in package replica). So while a shard has writes in flight, it
// sends an Echo to each of their hosts once per beat, and times it.
//
// An echo may queue too, so it gives only bounds on the round trip. The upper bound is the time that the echo took. The
// lower bound is that time, less the time to send everything that the shard had in flight. The estimate changes only as
// much as it must to stay within those bounds. So an overload, which always has much in flight, does not raise the
// estimate. And if a stall delays several echoes, the last of them undoes the rise that the first one caused.

// roundTrip is the estimated round-trip time to one host, without queueing.
type roundTrip struct {
	length time.Duration
	// beat is the number of the slow timer tick in which the last echo was sent. latest is the send time of the newest
	// echo that has returned.
	beat   uint64
	latest time.Duration
}

// SendEchoes measures the round trips that this replica's writes make. queued returns how long the shard's writes in
// flight may delay an echo.
func (n *Node) SendEchoes(queued func() time.Duration) {
	h := n.host
	for _, m := range n.members {
		if m.Host == h.ID || m.Role == backend.Learner || n.role != leader && m.Host != n.leader {
			continue
		}
		if trip := h.trips[m.Host]; trip.beat != h.Beats {
			trip.beat = h.Beats
			h.trips[m.Host] = trip
			Echo{SentAt: h.Now, Queued: queued(), AskerBoot: n.boot, Outbound: true}.Pack(h.Envelope(m.Host, n.group, n.incarnation))
		}
	}
}

// TakeEcho sends another host's echo back. For an echo of this replica's own, it updates the round-trip estimate.
func (n *Node) TakeEcho(m *Message) {
	h, echo := n.host, m.Echo()
	if echo.Outbound {
		echo.Outbound = false
		echo.Pack(h.Envelope(m.From, n.group, n.incarnation))
	} else if trip := h.trips[m.From]; echo.AskerBoot == n.boot && trip.latest < echo.SentAt && echo.SentAt <= h.Now {
		took := h.Now - echo.SentAt
		// Rounding to whole ticks keeps successive heartbeats identical, so that the wire format can abbreviate them.
		length := min(max(trip.length, took-echo.Queued), took, h.Span(longestTrip)).Truncate(h.Span(Tick))
		h.tripsTotal += length - trip.length
		trip.length, trip.latest = length, echo.SentAt
		h.trips[m.From] = trip
	}
}

// Distance returns the network time of a write through this replica: the round trip to the leader, plus the leader's
// round trip to a quorum. An unknown part counts as 0, as when a host's release does not return echoes.
func (n *Node) Distance() time.Duration {
	if n.role == leader {
		return n.quorumDistance()
	}
	return n.host.trips[n.leader].length + min(n.leaderToQuorum, n.host.Span(longestTrip))
}

// quorumDistance returns a leader's round trip to the nearest quorum that answers, or 0 if none does.
func (n *Node) quorumDistance() time.Duration {
	within := func(d time.Duration) bool {
		return n.quorum(func(p *peer) bool { return n.answers(p) && n.host.trips[p.host].length <= d })
	}
	if n.host.tripsTotal == 0 || within(0) {
		return 0
	}
	var nearest time.Duration
	for i := range n.peers {
		if d := n.host.trips[n.peers[i].host].length; (nearest == 0 || d < nearest) && within(d) {
			nearest = d
		}
	}
	return nearest
}
