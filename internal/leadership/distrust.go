package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A follower distrusts a leader that it hears, but cannot help to commit entries. Distrust
// ends by itself, and the follower goes on following, so a wrong verdict costs one election at most.

// distrust is what a follower holds against its leader.
type distrust struct {
	// The follower distrusts its leader before until, and reason is the last cause of that.
	until  time.Duration
	reason Reason
	// askedSince, unless 0, is when the leader began to ask for an acknowledgement that it was sent. It has committed nothing since.
	askedSince time.Duration
	// unheardSince, unless 0, is when the leader began to say that it does not hear this follower.
	unheardSince time.Duration
}

func (d *distrust) extend(until time.Duration, reason Reason) {
	d.until, d.reason = max(d.until, until), reason
}

// JudgeLeader returns a follower's verdict on its leader: Stay or Distrust.
func (p *Policy) JudgeLeader(g *Group) Verdict {
	if p.clock.Now < g.distrust.until {
		return Verdict{Action: Distrust, Reason: g.distrust.reason}
	}
	return Verdict{}
}

// LeaderPathFailing says that the transport finds the path from a follower to its leader failing.
func (p *Policy) LeaderPathFailing(g *Group) { g.distrust.extend(p.clock.In(ticks.Timeout), PathFails) }

// LeaderKeepsUp says that a follower's leader has committed more, or has committed all that the follower has acknowledged.
func (p *Policy) LeaderKeepsUp(g *Group) { g.distrust.askedSince = 0 }

// LeaderAsksAgain says that a follower's leader has asked for an acknowledgement that it was already sent.
// A leader that does so for a timeout, and commits nothing, is distrusted.
func (p *Policy) LeaderAsksAgain(g *Group) {
	if d := &g.distrust; d.askedSince == 0 {
		d.askedSince = p.clock.Now
	} else if p.clock.Elapsed(ticks.Timeout, d.askedSince) {
		d.extend(p.clock.In(ticks.Timeout), AcknowledgementsLost)
	}
}

// NoteHeartbeat says whether a heartbeat has told a follower that its leader does not hear it. A leader that goes on saying so is
// distrusted. It sends that follower no entries, so the transport has nothing to judge, and the follower would defend it for ever.
func (p *Policy) NoteHeartbeat(g *Group, unheard bool) {
	switch d := &g.distrust; {
	case !unheard:
		d.unheardSince = 0
	case d.unheardSince == 0:
		d.unheardSince = p.clock.Now
	case p.clock.Elapsed(ticks.Patience, d.unheardSince):
		d.extend(p.clock.In(ticks.Patience), RepliesLost)
	}
}

// WouldDoNoBetter reports whether the path to a candidate was failing at about the time that
// the path to a distrusted leader last was. The follower then goes on defending that leader.
func (p *Policy) WouldDoNoBetter(candidate, leader backend.HostID) bool {
	at := p.path(candidate).failedAt
	return at != 0 && at+p.clock.Span(ticks.Patience) > p.path(leader).failedAt
}
