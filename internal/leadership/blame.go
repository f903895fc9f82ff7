package leadership

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A host that has lost a leadership because of its slow links may look healthy as a follower, and would be asked to
// lead again at once. So it marks those paths as slow (blames them), and counts as unfit to lead until each has been
// measured as quick.

// blame lists the network paths that have cost this host a leadership by being slow. The host is unfit to lead while
// any is listed. All expire at until, since a path may be too long ever to measure as quick, or may lead to a host that
// is gone.
type blame struct {
	paths []blamedPath
	until time.Duration
}

// blamedPath is one network path that is marked as slow. A throughput measurement clears the mark if it begins at the
// time from or later, and carries goal bytes in time.
type blamedPath struct {
	to     backend.HostID
	origin Origin
	goal   int
	from   time.Duration
}

// Blamed reports whether any of this host's network paths is marked as slow. The event loop's replicas then count as
// unfit to lead: their fitness is [Stalled] at best.
func (p *Policy) Blamed() bool { return len(p.blame.paths) > 0 }

// blameLinks marks as slow the network path to each member that answers the leader, and for which slow returns true.
// This host is then unfit to lead until those paths have proved quick.
func (p *Policy) blameLinks(v *View, slow func(backend.HostID) bool) {
	goal := min(max(leastQuickBytes, v.Terms.QuickBytes, v.Group.strain.current(p.clock)), mostQuickBytes)
	for i := range v.Members {
		if m := &v.Members[i]; !m.Self && m.Answers && slow(m.Host) {
			others := slices.DeleteFunc(p.blame.paths, func(b blamedPath) bool { return b.to == m.Host })
			p.blame = blame{
				paths: append(others, blamedPath{to: m.Host, origin: v.Origin, goal: goal, from: p.clock.In(ticks.LongestBackOff)}),
				until: p.clock.In(blameTime),
			}
		}
	}
}

// watchBlamed runs on each slow timer tick. It measures the network paths that are marked as slow from time to time,
// and clears those that have proved quick.
func (p *Policy) watchBlamed() {
	p.blame.paths = slices.DeleteFunc(p.blame.paths, func(b blamedPath) bool {
		if p.clock.Now >= b.from {
			p.timePath(b.origin, b.to, b.goal, ticks.LongestBackOff)
		}
		t := &p.path(b.to).timing
		return t.began >= b.from && t.back >= b.goal || p.clock.Now >= p.blame.until
	})
}
