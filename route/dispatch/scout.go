package dispatch

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A write that is sent twice is applied once, but logged twice. So the client does not resend a write merely because it
// is slow, which would feed an overload. Instead, when a group has served nothing for a while, the client sends the
// other members a scout: a cheap read ([Protocol.Probe]) that adds nothing to the log. A member holds a read until the
// group has a leader, so the answer comes just as an election ends, and names the winner. A call is resent to another
// host only once such an answer has shown that the group serves without its current host.

// patienceWith returns how long to wait for a host before other members are asked who leads. A host that has answered
// nothing at all for a while gets a quarter of the usual time. That does not apply on first contact, because connecting
// takes several round trips, and asking another member would need a new connection too.
func (g *Group[O, R]) patienceWith(host *Host[O, R], now time.Time) time.Duration {
	patience := g.options.Patience
	if host != nil && !host.untried() && host.silentSince(now.Add(-patience/4)) {
		return patience / 4
	}
	return patience
}

// scout finds out who leads a group that has stalled, with a cheap read. The read goes to the next member that has none
// outstanding.
func (g *Group[O, R]) scout(now time.Time) {
	patience := g.patienceWith(g.first.latest, now)
	if now.Sub(g.first.began) < patience || now.Sub(g.served) < patience {
		return
	}
	for range g.members {
		g.scoutTurn++
		to := g.members[g.scoutTurn%len(g.members)].Host
		if to == g.first.latest || slices.Contains(g.scouting, to) {
			continue
		}
		if to.wire.Send(new(g.protocol.Probe(&g.first.Op, false)), afloat.RequestID{}, scoutOf[O, R]{g}) == nil {
			g.scouting = append(g.scouting, to)
			return
		}
	}
	g.protocol.Doubt()
}

// scoutOf waits for the answer to the read that asks who leads a stalled group.
type scoutOf[O, R any] struct{ group *Group[O, R] }

func (s scoutOf[O, R]) Answered(from *Host[O, R], a Answer[R]) {
	g := s.group
	g.mu.Lock()
	defer g.mu.Unlock()
	g.scouting = slices.DeleteFunc(g.scouting, func(l *Host[O, R]) bool { return l == from })
	if a.Refusal != nil || a.Lost != nil {
		g.protocol.Doubt()
		return
	}
	g.follow(from, a.Leader)
	if g.first != nil {
		// Run watch soon, but not at once: a follower that held calls during the election is about to answer them.
		g.watchdog.Reset(g.options.Patience / 25)
	}
}

// stranded reports whether the call should be resent, because the group has been serving requests, but not through the
// host that has this call.
func (c *call[O, R]) stranded(now time.Time) bool {
	g := c.group
	// The wait doubles with each resend, so that a call does not bounce between hosts that are all slow.
	patience := g.options.Patience << min(c.moves, 2)
	if c.moves == 0 && g.leader != c.latest {
		patience = g.patienceWith(c.latest, now)
	}
	// A host that has given up the lead may be so slow that it only trickles out answers, which name the new leader.
	bypassed := g.leader != nil && g.leader != c.latest && g.target == g.leader
	switch {
	case g.servedBy == c.latest && !bypassed || !g.served.After(c.sent):
		return false
	case c.latest.suspect.Load() && c.moves == 0:
		return true
	case now.Sub(c.sent) < patience:
		return false
	}
	// A leader that still answers is only slow, and any other member would forward the call back to it.
	return g.leader != c.latest || c.latest.silentSince(now.Add(-patience))
}

// move resends a call to another host, because the group is serving without the host that has the call. The earlier
// attempt stays open, and may yet be answered first.
func (c *call[O, R]) move(now time.Time) {
	g := c.group
	c.moves++
	c.latest.doubt(now.Add(-g.patienceWith(c.latest, now)))
	if g.target == c.latest {
		g.target = g.servedBy
	}
	c.attempt()
}
