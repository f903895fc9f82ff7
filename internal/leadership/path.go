package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// The transport judges a path only by what is sent on it, so a path that loses large packets looks sound while it carries small ones.
// A host that needs to know sends a probe: a large message that the other end returns. If a probe is lost, the transport tells both ends.

// ProbeBytes is the size of a probe, which fills the largest packet of any common network.
const ProbeBytes = 16 << 10

// Origin names the replica in whose name a probe is sent. The policy only passes it on.
type Origin struct {
	Group       backend.GroupID
	Incarnation backend.Incarnation
	Term, Boot  uint64
}

// Probe is a path probe.
type Probe struct {
	To     backend.HostID
	Origin Origin
	// Timing, unless 0, numbers the timing that the probe belongs to. It comes back in [Policy.ProbeReturned].
	Timing uint64
}

// Prober sends probes and echoes. It must not call the policy.
type Prober interface {
	SendProbe(Probe)
	SendEcho(Echo)
}

// path is what a shard knows of its host's path to another host.
type path struct {
	// failedAt is when the transport last found the path failing, and provenAt is when a probe last came back. Each is 0 for never.
	failedAt, provenAt time.Duration
	// nextTry is when the path may be probed again, and lost counts the probes in a row that have not come back, up to two.
	nextTry time.Duration
	lost    uint8
	// carried has when the other host last acknowledged an entry of any group.
	carried  event
	timing   timing
	distance distance
}

// event says when something last happened in any of a host's shards. It has happened here times
// in this shard since the last beat, and by that beat had happened total times in all.
type event struct {
	at          time.Duration
	here, total uint64
}

// update takes the total of all shards, on each beat.
func (e *event) update(now time.Duration, total uint64) {
	if total != e.total {
		*e = event{at: now, total: total}
	}
}

func (p *Policy) path(to backend.HostID) *path {
	known := p.paths[to]
	if known == nil {
		known = &path{}
		p.paths[to] = known
	}
	return known
}

// NoteAcknowledgement says that a host has acknowledged new entries of some group.
func (p *Policy) NoteAcknowledgement(from backend.HostID) { p.path(from).carried.here++ }

// PathFailing says that the path to a host carries entries badly or not at all, though it may carry heartbeats.
// The caller then calls [Policy.LeaderPathFailing] or [Policy.MemberPathFailing] for each replica that this concerns.
func (p *Policy) PathFailing(to backend.HostID) { p.path(to).failedAt = max(p.clock.Now, 1) }

// FailedLately reports whether the transport has found the path to a host failing within a timeout.
func (p *Policy) FailedLately(to backend.HostID) bool {
	at := p.path(to).failedAt
	return at != 0 && !p.clock.Elapsed(ticks.Timeout, at)
}

// MemberPathFailing says that the transport finds the path from a leader to a member failing. If the leader still hears that member, the fault
// may be its own, and the other voters may defend it only because their paths carry no large packet. So it probes those paths.
func (p *Policy) MemberPathFailing(v *View, host backend.HostID) {
	justHeard := func(m *Member) bool { return !p.clock.Elapsed(ticks.Patience, m.HeardAt) }
	if v.those(func(m *Member) bool { return m.Host == host && justHeard(m) }) == 0 {
		return
	}
	for i := range v.Members {
		if m := &v.Members[i]; m.Host != host && !m.Self && m.Role != backend.Learner && justHeard(m) {
			p.tryPath(v.Origin, m.Host)
		}
	}
}

// doubts reports whether the path to a host has failed, and no probe has come back since. A doubt also ends by itself.
func (p *Policy) doubts(to backend.HostID) bool {
	path := p.path(to)
	return path.failedAt > path.provenAt && !p.clock.Elapsed(ticks.LongestBackOff, path.failedAt)
}

// tryPath sends a probe, unless the shard has lately sent one to that host for any group. A probe that is lost holds up all
// that follows it on the data lane, and can cost this host its leaderships, so each loss doubles the wait.
func (p *Policy) tryPath(origin Origin, to backend.HostID) {
	if path := p.path(to); p.clock.Now >= path.nextTry {
		path.nextTry, path.lost = p.clock.In(probeGap<<path.lost), min(path.lost+1, 2)
		p.prober.SendProbe(Probe{To: to, Origin: origin})
	}
}

// ProbeReturned says that a host has returned one of this shard's probes.
func (p *Policy) ProbeReturned(from backend.HostID, timing uint64) {
	path := p.path(from)
	path.provenAt, path.nextTry, path.lost = p.clock.Now, min(path.nextTry, p.clock.In(ticks.Timeout)), 0
	p.takeTimed(&path.timing, timing)
}
