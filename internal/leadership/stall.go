package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/internal/ticks"
)

// A disk stall that is no longer than the disk's recent ones will probably end, as they did. A leader waits for that
// only in cases where a leadership transfer has a cost of its own.

// stalls is what a host remembers of its slow syncs.
type stalls struct {
	// slowUntil is when the host's disk stops counting as slow.
	slowUntil time.Duration
	// longest is the duration of the longest recent stall. longestAt is when a stall of at least half that length last
	// ended.
	longest, longestAt time.Duration
	copying            bool
}

// NoteSlowSync tells the policy that a slow sync has ended, and how long it took.
func (p *Policy) NoteSlowSync(took time.Duration) {
	p.stalls.slowUntil = p.clock.In(ticks.Memory)
	if longest := p.longestStall(); 2*took >= longest {
		p.stalls.longest, p.stalls.longestAt = max(longest, took), p.clock.Now
	}
}

// DiskIsSlow reports whether this host has had a slow sync within ticks.Memory.
func (p *Policy) DiskIsSlow() bool { return p.clock.Now < p.stalls.slowUntil }

// SetCopying says whether this host is moving much of its store's data, for a migration or a verification.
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

// allCopy reports whether this host is moving much of its store's data, and every other voter is at least as unfit
// to lead. Such disks stall in turn, so transfers would only make the leadership circulate.
func (p *Policy) allCopy(v *View) bool {
	return p.stalls.copying && !v.hasVoterFitterThan(Copying)
}
