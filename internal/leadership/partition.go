package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A member whose path to the leader alone is broken is partially partitioned. It can complete no request, and the other voters rightly refuse
// it their votes. So a follower that keeps being asked by that member, and has a sound path to it, tells the leader. The leader passes the
// leadership to that follower if more members answer the follower's rehearsal than are in contact with the leader.
// That number rises with each such transfer, so the leadership does not go round.

// partitioned is a member that has been asking this follower for a vote, or for news of the group, from since until at.
type partitioned struct {
	host      backend.HostID
	since, at time.Duration
}

// NotePartitioned says that another member has sent a follower a message which shows that it misses or distrusts their leader.
// The follower tracks one such member at a time.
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

// reaches reports whether a probe has come back from a member since it began to ask, and since its path last failed.
func (p *Policy) reaches(s *partitioned) bool {
	path := p.path(s.host)
	return path.provenAt > max(s.since, path.failedAt)
}

// Report is what a follower tells its leader's policy, with each reply to a heartbeat.
type Report struct {
	// PartitionedHost, unless 0, is a member that has long been partially partitioned, and that the follower reaches.
	PartitionedHost backend.HostID
	// WouldStay means that the follower, if it led for that member's sake, would not pass the leadership back.
	WouldStay bool
	// BytesInFlight, unless 0, is how much was on its way when the follower lately refused or gave up a write.
	BytesInFlight uint64
}

// Report returns a follower's report.
func (p *Policy) Report(g *Group) Report {
	r := Report{BytesInFlight: uint64(g.strain.current(p.clock))}
	s := &g.partitioned
	if s.host != 0 && !p.clock.Elapsed(ticks.Timeout, s.at) && s.at-s.since >= p.clock.Span(partitionTime) && p.reaches(s) {
		r.PartitionedHost, r.WouldStay = s.host, !p.Blamed()
	}
	return r
}

// NoteHelper says that the follower with some record has reported a member as its PartitionedHost.
//
// If the leader still hears that member, the report counts only while the path to the member is failing, and
// this host is not overloaded. On a full link a sound connection can stall for seconds, again and again.
func (p *Policy) NoteHelper(helper *Record, r Report, stillHeard, overloaded bool) {
	host := r.PartitionedHost
	if !stillHeard || p.doubts(host) && p.FailedLately(host) && !overloaded {
		helper.helpsUntil, helper.stays = p.clock.In(ticks.Patience), r.WouldStay
	}
}

// transferForPartition tries in turn the followers that reach a partially partitioned member.
// A follower that is less fit than the leader will do, unless it would only pass the leadership back.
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

// inContact reports whether the leader hears a member, over a path that is not in doubt.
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

// rehearsedContacts returns how many members have answered a successor's rehearsal over paths that are not in doubt. It probes the paths that are.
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
