package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// ballot is a replica's vote in the current term. A vote is granted, then synced, and only then announced.
type ballot struct {
	// vote is the candidate that has this term's vote, or 0. It is durable state.
	vote backend.HostID
	// owedTo, unless 0, is the boot of that candidate, which has yet to be told because the vote is not synced.
	owedTo uint64
	// hasVoted means that the replica has announced a vote since it started, in any term.
	hasVoted bool
}

func (b *ballot) enterTerm() { b.vote, b.owedTo = 0, 0 }

func (b *ballot) grant(candidate backend.HostID, boot uint64) { b.vote, b.owedTo = candidate, boot }

// owed reports whether a vote has been granted, and not yet announced.
func (b *ballot) owed() bool { return b.owedTo != 0 }

// isOwedTo reports whether such a vote is for one boot of a candidate.
func (b *ballot) isOwedTo(candidate backend.HostID, boot uint64) bool {
	return b.owed() && b.vote == candidate && b.owedTo == boot
}

// announce returns the owed vote, which must be synced. Each vote is returned once.
func (b *ballot) announce() (candidate backend.HostID, boot uint64) {
	boot, b.owedTo, b.hasVoted = b.owedTo, 0, true
	return b.vote, boot
}

// deference keeps votes from splitting, by having a voter stand back for other candidates. For each coming term a voter
// stands back at most twice: once before it campaigns, and once when it could begin the election. It
// does no more, since the other candidate may be unable to hear anyone.
type deference struct {
	// backed is the last candidate that this replica stood back or voted for.
	backed backend.HostID
	// rival, unless 0, is a candidate with a newer log or a better rank, whose pre-vote has come since this replica last heard a leader that it trusts.
	rival backend.HostID
	// yieldedIn and deferredIn are the coming terms for which it has stood back in those two ways, since it last knew a leader.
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

// yields reports, once for each term, that a follower should stand back before it campaigns for the next term.
func (d *deference) yields(term uint64) bool {
	if d.yieldedIn > term {
		return false
	}
	d.yieldedIn = term + 1
	return true
}

// defers reports, once for each term, that a replica whose pre-vote has a quorum should stand back for its rival.
func (d *deference) defers(term uint64) bool {
	if d.rival == 0 || d.deferredIn > term {
		return false
	}
	d.deferredIn = term + 1
	return true
}

// turns times the waits of a pre-vote whose quorum rests on a vouching: see awaitsWitnesses.
type turns struct {
	// answersDue is by when every voter that is up has answered the pre-vote.
	answersDue time.Duration
	// from is a timeout after the pre-vote gained its quorum, or 0 while it has none. Other voters' turns are counted from then.
	from time.Duration
	// givenAt is where this replica's log ended when it last gave other voters a turn. taken means that it has had a leader since.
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

// awaitsAnswers reports whether a voter that is silent may still be up.
func (t *turns) awaitsAnswers(h *Host) bool { return h.Now < t.answersDue }

// inVain reports whether every voter has had time to answer, and the pre-vote has no quorum.
func (t *turns) inVain(h *Host) bool { return !t.awaitsAnswers(h) && t.from == 0 }

// give gives some voters a turn each, and reports whether those turns still last. This replica's log ends at last.
// Once a turn has brought a leader but no entry, there are no more, or that leader would be elected for ever.
func (t *turns) give(h *Host, voters int, last backend.Position) bool {
	if voters == 0 {
		return false
	}
	if last != t.givenAt {
		t.givenAt, t.taken = last, false
	}
	return !t.taken && h.Now < t.from+h.Span(Ticks(voters)*witnessTurn)
}
