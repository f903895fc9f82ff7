package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/internal/ticks"
)

// Disks that are capped, or busy with a copy, stall by turns. A host that passed for quick between
// its stalls would be given the leaderships of whichever has stalled now, and they would go round.

// stallMemory is for how many times its length a repeated stall counts against its host. For the shortest, that is ticks.Memory.
const stallMemory = 20

// stalls is what a host remembers of its slow syncs.
type stalls struct {
	// slowUntil, unless 0, is when its disk ceases, or ceased, to count as slow.
	slowUntil time.Duration
	// longest is the longest of late. One of at least half its length last ended at longestAt.
	longest, longestAt time.Duration
}

// NoteSlowSync says that a slow sync has ended. A single one is soon forgotten, but the times of those that follow add up.
func (p *Policy) NoteSlowSync(took time.Duration) {
	s, clock := &p.stalls, p.clock
	if s.slowUntil == 0 || clock.Elapsed(ticks.LongestBackOff, s.slowUntil) {
		s.slowUntil = clock.In(ticks.Memory)
	} else {
		s.slowUntil = min(max(s.slowUntil, clock.Now)+stallMemory*took, clock.In(ticks.LongestBackOff))
	}
	if longest := p.longestStall(); 2*took >= longest {
		s.longest, s.longestAt = max(longest, took), clock.Now
	}
}

// DiskIsSlow reports whether this host's slow syncs still count against it.
func (p *Policy) DiskIsSlow() bool { return p.clock.Now < p.stalls.slowUntil }

func (p *Policy) longestStall() time.Duration {
	if p.clock.Elapsed(ticks.LongestBackOff, p.stalls.longestAt) {
		return 0
	}
	return p.stalls.longest
}
