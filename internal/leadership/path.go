package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// The transport can judge a path only by what is sent on it, so a path that loses large packets looks healthy while it
// carries small ones. A host that needs to know sends a probe: a large message that the other end returns. If a probe
// is lost, the transport tells both ends.

// ProbeBytes is the size of a probe, which fills the largest packet of any common network.
const ProbeBytes = 16 << 10

// Origin identifies the replica on whose behalf a path probe or a ping is sent. The policy only passes it on.
type Origin struct {
	Group       backend.GroupID
	Incarnation backend.Incarnation
	Term, Boot  uint64
}

// Probe is a large message that tests or times the path to a host, which sends it back.
type Probe struct {
	To     backend.HostID
	Origin Origin
	// Timing, unless 0, is the number of the throughput measurement that the probe belongs to. The reply repeats it:
	// see [Policy.ProbeReturned].
	Timing uint64
}

// Prober sends probes and echoes. It must not call the policy.
type Prober interface {
	SendProbe(Probe)
	SendEcho(Echo)
}

// path is what an event loop knows of the network path from its host to another.
type path struct {
	// failedAt is when the transport last found the path failing, and provenAt is when a probe last came back. Each is 0 for never.
	failedAt, provenAt time.Duration
	// nextTry is when the path may be probed again, and lost counts the probes in a row that have not come back, up to two.
	nextTry time.Duration
	lost    uint8
	// carried records when the other host last acknowledged an entry of any group.
	carried  event
	timing   timing
	distance distance
}

// event records when something last happened in any of a host's event loops. at is that time, here counts the
// occurrences in this event loop since the last slow timer tick, and total counts those in all event loops up to that
// tick.
type event struct {
	at          time.Duration
	here, total uint64
}

// update runs on each slow timer tick with the total count of all event loops, and notes the time if that count has
// changed.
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

// NoteAcknowledgement tells the policy that a host has acknowledged new entries of some group.
func (p *Policy) NoteAcknowledgement(from backend.HostID) { p.path(from).carried.here++ }

// PathFailing tells the policy that the path to a host carries entries badly or not at all, though it may carry
// heartbeats. The caller must then call [Policy.LeaderPathFailing] or [Policy.MemberPathFailing] for each replica that
// this concerns.
func (p *Policy) PathFailing(to backend.HostID) { p.path(to).failedAt = max(p.clock.Now, 1) }

// FailedLately reports whether the transport has found the network path to a host failing within the last election
// timeout.
func (p *Policy) FailedLately(to backend.HostID) bool {
	at := p.path(to).failedAt
	return at != 0 && !p.clock.Elapsed(ticks.Timeout, at)
}

// MemberPathFailing tells a leader's policy that the transport finds the path to a member failing. If the leader still
// hears from that member, the fault may be at the leader's end. The other voters may then trust the leader only because
// their paths have carried no large packet, so it probes those paths.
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

// doubts reports whether the path to a host has failed, and no probe has come back since. The doubt expires after
// ticks.LongestBackOff.
func (p *Policy) doubts(to backend.HostID) bool {
	path := p.path(to)
	return path.failedAt > path.provenAt && !p.clock.Elapsed(ticks.LongestBackOff, path.failedAt)
}

// tryPath tests the path to a host with a large message (a probe), unless the event loop has recently sent one there
// for any group. A lost probe holds up everything behind it on the connection that carries entries, and can cost this
// host its leaderships, so each loss doubles the wait.
func (p *Policy) tryPath(origin Origin, to backend.HostID) {
	if path := p.path(to); p.clock.Now >= path.nextTry {
		path.nextTry, path.lost = p.clock.In(probeGap<<path.lost), min(path.lost+1, 2)
		p.prober.SendProbe(Probe{To: to, Origin: origin})
	}
}

// ProbeReturned tells the policy that a host has sent back one of the large messages with which this event loop tests
// or times the path to it.
func (p *Policy) ProbeReturned(from backend.HostID, timing uint64) {
	path := p.path(from)
	path.provenAt, path.nextTry, path.lost = p.clock.Now, min(path.nextTry, p.clock.In(ticks.Timeout)), 0
	p.takeTimed(&path.timing, timing)
}
