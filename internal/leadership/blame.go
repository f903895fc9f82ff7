package leadership

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A host whose slow links have cost it a leadership may look healthy as a follower, and would be
// asked to lead again at once. So it blames those paths, and is unfit until each has proved quick.

// blame lists the blamed paths. It ends at until in any case, since a path may be too long to prove quick, or lead to a host that is gone.
type blame struct {
	paths []blamedPath
	until time.Duration
}

// blamedPath is cleared by a timing that begins at from or later, and reaches goal.
type blamedPath struct {
	to     backend.HostID
	origin Origin
	goal   int
	from   time.Duration
}

// Blamed reports whether any path is blamed. The shard's replicas are then no fitter than [Stalled].
func (p *Policy) Blamed() bool { return len(p.blame.paths) > 0 }

// blameLinks blames the paths to those members that answer the leader, and are slow.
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

// watchBlamed times the blamed paths now and then, and clears those that have proved quick. It runs on each beat.
func (p *Policy) watchBlamed() {
	p.blame.paths = slices.DeleteFunc(p.blame.paths, func(b blamedPath) bool {
		if p.clock.Now >= b.from {
			p.timePath(b.origin, b.to, b.goal, ticks.LongestBackOff)
		}
		t := &p.path(b.to).timing
		return t.began >= b.from && t.back >= b.goal || p.clock.Now >= p.blame.until
	})
}
