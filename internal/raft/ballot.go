package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// ballot is a replica's vote in the current term. A vote is granted, then synced, and only then announced.
type ballot struct {
	// vote is the candidate that has this term's vote, or 0. It is durable state.
	vote backend.HostID
	// owedTo identifies the start (boot) of the candidate that gets the vote, while the vote is not yet synced and so
	// not yet announced. Otherwise it is 0.
	owedTo uint64
	// hasVoted means that the replica has announced a vote since it started, in any term.
	hasVoted bool
}

func (b *ballot) enterTerm() { b.vote, b.owedTo = 0, 0 }

func (b *ballot) grant(candidate backend.HostID, boot uint64) { b.vote, b.owedTo = candidate, boot }

// owed reports whether a vote has been granted, and not yet announced.
func (b *ballot) owed() bool { return b.owedTo != 0 }

// isOwedTo reports whether a vote has been granted to this start (boot) of the candidate, and not yet announced.
func (b *ballot) isOwedTo(candidate backend.HostID, boot uint64) bool {
	return b.owed() && b.vote == candidate && b.owedTo == boot
}

// announce marks the granted vote as announced, and returns whom it is for. The vote must be synced. Each vote is
// returned once.
func (b *ballot) announce() (candidate backend.HostID, boot uint64) {
	boot, b.owedTo, b.hasVoted = b.owedTo, 0, true
	return b.vote, boot
}

// deference makes split votes rare, by having a voter delay its own campaign in favour of another candidate. For each
// coming term a voter does so at most twice: once before its pre-vote, and once when its pre-vote has a quorum. More
// delays could stall the election, since the other candidate may be unable to receive messages.
type deference struct {
	// backed is the last candidate that this replica voted for, or delayed its campaign for.
	backed backend.HostID
	// rival, unless 0, is a candidate with a newer log or a better rank. Its pre-vote request has arrived since this
	// replica last heard from a leader that it trusts.
	rival backend.HostID
	// yieldedIn is the term for which the replica has delayed its pre-vote, and deferredIn the term for which it has
	// delayed its election. Both are reset when it finds a leader.
	yieldedIn, deferredIn uint64
}

func (d *deference) forgetRival()                       { d.rival = 0 }
func (d *deference) leaderFound()                       { *d = deference{backed: d.backed} }
func (d *deference) back(candidate backend.HostID)      { d.backed = candidate }
func (d *deference) noteRival(candidate backend.HostID) { d.rival = candidate }

// peerDown forgets a rival whose process is gone.
func (d *deference) peerDown(host backend.HostID) {
	if d.rival == host {
		d.rival = 0
	}
}

// yields reports whether a follower should delay its pre-vote for the next term. It returns true once for each term.
func (d *deference) yields(term uint64) bool {
	if d.yieldedIn > term {
		return false
	}
	d.yieldedIn = term + 1
	return true
}

// defers reports whether a replica whose pre-vote has a quorum should let its rival go first. It returns true at most
// once for each term.
func (d *deference) defers(term uint64) bool {
	if d.rival == 0 || d.deferredIn > term {
		return false
	}
	d.deferredIn = term + 1
	return true
}

// turns times the waits of a candidate whose pre-vote has a quorum only because an operator has declared some voter's
// disk current (vouched for it). The operator may be wrong, so the candidate first gives the other voters a turn to be
// elected: see awaitsWitnesses.
type turns struct {
	// answersDue is the time by which every running voter should have answered the pre-vote.
	answersDue time.Duration
	// from is one election timeout after the pre-vote gained its quorum, or 0 while it has none. The other voters'
	// turns start then.
	from time.Duration
	// givenAt is where this replica's log ended when it last gave other voters a turn. taken means that a leader has
	// been elected since.
	givenAt backend.Position
	taken   bool
}

func (t *turns) beginPreVote(h *Host) { t.answersDue, t.from = h.In(Timeout), 0 }
func (t *turns) loseQuorum()          { t.from = 0 }
func (t *turns) leaderFound()         { t.taken = true }

func (t *turns) gainQuorum(h *Host) {
	if t.from == 0 {
		t.from = h.In(Timeout)
	}
}

// awaitsAnswers reports whether it is too early to treat a voter that has not answered as down.
func (t *turns) awaitsAnswers(h *Host) bool { return h.Now < t.answersDue }

// inVain reports whether every voter has had time to answer, and the pre-vote has no quorum.
func (t *turns) inVain(h *Host) bool { return !t.awaitsAnswers(h) && t.from == 0 }

// give reports whether this replica, whose log ends at last, must still wait so that a number of other voters each get
// a turn to be elected. Once a turn has produced a leader but no new entry, no more turns are given. Otherwise that
// leader would be elected again for ever.
func (t *turns) give(h *Host, voters int, last backend.Position) bool {
	if voters == 0 {
		return false
	}
	if last != t.givenAt {
		t.givenAt, t.taken = last, false
	}
	return !t.taken && h.Now < t.from+h.Span(Ticks(voters)*witnessTurn)
}
