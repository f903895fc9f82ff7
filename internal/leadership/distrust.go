package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A follower distrusts a leader that it hears from, but cannot help to commit entries. It then campaigns, and may grant
// other candidates' pre-votes. Distrust expires by itself, and the follower goes on following meanwhile, so a wrong
// verdict costs one election at most.

// distrust is a follower's evidence that its leader does not work.
type distrust struct {
	// until is when the distrust expires, and reason is its latest cause.
	until  time.Duration
	reason Reason
	// askedSince, unless 0, is when the leader began to ask again for an acknowledgement that it had already been sent.
	// It has committed nothing since.
	askedSince time.Duration
	// unheardSince, unless 0, is when the leader's heartbeats began to say that it gets no replies from this follower.
	unheardSince time.Duration
}

func (d *distrust) extend(until time.Duration, reason Reason) {
	d.until, d.reason = max(d.until, until), reason
}

// JudgeLeader returns a follower's verdict on its leader: Stay, or Distrust if the follower should campaign although it
// hears from that leader.
func (p *Policy) JudgeLeader(g *Group) Verdict {
	if p.clock.Now < g.distrust.until {
		return Verdict{Action: Distrust, Reason: g.distrust.reason}
	}
	return Verdict{}
}

// LeaderPathFailing tells a follower's policy that the transport finds the network path to its leader failing. For an
// election timeout, the follower then campaigns, and may grant other candidates' pre-votes.
func (p *Policy) LeaderPathFailing(g *Group) { g.distrust.extend(p.clock.In(ticks.Timeout), PathFails) }

// LeaderKeepsUp tells a follower's policy that its leader has committed more, or has committed all that the follower
// has acknowledged.
func (p *Policy) LeaderKeepsUp(g *Group) { g.distrust.askedSince = 0 }

// LeaderAsksAgain tells a follower's policy that its leader has asked for an acknowledgement that it was already sent.
// A leader that does so for an election timeout, and commits nothing, is distrusted.
func (p *Policy) LeaderAsksAgain(g *Group) {
	if d := &g.distrust; d.askedSince == 0 {
		d.askedSince = p.clock.Now
	} else if p.clock.Elapsed(ticks.Timeout, d.askedSince) {
		d.extend(p.clock.In(ticks.Timeout), AcknowledgementsLost)
	}
}

// NoteHeartbeat tells a follower's policy whether a heartbeat says that the leader gets none of its replies. A leader
// that keeps saying so is distrusted. Such a leader sends the follower no entries, so the transport cannot detect the
// fault, and the follower would otherwise refuse other candidates for ever.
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

// WouldDoNoBetter reports whether the network path to a candidate has failed about as recently as the path to the
// leader that this follower wants to replace. The follower then refuses that candidate's pre-vote.
func (p *Policy) WouldDoNoBetter(candidate, leader backend.HostID) bool {
	at := p.path(candidate).failedAt
	return at != 0 && at+p.clock.Span(ticks.Patience) > p.path(leader).failedAt
}
