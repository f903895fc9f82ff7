package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A write's distance is the time that it spends travelling, however little else is under way. Admission must not take that for work
// (see window.go in package replica). So while a shard has writes in flight, it times an Echo to each of their hosts, once in a beat.
//
// An echo may queue too, so it only bounds the round trip. That is no longer than the echo took, and no shorter than what is left
// if all that the shard had in flight went first. The estimate moves only as far as those bounds make it. So an overload, which
// always has much in flight, does not raise it; and the last echo that a stall holds up takes back what the first one said.

// roundTrip is what is known of the distance to one host.
type roundTrip struct {
	length time.Duration
	// nextAt is when another echo may be sent, and latest is when the last that has returned was sent.
	nextAt, latest time.Duration
}

// SendEchoes times the paths that this replica's writes take. queued returns how long those that the shard has in flight may delay an echo.
func (n *Node) SendEchoes(queued func() time.Duration) {
	h := n.host
	for _, m := range n.members {
		if m.Host == h.ID || m.Role == backend.Learner || n.role != leader && m.Host != n.leader {
			continue
		}
		if trip := h.trips[m.Host]; h.Now >= trip.nextAt {
			trip.nextAt = h.In(Beat - Tick)
			h.trips[m.Host] = trip
			Echo{SentAt: h.Now, Queued: queued(), AskerBoot: n.boot, Outbound: true}.Pack(h.Envelope(m.Host, n.group, n.incarnation))
		}
	}
}

// TakeEcho returns another host's echo, or learns from one of this replica's own.
func (n *Node) TakeEcho(m *Message) {
	h, echo := n.host, m.Echo()
	if echo.Outbound {
		echo.Outbound = false
		echo.Pack(h.Envelope(m.From, n.group, n.incarnation))
	} else if trip := h.trips[m.From]; echo.AskerBoot == n.boot && trip.latest < echo.SentAt && echo.SentAt <= h.Now {
		took := h.Now - echo.SentAt
		// Whole ticks keep heartbeats alike, which a dialect can then abbreviate.
		length := min(max(trip.length, took-echo.Queued), took, h.Span(longestTrip)).Truncate(h.Span(Tick))
		h.tripsTotal += length - trip.length
		trip.length, trip.latest = length, echo.SentAt
		h.trips[m.From] = trip
	}
}

// Distance returns how long a write through this replica travels: to the leader and back, and from there to a quorum and back.
// It leaves out what is not known, as of a host whose release returns no echo.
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
