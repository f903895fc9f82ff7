package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A member is partially partitioned if only its path to the leader is broken. It can complete no request, and the other
// voters rightly refuse it their votes. So a follower that keeps getting that member's requests, and has a working path
// to it, tells the leader. The leader transfers the leadership to that follower if more members answer the follower's
// trial pre-vote than are in contact with the leader. That number rises with each such transfer, so the leadership does
// not circulate.

// partitioned is a member that keeps sending this follower pre-votes or MsgHello, which shows that it misses the
// leader. The first such message came at since, and the latest at at.
type partitioned struct {
	host      backend.HostID
	since, at time.Duration
}

// NotePartitioned tells a follower's policy that another member has sent a message which shows that it misses or
// distrusts their leader. The follower tracks one such member at a time.
func (p *Policy) NotePartitioned(g *Group, origin Origin, host backend.HostID) {
	s := &g.partitioned
	if s.host == 0 || p.clock.Elapsed(ticks.Timeout, s.at) {
		s.host, s.since = host, p.clock.Now
	}
	if host != s.host {
		return
	}
	if s.at = p.clock.Now; p.clock.Elapsed(partitionTime, s.since) && !p.reaches(s) {
		p.tryPath(origin, host) // The fault may be that member's own, and then no other leader would help it.
	}
}

// reaches reports whether a probe has come back from a partitioned member since that member began to miss the leader,
// and since the path to it last failed.
func (p *Policy) reaches(s *partitioned) bool {
	path := p.path(s.host)
	return path.provenAt > max(s.since, path.failedAt)
}

// Report is what a follower tells its leader's policy, with each reply to a heartbeat.
type Report struct {
	// PartitionedHost, unless 0, is a member that has been cut off from the leader for partitionTime, and that the
	// follower can reach.
	PartitionedHost backend.HostID
	// WouldStay means that the follower has no path marked as slow, and so would keep the leadership if it took over in
	// order to reach PartitionedHost.
	WouldStay bool
	// BytesInFlight, unless 0, is how many bytes were in flight when the follower recently refused a write, or had one
	// time out.
	BytesInFlight uint64
}

// Report returns what a follower should tell its leader's policy in its next heartbeat reply.
func (p *Policy) Report(g *Group) Report {
	r := Report{BytesInFlight: uint64(g.strain.current(p.clock))}
	s := &g.partitioned
	if s.host != 0 && !p.clock.Elapsed(ticks.Timeout, s.at) && s.at-s.since >= p.clock.Span(partitionTime) && p.reaches(s) {
		r.PartitionedHost, r.WouldStay = s.host, !p.Blamed()
	}
	return r
}

// NoteHelper tells a leader's policy that a follower can reach a member that is cut off from the leader
// (r.PartitionedHost). helper is the leader's record of that follower.
//
// If the leader still hears from that member, the report counts only while the path to the member is failing, and this
// host is not overloaded. On a saturated link, a working connection can repeatedly stall for seconds.
func (p *Policy) NoteHelper(helper *Record, r Report, stillHeard, overloaded bool) {
	host := r.PartitionedHost
	if !stillHeard || p.doubts(host) && p.FailedLately(host) && !overloaded {
		helper.helpsUntil, helper.stays = p.clock.In(ticks.Patience), r.WouldStay
	}
}

// transferForPartition proposes a leadership transfer to one of the followers that reach a member which is cut off from
// this leader, and tries them in turn. A follower that is less fit to lead than the leader will do, unless it would
// only pass the leadership back.
func (p *Policy) transferForPartition(v *View) Verdict {
	var best *Member
	for i := range v.Members {
		m := &v.Members[i]
		if p.clock.Now >= m.Record.helpsUntil {
			continue
		}
		fit := m.Fitness <= Stalled && (m.Record.stays || m.Fitness <= v.Fitness)
		if m.MaySucceed && fit && (best == nil || m.Record.failed < best.Record.failed) {
			best = m
		}
	}
	if best == nil || p.clock.Now < v.Group.nextForPartition {
		return Verdict{}
	}
	verdict := v.transferTo(best, PartialPartition, Terms{Contacts: More})
	if verdict.Action == Transfer {
		v.Group.nextForPartition = p.clock.In(ticks.PrepareTime + ticks.Timeout)
	}
	return verdict
}

// inContact reports whether a member answers the leader, over a path that is not suspected of failing: see doubts.
func (p *Policy) inContact(m *Member) bool { return m.Answers && !p.doubts(m.Host) }

// contactsNeeded returns how many members must be in contact with the successor, itself included.
func (p *Policy) contactsNeeded(v *View) uint64 {
	if v.Terms.Contacts == AnyQuorum {
		return 0
	}
	count := v.those(p.inContact).count()
	if v.Terms.Contacts == More {
		count++
	}
	return count
}

// rehearsedContacts returns how many members have answered a successor's trial pre-vote over paths that are not
// suspected of failing. It probes the suspected paths.
func (p *Policy) rehearsedContacts(v *View) (count uint64) {
	for i := range v.Members {
		switch m := &v.Members[i]; {
		case !m.AnsweredRehearsal:
		case p.doubts(m.Host):
			p.tryPath(v.Origin, m.Host)
		default:
			count++
		}
	}
	return count
}
