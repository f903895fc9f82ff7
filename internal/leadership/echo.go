package leadership

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A write's own time cannot tell distance from a queue. So a shard that has writes times the round trip to each peer with an
// echo: a small message on the control lane, which waits for no entries and no disk. Only the quickest of the last few counts.

// Echo asks a host to answer at once.
type Echo struct {
	To     backend.HostID
	Origin Origin
	// SentAt is by the asker's clock, and comes back in [Policy.EchoReturned].
	SentAt time.Duration
	// AsksCost means that the answer should have the receiver's [Cost] for the group.
	AsksCost bool
	// Slow means that the asker leads, and that its own work is noticeable.
	Slow bool
}

// distance is what a shard knows of the round trip to another host.
type distance struct {
	// least is the shortest round trip from since on, and earlier that of the echoPeriod before. Each is 0 if there was none.
	least, earlier, since time.Duration
	// askedAt, unless 0, is when the last echo was sent.
	askedAt time.Duration
	// onward, unless 0, is the last round trip to a quorum that the other host has told of.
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

// EchoReturned says that a host has answered an echo. The cost is zero unless the host has told one.
func (p *Policy) EchoReturned(from backend.HostID, sentAt time.Duration, cost Cost) {
	trip, longest := p.clock.Now-sentAt, p.clock.Span(longestTrip)
	if trip < 0 || trip > p.clock.ElectionTimeout {
		return // It is of an earlier boot, or was held up.
	}
	d := &p.path(from).distance
	if d.note(p.clock, min(max(trip, 1), longest)); cost.Trip != 0 {
		d.onward = min(cost.Trip, longest)
	}
	p.echoes++
}

// Echoes counts the echoes that have returned. A round trip need not be asked for again until that has changed.
func (p *Policy) Echoes() uint32 { return p.echoes }

// TimeTrips sends the echoes that WriteTrip needs, but to no host that was sent one for any group within gap.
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

// Voting is what any replica knows of its group, whatever its role.
type Voting struct {
	Replica *Replica
	Origin  Origin
	Members backend.Membership
}

// WriteTrip returns how long a write from this host travels: to the leader, on to its quorum, and back. What is not known counts
// as 0, but a leader that has not told how far its quorum is counts as being as far from that as from this host.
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
