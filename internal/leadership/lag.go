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

// pace compares a leader's progress with that of the other voters.
type pace struct {
	// target is how far the quickest voters had come at targetAt. Both move on once the leader has come as far.
	target   reach
	targetAt time.Duration
	// hadLast is the leader's last index when View.Settled last moved on.
	hadLast uint64
	// allSlowUntil is a while after no voter had kept up with hadLast and View.Settled.
	allSlowUntil time.Duration
}

// inheritedAt returns the time from which to count against the log that a leader has inherited. It
// lies in the past, so that a leader which is still restoring its state machine soon gives way.
func (p *Policy) inheritedAt() time.Duration { return p.clock.In(ticks.StartDelay - ticks.Patience) }

func (v *View) ownReach() reach { return reach{v.Synced, v.Applied} }

// furthestVoters returns the most that any voter has synced, and the most that any has applied.
func (v *View) furthestVoters() (r reach) {
	for i := range v.Members {
		if m := &v.Members[i]; m.Role == backend.Voter {
			r = reach{max(r.synced, m.Synced), max(r.applied, min(m.Synced, m.Applied))}
		}
	}
	return r
}

// lags reports whether the leader has not synced and applied what a follower had half a timeout ago.
// Replicas that are all slow take turns at being ahead. So the leader gets three times as long
// while no voter keeps up, or while its disk is slow and so is that of every other voter. While all copy, it sits out a usual stall.
func (p *Policy) lags(v *View) bool {
	pace, patience := &v.Group.pace, ticks.Patience
	if p.allCopy(v) && p.isUsualStall(v, ticks.LongestBackOff) {
		return false
	}
	if p.clock.Now < pace.allSlowUntil || v.HostFitness == Stalled && !v.hasVoterFitterThan(Stalled) {
		patience = ticks.Timeout + ticks.Patience
	}
	return !v.ownReach().covers(pace.target) && p.clock.Elapsed(patience, pace.targetAt)
}

// hasVoterFitterThan reports whether another such voter answers. A voter that is behind
// counts too, since it may be waiting for entries that the leader's disk is slow to read.
func (v *View) hasVoterFitterThan(limit Fitness) bool {
	return v.those(func(m *Member) bool { return !m.Self && m.Role == backend.Voter && m.Answers && m.Fitness < limit }) != 0
}

// watchProgress updates the leader's pace on each beat.
func (p *Policy) watchProgress(v *View) {
	pace, furthest := &v.Group.pace, v.furthestVoters()
	if v.ownReach().covers(pace.target) {
		pace.target, pace.targetAt = furthest, p.clock.Now
	} else if !furthest.covers(pace.target) { // The target is still the inherited log, and no voter would do better yet.
		pace.targetAt = p.inheritedAt()
	}
	if !v.JustSettled {
		return
	}
	if pace.hadLast > v.TermStart && !furthest.covers(reach{pace.hadLast, v.Settled}) {
		pace.allSlowUntil = p.clock.In(ticks.Timeout + ticks.Patience)
	}
	pace.hadLast = v.Last
}
