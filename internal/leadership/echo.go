package leadership

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A write's latency does not show how much of it is distance and how much is queueing. So an event loop that has writes
// measures the round trip to each peer with an echo: a small message on the connection for control messages, which
// waits for no entries and no disk. Only the quickest of the last few echoes counts.

// Echo is a ping: it asks a host to answer at once, so that the round trip can be timed.
type Echo struct {
	To     backend.HostID
	Origin Origin
	// SentAt is the send time by the sender's clock. The reply repeats it: see [Policy.EchoReturned].
	SentAt time.Duration
	// AsksCost means that the answer should have the receiver's [Cost] for the group.
	AsksCost bool
	// Slow means that the sender leads, and that its state machine or processor delays writes noticeably.
	Slow bool
}

// distance is what an event loop knows of the round-trip time to another host.
type distance struct {
	// least is the shortest round trip that was measured after the time since, and earlier is the shortest in the
	// sampling period (echoPeriod) before that. Each is 0 if no ping returned then.
	least, earlier, since time.Duration
	// askedAt, unless 0, is when the last echo was sent.
	askedAt time.Duration
	// onward, unless 0, is the other host's own round trip to a quorum, as it last reported.
	onward time.Duration
}

// trip returns the round trip, or 0 if it has not been timed lately.
func (d *distance) trip(clock *ticks.Clock) time.Duration {
	switch {
	case clock.Elapsed(ticks.Memory, d.since):
		return 0
	case d.earlier != 0:
		return min(d.least, d.earlier)
	}
	return d.least
}

func (d *distance) note(clock *ticks.Clock, trip time.Duration) {
	if clock.Elapsed(2*ticks.Timeout, d.since) {
		d.least = 0
	}
	if d.least == 0 || clock.Elapsed(echoPeriod, d.since) {
		d.least, d.earlier, d.since = trip, d.least, clock.Now
	}
	d.least = min(d.least, trip)
}

// EchoReturned tells the policy that a host has answered a ping. cost is the latency that the host would add as leader,
// or zero if the reply did not include it.
func (p *Policy) EchoReturned(from backend.HostID, sentAt time.Duration, cost Cost) {
	trip, longest := p.clock.Now-sentAt, p.clock.Span(longestTrip)
	if trip < 0 || trip > p.clock.ElectionTimeout {
		return // The echo was sent before a restart, or was held up.
	}
	d := &p.path(from).distance
	if d.note(p.clock, min(max(trip, 1), longest)); cost.Trip != 0 {
		d.onward = min(cost.Trip, longest)
	}
	p.echoes++
}

// Echoes returns how many echoes have been answered. The estimates of round trips need not be read again until that
// count changes.
func (p *Policy) Echoes() uint32 { return p.echoes }

// TimeTrips pings the hosts that a write passes through, to keep the estimate in WriteTrip up to date. It skips any
// host that was pinged, for any group, within gap.
func (p *Policy) TimeTrips(v *Voting, leader backend.HostID, gap ticks.Ticks) {
	for _, m := range v.Members {
		if m.Host == p.self || m.Host != leader && (leader != p.self || m.Role == backend.Learner) {
			continue
		}
		if d := &p.path(m.Host).distance; d.askedAt == 0 || p.clock.Elapsed(gap, d.askedAt) {
			d.askedAt = max(p.clock.Now, 1)
			p.prober.SendEcho(Echo{To: m.Host, Origin: v.Origin, SentAt: p.clock.Now, AsksCost: m.Host == leader})
		}
	}
}

// Voting is the part of a group's state that the policy needs in order to estimate a replica's round trip to a quorum.
// Unlike a View, any replica can supply it, whatever its role.
type Voting struct {
	Replica *Replica
	Origin  Origin
	Members backend.Membership
}

// WriteTrip returns the network time of a write from this host: to the leader, on to its quorum, and back. An unknown
// part counts as 0, except that a leader which has not reported its round trip to a quorum is assumed to be as far from
// the quorum as from this host.
func (p *Policy) WriteTrip(v *Voting, leader backend.HostID) time.Duration {
	if leader == p.self {
		return p.quorumTrip(v.Members)
	}
	d := &p.path(leader).distance
	if d.onward == 0 {
		return 2 * d.trip(p.clock)
	}
	return d.trip(p.clock) + d.onward
}

// quorumTrip returns the round trip within which this host reaches a majority of the voters, or 0 if that is not known.
func (p *Policy) quorumTrip(members backend.Membership) time.Duration {
	if p.echoes == 0 {
		return 0
	}
	trips, voters := make([]time.Duration, 0, 8), 0
	for _, m := range members {
		if m.Role == backend.Learner {
			continue
		}
		if voters++; m.Host == p.self {
			trips = append(trips, 1)
		} else if trip := p.path(m.Host).distance.trip(p.clock); trip != 0 {
			trips = append(trips, trip)
		}
	}
	if len(trips) <= voters/2 {
		return 0
	}
	slices.Sort(trips)
	return trips[voters/2]
}
