package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/internal/ticks"
)

// A host loses time when a hypervisor takes its processors away, or when its process is stopped. Unlike a wait that its
// load causes, that loss does not move with the leadership, so no comparison of costs is needed. A host that has lost a
// quarter of its recent time is starved: it is unfit to lead, and passes its groups to hosts that are fit.
//
// A hypervisor reports what it takes. Nothing reports a stop, but the event loop is then late for longer than the
// process's threads have run or waited for a processor. Steal time and waits are costly to read, so they are read only
// when the loop has been late for longer than the process has run.

// leastStall is the lateness below which an iteration of the event loop may only have met a coarse timer.
const leastStall = 5 * time.Millisecond

// crowded is how many times as long as they run a host's threads must wait for those waits to hide any loss of time.
// The host then saves the cost of reading, and leaves its case to the comparison of costs.
const crowded = 16

// lostTime measures the time that a host loses.
type lostTime struct {
	// stalled is the event loop's lateness since the last slow timer tick, without that of coarse timers. used is the
	// process's processor time as of that tick. spare is the part of the time used in the beat before that no lateness
	// took up: a tick comes in the midst of an iteration, whose work makes only the next iteration late.
	stalled, used, spare time.Duration
	// waited and stolen are the Processor's totals as of readAt. unexplained is the lateness since then that the
	// process's own work does not account for.
	waited, stolen, readAt, unexplained time.Duration
	// usedAtReading is used as of readAt. A host that was crowded then measures nothing until restUntil.
	usedAtReading, restUntil time.Duration
	// recent is about how much the host has lost in the last losingTime.
	recent time.Duration
	// lookUntil is the end of the last close look, which a stall begins: see LosesTime.
	lookUntil, starvedUntil time.Duration
}

// Starved reports whether this host has lately lost much of its time.
func (p *Policy) Starved() bool { return p.clock.Now < p.lost.starvedUntil }

// LosesTime reports whether this host may be about to starve. A stop shows only if the event loop is due meanwhile, so
// the loop should then run on every fast tick.
func (p *Policy) LosesTime() bool {
	return (p.clock.Now < p.lost.lookUntil || p.lost.recent > p.clock.Span(ticks.Beat/2)) && !p.Starved()
}

// watchLostTime runs on each slow timer tick.
func (p *Policy) watchLostTime() {
	l, clock, processor := &p.lost, p.clock, p.cost.processor
	if processor == nil {
		return
	}
	used := processor.Used()
	if clock.Now < l.restUntil {
		l.stalled = 0
	}
	late := l.stalled - (used - l.used) - l.spare
	l.spare = min(max(-late, 0), used-l.used)
	if late > 0 && (l.lookUntil == 0 || clock.Elapsed(lookingGap, l.lookUntil)) {
		l.lookUntil = clock.In(lookingTime)
	}
	if late > clock.Span(ticks.Noticeable) {
		l.unexplained += late
	}
	l.stalled, l.used = 0, used
	l.recent -= l.recent / time.Duration(losingTime/ticks.Beat)
	if l.unexplained == 0 || !p.LosesTime() && !clock.Elapsed(readingGap, l.readAt) {
		return
	}
	waited, stolen, known := processor.Delays()
	if known && l.readAt != 0 && waited >= l.waited { // The total falls when a thread ends.
		share := min(1, float64(clock.Span(losingTime))/float64(clock.Now-l.readAt))
		lost := max(time.Duration(share*float64(stolen-l.stolen)), l.unexplained-(waited-l.waited))
		l.recent += min(lost, clock.Span(longestLoss))
		if lost <= clock.Span(ticks.Noticeable) && waited-l.waited > crowded*(used-l.usedAtReading) {
			l.restUntil, l.lookUntil = clock.In(ticks.Timeout), clock.Now
		}
	}
	l.waited, l.stolen, l.usedAtReading, l.readAt, l.unexplained = waited, stolen, used, clock.Now, 0
	if l.recent > clock.Span(losingTime/4) {
		l.starvedUntil = clock.In(starvedTime)
	}
}

// tooStarvedToTransfer reports whether a starved leader should resign in favour of its successor. A transfer takes
// several round trips, each of which waits behind all the work that the leader has no time for.
func (p *Policy) tooStarvedToTransfer(v *View) bool {
	if v.Successor == 0 {
		v.Group.noTransferAt = p.clock.Now
		return false
	}
	return p.Starved() && p.clock.Elapsed(starvedTransferTime, v.Group.noTransferAt)
}
