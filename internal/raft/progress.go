package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Raft replaces a leader that is silent. But a leader can send heartbeats and finish
// nothing, so it is also judged by one rule of progress: if work waits and does not
// move, while another voter could do better, leadership moves.
//
// The leader sees one half of that, when followers have synced and applied what it has
// not. It then hands over (handover.go). The followers see the other half, when requests
// are overdue and nothing is committed. They then complain, by asking for pre-votes, and
// a voter that has heard complaints for a while stops defending the leader.
//
// Leadership does not go round when all are slow. A leader hands over only to a voter
// that is well ahead of it, and a follower that is itself behind neither complains nor listens.

// progress is how a follower judges its leader. It starts afresh with each term.
type progress struct {
	// movedAt is when a commit was last heard of, or this replica was last behind with its own work.
	movedAt time.Duration
	// behindUntil is a little after that work last moved. Until then the group may be waiting for it.
	behindUntil time.Duration
	// These are the indexes as of the last beat.
	hadHeard, hadMatched, hadCommitted uint64
	// arrivedBytes is how much the leader has sent since then.
	arrivedBytes int
	// leaderOverdue means that the last heartbeat said that the leader's requests are overdue.
	leaderOverdue bool
	// Complaints have come from complaintsSince to complaintAt, with no long gap.
	complained                   bool
	complaintsSince, complaintAt time.Duration
}

// SetOverdue says whether a request at this replica has waited for longer than [Patience].
func (n *Node) SetOverdue(overdue bool) { n.overdue = overdue }

// Installing says that the replica is getting on with a snapshot from its leader.
// If the group waits for that, another leader would do no better.
func (n *Node) Installing() { n.movedAt, n.behindUntil = n.host.Now, n.host.In(Timeout) }

// watchProgress runs on each beat, on a replica that does not lead.
func (n *Node) watchProgress() {
	if n.log.synced < n.hadMatched || n.applied < n.hadCommitted || n.commit > n.hadCommitted {
		n.movedAt, n.behindUntil = n.host.Now, max(n.behindUntil, n.host.In(2*Beat))
	} else if n.leaderCommit > n.hadHeard {
		n.movedAt = n.host.Now
	}
	if n.arrivedBytes > 0 {
		n.host.noteInflow(n.leader, n.arrivedBytes)
		n.arrivedBytes = 0
	}
	n.hadHeard = n.leaderCommit
	n.hadMatched = n.matched
	n.hadCommitted = n.commit
}

// complains reports whether this follower knows of overdue work that is not moving. While the leader's
// host sends much for other groups, this one's entries may only be queued behind theirs, so it waits for longer.
func (n *Node) complains() bool {
	return (n.overdue || n.leaderOverdue) && n.host.Elapsed(Patience, n.movedAt) &&
		(n.host.inflow(n.leader) < busyLinkBytes || n.host.Elapsed(Memory, n.movedAt))
}

// hearComplaint notes one, and reports whether they have gone on for long enough. The
// first proves nothing: it may come from a follower whose link has only just healed.
// One that stays cut off while the group commits is refused anyway, for its short log.
// A gap of less than a timeout does not end them: one commit silences a follower for half of one.
func (n *Node) hearComplaint() bool {
	if !n.complained || n.host.Elapsed(Timeout, n.complaintAt) {
		n.complained, n.complaintsSince = true, n.host.Now
	}
	n.complaintAt = n.host.Now
	return n.host.Elapsed(n.grace(), n.complaintsSince) && n.host.Now >= n.behindUntil
}

// grace is how long complaints must last. If one leader after another is replaced, leaders are not
// what is wrong. So it doubles each time, until one of them has the time to finish its work.
func (n *Node) grace() Ticks { return Patience << min(max(0, n.replaced-1), maxGraceDoublings) }

// leftWorkWaiting reports whether this replica knows of writes that its leader has been late with.
func (n *Node) leftWorkWaiting() bool {
	return (n.leader != 0 && (n.overdue || n.leaderOverdue)) || (n.complained && !n.host.Elapsed(Timeout, n.complaintAt))
}

// forgetReplaced runs on each beat. It ends the doubling once no work has waited for a timeout.
func (n *Node) forgetReplaced() {
	if n.leftWorkWaiting() {
		n.workWaitedAt = n.host.Now
	} else if n.host.Elapsed(Timeout, n.workWaitedAt) {
		n.replaced = 0
	}
}

// lags reports whether this leader has not synced and applied what a follower had a moment ago.
// Replicas that are all slow take turns at being ahead, but seldom by so much.
func (n *Node) lags() bool { return min(n.log.synced, n.applied) < n.outrun }

// furthestVoter returns the most that any voter has both synced and applied.
func (n *Node) furthestVoter() (index uint64) {
	for i := range n.peers {
		if p := &n.peers[i]; p.role == backend.Voter {
			index = max(index, min(p.match, p.applied))
		}
	}
	return index
}

// fitness is how well placed this replica is to lead.
func (n *Node) fitness() Fitness {
	switch {
	case n.damaged:
		return Damaged
	case n.applied < n.log.snapshot.Index || n.host.Now < n.laggedUntil:
		return max(n.host.Fitness, Stalled)
	}
	return n.host.Fitness
}

// SetDamaged says whether the replica cannot apply because something is unreadable or its state machine has failed. It
// still votes and acknowledges, but it is not healthy, and it leads only if nobody else can.
func (n *Node) SetDamaged(damaged bool) { n.damaged = damaged }
