package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/internal/ticks"
)

// A stall like a disk's last ones will probably end too. A leader counts on that only where giving way has a price of its own.

// stalls is what a host remembers of its slow syncs.
type stalls struct {
	// slowUntil is when its disk ceases to count as slow.
	slowUntil time.Duration
	// longest is the longest of late. One of at least half its length last ended at longestAt.
	longest, longestAt time.Duration
	copying            bool
}

// NoteSlowSync says that a slow sync has ended.
func (p *Policy) NoteSlowSync(took time.Duration) {
	p.stalls.slowUntil = p.clock.In(ticks.Memory)
	if longest := p.longestStall(); 2*took >= longest {
		p.stalls.longest, p.stalls.longestAt = max(longest, took), p.clock.Now
	}
}

// DiskIsSlow reports whether this host's slow syncs still count against it.
func (p *Policy) DiskIsSlow() bool { return p.clock.Now < p.stalls.slowUntil }

// SetCopying says whether this host is copying its store.
func (p *Policy) SetCopying(copying bool) { p.stalls.copying = copying }

func (p *Policy) longestStall() time.Duration {
	if p.clock.Elapsed(ticks.LongestBackOff, p.stalls.longestAt) {
		return 0
	}
	return p.stalls.longest
}

// isUsualStall reports whether the leader has been behind for less than twice its disk's longest recent stall, and less than a limit.
func (p *Policy) isUsualStall(v *View, limit ticks.Ticks) bool {
	return p.clock.Now-min(v.Group.pace.disk.since, v.Group.pace.machine.since) < min(2*p.longestStall(), p.clock.Span(limit))
}

// allCopy reports whether this host copies its store, and no other voter is fit. Such disks stall by turns, so leadership would go round.
func (p *Policy) allCopy(v *View) bool {
	return p.stalls.copying && !v.hasVoterFitterThan(Copying)
}
