package replica

import (
	"iter"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Package raft says how a group falls asleep and wakes. This file is the shard's part: it looks after the replicas that are not ticked.
// It does so in two ways, neither of which takes more than a bounded time in a round. See journal/design/sleep.md.
//
//   - After news of another host, a review asks every sleeping replica whether that concerns it.
//   - All the time, a slow patrol gives each replica a turn at the chores that nothing else prompts.

// cursor goes round a shard's replicas. It goes backwards, so that no deletion makes it pass over a replica.
type cursor int

// next returns the next of some replicas, of which there must be one at least, and whether it is the last of a lap.
func (c *cursor) next(all []*replica) (r *replica, last bool) {
	if *c == 0 || int(*c) > len(all) {
		*c = cursor(len(all))
	}
	*c--
	return all[*c], *c == 0
}

// watch is a shard's review and patrol.
type watch struct {
	reviewAt, patrolAt cursor
	// unreviewed is how many replicas the review has yet to ask.
	unreviewed int
	// leavingAs is the host's fitness as of the last review, if it wanted to be rid of its leaderships then.
	leavingAs raft.Fitness
	// lap is what the patrol has found in this lap so far, and lastLap in the one before.
	lap, lastLap findings
}

type findings struct {
	began time.Duration
	// largestSnapshot is the most that any replica's next snapshot may take.
	largestSnapshot int64
	// awaited are the hosts whose acceptance some replica waits for, in order.
	awaited []backend.HostID
}

func (r *replica) maySleep() bool { return r.level.Covers(raft.LevelSleep) }

// awake yields the replicas whose nodes run timers.
func (s *Shard) awake() iter.Seq[*replica] {
	return func(yield func(*replica) bool) {
		for _, r := range s.ordered {
			if (!r.dormant || r.dirty) && !r.node.Asleep() && !yield(r) {
				return
			}
		}
	}
}

// stir begins the advance of a sleeping replica. A read wakes the node by its question, and other work needs no other member.
func (r *replica) stir() {
	if r.node.Recall(); len(r.held) > 0 || len(r.tasks) > 0 {
		r.node.Wake()
	}
}

// wouldSleep reports whether the replica has no use for its node. It is the leader that waits for the group to be idle.
func (r *replica) wouldSleep() bool {
	return r.maySleep() && !r.hasRequests() && !(r.inUse() && r.node.Leads())
}

// review runs in each round.
func (s *Shard) review() {
	leavingAs := raft.Fit
	if s.host.Policy.Leaving() {
		leavingAs = s.host.Fitness
	}
	if s.host.TakeNews() || leavingAs > s.leavingAs {
		s.unreviewed = len(s.ordered)
	}
	s.leavingAs, s.unreviewed = leavingAs, min(s.unreviewed, len(s.ordered))
	for range min(s.unreviewed, s.host.Limits.SweepReplicas) {
		r, _ := s.reviewAt.next(s.ordered)
		r.heedAlarm()
		s.unreviewed--
	}
}

// heedAlarm puts a sleeping replica in line to be roused, if it has to wake. By its turn it may no longer have to. One that has lost
// its leader or its quorum wakes at once, so that it does not go on naming that leader. It then waits for a permit to campaign.
func (r *replica) heedAlarm() {
	switch r.node.Alarm() {
	case raft.NoAlarm:
	case raft.MemberInDoubt:
		r.joinLine(lineRouse)
	case raft.LeaderLeaving, raft.LeaderSuspected:
		r.joinLine(r.campaignLine())
	case raft.LeadershipLost:
		r.node.Wake()
		r.beat(true)
	}
}

// patrol runs on each beat. A lap takes an election timeout, or longer on a dense shard.
//
// It also rouses a few of the groups that have slept for long. No known fault needs that, but it bounds how long an unknown one lasts.
func (s *Shard) patrol() {
	const beatsPerLap, visitsPerAudit = int(raft.Timeout / raft.Beat), 16
	for i := range min((len(s.ordered)+beatsPerLap-1)/beatsPerLap, 1+s.host.Limits.SweepReplicas/beatsPerLap) {
		r, last := s.patrolAt.next(s.ordered)
		if r.alive() {
			r.visit(i%visitsPerAudit == 0)
		}
		if last {
			s.sayWhatIsAwaited()
			s.host.ForgetContacts(s.lap.began)
			s.lap, s.lastLap = findings{began: s.host.Now}, s.lap
		}
	}
}

func (r *replica) visit(audit bool) {
	s := r.shard
	r.node.Recall()
	s.lap.largestSnapshot = max(s.lap.largestSnapshot, r.watchRoom())
	s.lap.awaited = withHosts(s.lap.awaited, r.node.AwaitsAcceptance())
	if !r.dormant && !r.onlyBeats {
		return
	}
	if r.heedAlarm(); audit && s.host.Elapsed(raft.LongestSleep, r.node.AsleepSince()) {
		r.node.Rouse()
	}
	s.touch(r)
}
