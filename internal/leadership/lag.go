package leadership

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// A leader whose disk or state machine is slow sees that a follower is well ahead of it, and passes the
// leadership on. Under overload all replicas are equally slow, so none stays ahead, and the leader stays.

// reach is how far a replica has synced, and how far it has applied.
type reach struct{ synced, applied uint64 }

func (r reach) covers(other reach) bool {
	return r.synced >= other.synced && r.applied >= other.applied
}

// race measures how long a leader takes to catch up with the quickest voters. target is the index that they had reached
// at the time since. Both fields are updated once the leader has reached target too.
type race struct {
	target uint64
	since  time.Duration
}

// run updates the measurement of the leader's lag on each slow timer tick, given the leader's own index and the
// furthest voter's. If no voter has reached the target, it is still the end of the log that the leader inherited, and
// no other leader would do better yet.
func (r *race) run(p *Policy, own, furthest uint64) {
	if own >= r.target {
		r.target, r.since = furthest, p.clock.Now
	} else if furthest < r.target {
		r.since = p.inheritedAt()
	}
}

func (r *race) isLost(p *Policy, own uint64, patience ticks.Ticks) bool {
	return own < r.target && p.clock.Elapsed(patience, r.since)
}

// pace compares a leader's progress with that of the other voters.
type pace struct {
	disk, machine race
	// hadLast is where the leader's log ended up to half an election timeout ago, when View.Settled last advanced.
	hadLast uint64
	// allSlowUntil is the time until which all voters count as slow, so that the leader may lag for longer. It is set
	// when none of them has synced what the leader had half an election timeout ago (hadLast), and applied what was
	// committed then.
	allSlowUntil time.Duration
}

// inheritedAt returns the time from which a new leader counts as catching up with the log that it has inherited. The
// time lies in the past, so that a leader which is still restoring its state machine soon steps down.
func (p *Policy) inheritedAt() time.Duration { return p.clock.In(ticks.StartDelay - ticks.Patience) }

// furthestVoters returns the most that any voter has synced, and the most that any has applied.
func (v *View) furthestVoters() (r reach) {
	for i := range v.Members {
		if m := &v.Members[i]; m.Role == backend.Voter {
			r = reach{max(r.synced, m.Synced), max(r.applied, min(m.Synced, m.Applied))}
		}
	}
	return r
}

// lags reports whether the leader has not yet synced and applied what a follower had half an election timeout ago.
//
// Replicas that are all slow take turns at being ahead. So the leader gets three times as long while no voter keeps up,
// or while its disk is slow and so is that of every other voter. While all voters are copying their stores, it waits
// out a stall that is no longer than usual: see isUsualStall.
func (p *Policy) lags(v *View) bool {
	pace, patience := &v.Group.pace, ticks.Patience
	if p.allCopy(v) && p.isUsualStall(v, ticks.LongestBackOff) {
		return false
	}
	if p.clock.Now < pace.allSlowUntil || v.HostFitness == Stalled && !v.hasVoterFitterThan(Stalled) {
		patience = ticks.Timeout + ticks.Patience
	}
	diskPatience := patience
	if p.writesQueue() { // The quorum is no quicker, or writes would not queue.
		diskPatience = backlogLagTime
	}
	return pace.machine.isLost(p, v.Applied, patience) || pace.disk.isLost(p, v.Synced, diskPatience)
}

// hasVoterFitterThan reports whether another voter answers, and has a better fitness than limit. A voter that is behind
// counts too, since it may be waiting for entries that the leader's disk is slow to read.
func (v *View) hasVoterFitterThan(limit Fitness) bool {
	return v.those(func(m *Member) bool { return !m.Self && m.Role == backend.Voter && m.Answers && m.Fitness < limit }) != 0
}

// watchProgress runs on each beat (slow tick), and compares the progress of the leader's disk and state machine with
// the other voters'.
func (p *Policy) watchProgress(v *View) {
	pace, furthest := &v.Group.pace, v.furthestVoters()
	pace.disk.run(p, v.Synced, furthest.synced)
	pace.machine.run(p, v.Applied, furthest.applied)
	if !v.JustSettled {
		return
	}
	if pace.hadLast > v.TermStart && !furthest.covers(reach{pace.hadLast, v.Settled}) {
		pace.allSlowUntil = p.clock.In(ticks.Timeout + ticks.Patience)
	}
	pace.hadLast = v.Last
}
