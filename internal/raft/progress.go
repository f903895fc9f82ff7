package raft

import "time"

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
// that is ahead of it, and a follower that is itself behind neither complains nor listens.

// progress is how a follower judges its leader. It starts afresh with each term.
type progress struct {
	// movedAt is when a commit was last heard of, or this replica was last behind with its own work.
	movedAt time.Duration
	// behindUntil is a little after that work last moved. Until then the group may be waiting for it.
	behindUntil time.Duration
	// These are the indexes as of the last beat.
	hadHeard, hadMatched, hadCommitted uint64
	// leaderOverdue means that the last heartbeat said that the leader's requests are overdue.
	leaderOverdue bool
	// Complaints have come from complaintsSince to complaintAt, with no long gap.
	complained                   bool
	complaintsSince, complaintAt time.Duration
}

// SetOverdue says whether a write at this replica has waited for longer than [Patience].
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
	n.hadHeard = n.leaderCommit
	n.hadMatched = n.matched
	n.hadCommitted = n.commit
}

// complains reports whether this follower knows of overdue work that is not moving.
func (n *Node) complains() bool {
	return (n.overdue || n.leaderOverdue) && n.host.Elapsed(Patience, n.movedAt)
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
	return n.host.Elapsed(Patience, n.complaintsSince) && n.host.Now >= n.behindUntil
}

// lags reports whether this leader has not synced and applied what was committed a moment ago.
func (n *Node) lags() bool { return min(n.log.synced, n.applied) < n.settled }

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
