package leadership

import (
	"cmp"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// To a leader whose own links are slow, its group looks overloaded. Only a measurement can tell the two apart. So while
// writes queue or time out, the leader measures its paths with probes. If some are slow, it has a successor measure its
// own paths while it prepares to take over, and transfers if more of the successor's are quick.
//
// A path counts as quick if it carries twice the traffic of the leader's host, which a link that is as saturated as the
// leader's cannot do. After such a transfer, the old leader's host is unfit to lead until its slow paths have proved
// quick (blame.go).

// leastQuickBytes and mostQuickBytes bound what a path must carry, there and back within timingTime, to count as quick.
// The lower bound exceeds the burst that a rate limit usually lets pass. The upper bound keeps probes off links that
// already carry a lot. There the leader's processor may be the limit, and probes say little about that.
const leastQuickBytes, mostQuickBytes = 256 << 10, 16 << 20

// strain records that a group's writes have recently queued or timed out. bytes is the most that was in flight at such
// a moment, and at is when that was.
type strain struct {
	bytes int
	at    time.Duration
}

// current returns the most bytes that were in flight when the group's writes recently queued or timed out, or 0 if none
// has done so for ticks.Memory.
func (s *strain) current(clock *ticks.Clock) int {
	if s.bytes == 0 || clock.Elapsed(ticks.Memory, s.at) {
		return 0
	}
	return s.bytes
}

// Strained tells the policy that a replica's writes are queueing, or that one has timed out, with the given number of
// bytes in flight.
func (p *Policy) Strained(g *Group, bytes int) {
	if bytes >= g.strain.bytes || p.clock.Elapsed(ticks.Timeout, g.strain.at) {
		g.strain = strain{max(bytes, 1), p.clock.Now}
	}
}

// NoteQueue tells the policy that writes take much longer than their round trip, and so are queueing.
func (p *Policy) NoteQueue() { p.strains.here++ }

// writesQueue reports whether the writes of any of this host's groups have queued within the last election timeout.
func (p *Policy) writesQueue() bool {
	return p.strains.at != 0 && !p.clock.Elapsed(ticks.Timeout, p.strains.at)
}

// NoteFollowerStrain counts the queueing that a follower reports, if any, as queueing of the leader's own writes.
func (p *Policy) NoteFollowerStrain(g *Group, r Report) {
	if r.BytesInFlight != 0 {
		p.Strained(g, int(min(r.BytesInFlight, 2*mostQuickBytes)))
	}
}

// WriteGivenUp tells a leader's policy that a write which was on its way has run out of time, at the leader or at a follower.
func (p *Policy) WriteGivenUp(g *Group) { g.failingUntil = p.clock.In(ticks.Memory) }

// tooSlowToLead reports whether writes fail because the leader's links are slow. That is so if a quorum answers and has
// quick disks, but has acknowledged no entry of any group for slowLinkTime. Under mere overload some entries would get
// through. The other voters' links may be as slow, but they can do no worse.
func (p *Policy) tooSlowToLead(v *View) bool {
	clock := p.clock
	return clock.Now < v.Group.failingUntil && clock.Elapsed(slowLinkTime, v.CommittedAt) && v.Voters.IsQuorum(v.those(func(m *Member) bool {
		if m.Self {
			return m.Synced > v.Commit // Otherwise the writes are waiting for the leader's own disk.
		}
		return m.Role != backend.Learner && m.InStep && m.Fitness < Stalled && (m.Synced > v.Commit || clock.Elapsed(slowLinkTime, p.path(m.Host).carried.at))
	}))
}

// traffic estimates how much the whole host sends and receives.
type traffic struct {
	// perTimeout is about how many bytes the host has sent and received in the last election timeout.
	perTimeout int
	// here is this event loop's bytes since the last slow timer tick. seen is the total of all event loops at that
	// tick.
	here, seen uint64
}

// update runs on each slow timer tick with the total bytes of all event loops, and updates the moving estimate.
func (t *traffic) update(total uint64) {
	t.perTimeout += int(total-t.seen) - t.perTimeout/int(ticks.Timeout/ticks.Beat)
	t.here, t.seen = 0, total
}

// NoteTraffic counts the entries and data of a message that was sent or received, and that is not a probe.
func (p *Policy) NoteTraffic(bytes int) { p.traffic.here += uint64(bytes) }

// watchSpeed runs on each slow timer tick, and measures the throughput of the network paths of a leader whose writes
// queue. It reports whether any path is slow, and how many bytes a successor's paths must then carry to count as quick.
//
// Three round trips of probes show whether writes queue for a path, and add little to an overload. A successor needs
// five in the same time, so a small difference never moves the leadership.
func (p *Policy) watchSpeed(v *View) (goal int, slow bool) {
	strain := v.Group.strain.current(p.clock)
	goal = max(leastQuickBytes, 2*p.traffic.perTimeout/int(ticks.Timeout/timingTime), strain)
	if strain == 0 || goal > mostQuickBytes || v.those(func(m *Member) bool { return !m.Self && m.Role != backend.Learner }) == 0 {
		return 0, false
	}
	for i := range v.Members {
		if m := &v.Members[i]; !m.Self && m.Answers {
			gap := partitionTime
			if p.path(m.Host).timing.slowRuns >= 2 {
				gap = retimingGap // No successor has done better, and the path has no room to spare.
			}
			p.timePath(v.Origin, m.Host, leastQuickBytes/4, gap)
			slow = slow || p.isSlow(m.Host) && !p.clock.Elapsed(ticks.PrepareTime, p.path(m.Host).timing.began) // Each measurement leads to at most one attempt at a transfer.
		}
	}
	return goal, slow
}

// rehearsedQuickPaths runs on the successor in a leadership transfer. It measures whether the network paths to the
// other members carry goal bytes in time, and returns the value for [Survey.QuickPaths].
func (p *Policy) rehearsedQuickPaths(v *View, goal int) uint64 {
	for i := range v.Members {
		if m := &v.Members[i]; !m.Self && m.AnsweredRehearsal {
			p.timePath(v.Origin, m.Host, goal, partitionTime)
		}
	}
	quick := v.those(func(m *Member) bool {
		t := &p.path(m.Host).timing
		return m.Self || t.back >= goal && !p.clock.Elapsed(partitionTime, t.began)
	})
	if !v.Voters.IsMajority(quick) {
		return 0
	}
	return quick.count()
}

// isOutdone reports whether a successor has more network paths that meet the throughput goal than the leader has paths
// that carry half as much. If so, it marks the leader's other paths as slow. The leader's paths are measured again
// after the successor's, because all paths may have been slow, and have recovered in between.
func (p *Policy) isOutdone(v *View, quickPaths uint64) bool {
	contacts := v.those(p.inContact).count()
	if quickPaths == 0 || quickPaths > contacts {
		return quickPaths > contacts
	}
	since, retimed := cmp.Or(v.Group.outdoneAt, p.clock.Now), true
	v.Group.outdoneAt = since
	for i := range v.Members {
		if m := &v.Members[i]; !m.Self && p.inContact(m) {
			t := &p.path(m.Host).timing
			if t.began < since {
				p.timePath(v.Origin, m.Host, v.Terms.QuickBytes/2, 0)
			}
			retimed = retimed && t.began >= since && !t.open
		}
	}
	slow := func(host backend.HostID) bool { return p.path(host).timing.slowRuns > 0 }
	outdone := retimed && quickPaths > v.those(func(m *Member) bool { return p.inContact(m) && !slow(m.Host) }).count()
	if outdone {
		p.blameLinks(v, slow)
	}
	return outdone
}

// timing is the last throughput measurement of a path. It begins with one probe, and sends two for each that comes
// back, so a slow path gets little extra traffic.
type timing struct {
	// probe is the message that the measurement sends. Its Timing field numbers the measurements of this path, from 1.
	probe       Probe
	began, ends time.Duration
	// sent is the bytes sent so far, and back the bytes that have returned in time. The path is quick if back reaches
	// goal.
	goal, sent, back int
	// open means that endTiming has not yet evaluated this measurement.
	open bool
	// late is the event loop's total lateness (Policy.late) when the measurement began. If it grows much, the host was
	// busy, and a missed goal does not count against the path.
	late time.Duration
	// slowRuns counts the consecutive measurements, up to this one, that have missed their goals.
	slowRuns int
}

// NoteLateRound tells the policy by how much an iteration of the event loop has started late.
func (p *Policy) NoteLateRound(by time.Duration) {
	if p.late += by; by >= leastStall {
		p.lost.stalled += by
	}
}

// timePath begins a throughput measurement of the path to a host. It does nothing if the path is suspected of failing,
// or if a measurement for any group is still open or has begun within gap.
func (p *Policy) timePath(origin Origin, to backend.HostID, goal int, gap ticks.Ticks) {
	t := &p.path(to).timing
	if t.open || t.probe.Timing != 0 && !p.clock.Elapsed(gap, t.began) || p.doubts(to) {
		return
	}
	if p.clock.Elapsed(2*partitionTime, t.began) {
		t.slowRuns = 0
	}
	probe := Probe{To: to, Origin: origin, Timing: t.probe.Timing + 1}
	*t = timing{probe: probe, began: p.clock.Now, late: p.late, goal: goal, open: true, slowRuns: t.slowRuns}
	t.ends = p.clock.In(timingTime)
	if goal < leastQuickBytes { // This only asks whether writes queue for the path, so its three round trips do not count.
		t.ends += 3 * p.path(to).distance.trip(p.clock)
	}
	p.sendTimed(t)
}

func (p *Policy) sendTimed(t *timing) {
	if t.sent < t.goal && t.sent-t.back < 2*leastQuickBytes {
		t.sent += ProbeBytes
		p.prober.SendProbe(t.probe)
	}
}

// takeTimed counts a returned probe, if it belongs to the open measurement and is in time, and sends two more.
func (p *Policy) takeTimed(t *timing, number uint64) {
	if t.open && number == t.probe.Timing && p.clock.Now < t.ends {
		t.back += ProbeBytes
		p.sendTimed(t)
		p.sendTimed(t)
	}
}

// endTiming evaluates a throughput measurement whose time is up. A missed goal does not count if this event loop was
// too busy meanwhile, since an overload would keep a successor just as busy.
func (p *Policy) endTiming(t *timing) {
	if !t.open || p.clock.Now < t.ends {
		return
	}
	if t.open = false; t.back >= t.goal {
		t.slowRuns = 0
	} else if p.late-t.late < p.clock.Span(timingTime/2) {
		t.slowRuns++
	}
}

// isSlow reports whether a path has recently been measured as slow. That may have been a passing stall, so isOutdone
// measures it again before the leader steps down.
func (p *Policy) isSlow(to backend.HostID) bool {
	t := &p.path(to).timing
	return t.slowRuns > 0 && !p.clock.Elapsed(2*partitionTime, t.began)
}
