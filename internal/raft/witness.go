package raft

import (
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Raft compares a candidate's log only with the voter's own. That is enough while a majority of the candidate's voters has
// forgotten nothing. Where more disks are old than that allows, somebody who is up may still know better. So a replica also
// withholds its pre-vote, from itself too, from a log that lacks what it has heard of:
//
//  1. an entry that a leader has said is committed;
//  2. the log of a witness. That is a candidate with a newer log, whose refusal would not stop the election. Only a replica
//     that is unproven or vouched for heeds one, and an unproven one first listens for a while after it has started.
//
// It also withholds every vote once it has met a recovery: see MeetRecovery.
// To withhold a vote is always safe. The status says what is withheld, and what ends that.

// hearsay is what a replica has heard of other logs than its own.
type hearsay struct {
	// heard is the highest index that a leader has said is committed, and that leader's term.
	heard backend.Position
	// witness is the one with the newest log that still asks.
	witness      witness
	listensUntil time.Duration
	// shown is the newest log of the present term that any candidate has shown, and shownBy its boot. Its time is when that last seemed to have gone back.
	shown   witness
	shownBy uint64
	// takenBackTo is where some leader's log ended once it had taken back a Rejoin. Others may have followed it there.
	takenBackTo backend.Position
	// metInThisBoot means that the replica has met a recovery since it started.
	metInThisBoot bool
}

type witness struct {
	host backend.HostID
	last backend.Position
	at   time.Duration
}

// noteCommit follows a message from the leader.
func (n *Node) noteCommit(m *Message) {
	if m.Commit > n.heard.Index || n.log.lastPosition().Term > n.heard.Term {
		n.heard = backend.Position{Index: m.Commit, Term: m.Term}
	}
}

// lacksHeardCommit reports whether a log is too short for an entry that was committed. One
// that ends in a later term is not held to that, since its leader has already gone on without it.
func (n *Node) lacksHeardCommit(last backend.Position) bool {
	return last.Index < n.heard.Index && last.Term <= n.heard.Term
}

// noteWitness follows a pre-vote. A quorum with an unproven replica needs every voter, so its witnesses are those that
// only a newer log has as voters. A vouching can also outvote a voter. That gets a turn (see awaitsWitnesses), and
// becomes a witness if it hears this replica and still has no quorum, as when its log does not count the vouching.
func (n *Node) noteWitness(from backend.HostID, ask *VoteRequest) {
	member, _ := n.members.Find(from)
	vouched := n.standing == backend.Proven && n.ticket.Vouched
	heeded := member.Role == backend.Learner && (vouched || n.standing == backend.Unproven) || vouched && ask.AsksInVain
	if heeded && n.compareLog(ask.Last) > 0 && !n.lacksWitnessedLog(ask.Last) {
		n.witness = witness{from, ask.Last, n.host.Now}
	}
}

func (n *Node) lacksWitnessedLog(last backend.Position) bool {
	return isLater(n.witness.last, last) && !n.host.Elapsed(Timeout, n.witness.at)
}

// hasGoneBack reports whether a pre-vote, or a grant of one, is for an older log than its sender's boot has shown. Within a term no log is cut
// that ends in that term, but to take back a Rejoin. So the message is late, and is not missed, or the sender's machine was put back with its memory.
func (n *Node) hasGoneBack(m *Message, last backend.Position) bool {
	s := &n.shown
	if m.Type == MsgPreVote && last.Term == n.term && isLater(last, s.last) {
		*s, n.shownBy = witness{host: m.From, last: last}, m.Boot
	}
	mayHaveCut := n.takenBackTo.Term == n.term && !isLater(n.takenBackTo, last)
	back := m.From == s.host && m.Boot == n.shownBy && n.term == s.last.Term && m.Term <= n.term+1 && isLater(s.last, last) && !mayHaveCut
	if back {
		s.at = n.host.Now
	}
	return back
}

// asksInVain reports whether this replica has asked for a timeout, and has no quorum, though it could lead.
func (n *Node) asksInVain() bool {
	return n.role == preCandidate && n.host.Now >= n.answersDue && n.turnsFrom == 0 && n.fitness() != Damaged
}

// withholdsFrom reports whether this replica refuses its pre-vote to a log, even if that is as new as its own.
func (n *Node) withholdsFrom(last backend.Position) bool {
	listens := n.standing == backend.Unproven && n.host.Now < n.listensUntil
	return listens || n.lacksHeardCommit(last) || n.hasMetRecovery() || n.lacksWitnessedLog(last)
}

// withheld says why this replica would not vote for a log like its own, and what an operator can do; or it is "".
func (n *Node) withheld() string {
	switch last := n.log.lastPosition(); {
	case n.leader != 0 || n.standing == backend.Stale:
	case n.hasMetRecovery():
		return "the group was recovered by force without this replica; add its host to that group, or if that was a mistake, vouch for the host"
	case !n.votes():
	case n.lacksWitnessedLog(last):
		return fmt.Sprintf("host %d has a newer log, and may have saved writes that old disks lack; start the other voters of that log, "+
			"or vouch for those whose disks are not old; to go on without those writes, stop host %[1]d", n.witness.host)
	case n.shown.at != 0 && !n.host.Elapsed(Timeout, n.shown.at):
		return fmt.Sprintf("host %d had entry %d and has forgotten it, as after its machine was put back with its memory; "+
			"reboot that machine, and start the other voters", n.shown.host, n.shown.last.Index)
	case n.lacksHeardCommit(last):
		return fmt.Sprintf("entry %d was saved, as a leader has said, and this log ends at %d; start a host that has it, on the disk that it had; "+
			"to go on without it, restart host %d", n.heard.Index, last.Index, n.host.ID)
	}
	return ""
}
