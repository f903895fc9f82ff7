package replica

import (
	"iter"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Package raft says how an idle group falls asleep and wakes. This file is the shard's part: it looks after the
// sleeping replicas, which are not ticked. It does so in two ways, each of which takes a bounded time in a round. See
// journal/design/sleep.md.
//
//   - When another host's state changes, a review asks every sleeping replica whether it must wake.
//   - All the time, a slow patrol visits each replica in turn, for the periodic work that no event triggers.

// cursor cycles through a shard's replicas. It goes backwards, so that deleting a replica never makes it skip another.
type cursor int

// next returns the next replica of all, which must not be empty, and whether it is the last of a full pass.
func (c *cursor) next(all []*replica) (r *replica, last bool) {
	if *c == 0 || int(*c) > len(all) {
		*c = cursor(len(all))
	}
	*c--
	return all[*c], *c == 0
}

// watch is the state of an event loop's two passes over its quiesced (sleeping) replicas: the review, which checks for
// reasons to wake after a host's state changes, and the patrol, which does slow periodic work.
type watch struct {
	reviewAt, patrolAt cursor
	// unreviewed is how many replicas have yet to be checked for a reason to wake, since the last change in a host's
	// state.
	unreviewed int
	// leavingAs is how unfit to lead the host was when the sleeping replicas were last checked, if it wanted to give up
	// its leaderships then. Otherwise it is Fit.
	leavingAs raft.Fitness
	// lap is what the slow periodic pass over all replicas (the patrol) has found so far, and lastLap what the previous
	// pass found.
	lap, lastLap findings
}

type findings struct {
	began time.Duration
	// largestSnapshot is the most that any replica's next snapshot may take.
	largestSnapshot int64
	// awaited are the hosts whose stores an operator must confirm to be on their real volumes before some replica can
	// go on, in ascending order.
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

// stir runs first when the event loop processes a quiesced (sleeping) replica, and wakes its node if writes or tasks
// are waiting. A read wakes the node by asking for a read index, and other work needs no other member.
func (r *replica) stir() {
	if r.node.Recall(); len(r.held) > 0 || len(r.tasks) > 0 {
		r.node.Wake()
	}
}

// wouldSleep reports whether the replica allows its node to sleep, because it has no requests. Only the leader also
// waits until the group has been idle for a while.
func (r *replica) wouldSleep() bool {
	return r.maySleep() && !r.hasRequests() && !(r.inUse() && r.node.Leads())
}

// review runs in each iteration of the event loop. After a change in this host's or another host's state, it checks a
// bounded number of quiesced (sleeping) replicas for a reason to wake.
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

// heedAlarm queues a quiesced (sleeping) replica to be woken, if it has a reason to wake, since only a limited number
// may wake at once. The reason may be gone by its turn. A replica that has lost its leader or its quorum wakes at once,
// so that it stops reporting that leader, and then waits for its turn to campaign.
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

// patrol runs on each slow timer tick, and visits the next few replicas, for the periodic work that no event triggers.
// A full pass takes an election timeout, or longer with very many replicas.
//
// It also wakes a few of the groups that have slept for long. No known fault needs that, but it bounds how long an
// unknown one lasts.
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
