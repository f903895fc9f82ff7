package raft

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Raft compares a candidate's log only with the voter's own. That is enough while a majority of the candidate's voters has forgotten
// nothing. If more disks are old than that allows, some host that is up may still know better. So a replica also withholds its
// pre-vote, even from itself, from a log that lacks what the replica has heard of:
//
//  1. The log lacks an entry that a leader has said is committed.
//  2. The log is older than that of a newer-log voter, which the code calls a witness. That is a candidate with a newer log, whose own
//     refusal would not stop the election. Only a replica that is unproven or vouched for heeds such a voter, and an unproven replica
//     listens for one for a while after it has started.
//  3. The replica is vouched for, and the log is older than one that it was shown before that.
//
// An unproven replica also waits for its roll call, and for the answers to its host's questions: see rollcall.go and Unanswered. One
// that has met a forced recovery withholds every vote: see MeetRecovery.
//
// To withhold a vote is always safe, so these rules can cost only time. The replica's status says what it withholds, and what ends
// that.

// hearsay is what a replica has heard of other logs than its own. None of it is stored.
type hearsay struct {
	// commit is the highest index that a leader has said is committed, with that leader's term.
	commit backend.Position
	// witness is the newer-log voter with the newest log. It counts for a timeout after it last asked for a vote.
	witness witness
	// newest is the newest log that a candidate has shown to this replica while it was unproven, and the last host to show it.
	// A leader clears it.
	newest witness
	// listensUntil is when a replica that has started unproven has listened long enough for newer-log voters.
	listensUntil time.Duration
	// shown is the newest log that a candidate has shown in the present term, and shownBy is that candidate's boot.
	// Its time is when that log last seemed to have gone back, or 0.
	shown   witness
	shownBy uint64
}

// witness is a host, and where its log was seen to end.
type witness struct {
	host backend.HostID
	last backend.Position
	at   time.Duration
}

// noteCommit takes a leader's commit index and term. A lower index replaces a higher one only once this replica's own log ends in a later term.
func (s *hearsay) noteCommit(commit backend.Position, ownLastTerm uint64) {
	if commit.Index > s.commit.Index || ownLastTerm > s.commit.Term {
		s.commit = commit
	}
}

// lacksCommit reports whether a log that ends at last is too short for an entry that was committed. A log
// that ends in a later term is not held to that entry, since its leader has already gone on without it.
func (s *hearsay) lacksCommit(last backend.Position) bool {
	return last.Index < s.commit.Index && last.Term <= s.commit.Term
}

// noteWitness takes a newer-log voter, unless another with a yet newer log still counts.
func (s *hearsay) noteWitness(h *Host, host backend.HostID, last backend.Position) {
	if !s.lacksWitnessedLog(h, last) {
		s.witness = witness{host, last, h.Now}
	}
}

// lacksWitnessedLog reports whether a log that ends at last is older than that of a newer-log voter.
func (s *hearsay) lacksWitnessedLog(h *Host, last backend.Position) bool {
	return isLater(s.witness.last, last) && !h.Elapsed(Timeout, s.witness.at)
}

// noteShown takes the log that a candidate's boot has shown, if it is the newest so far.
func (s *hearsay) noteShown(host backend.HostID, boot uint64, last backend.Position) {
	if isLater(last, s.shown.last) {
		s.shown, s.shownBy = witness{host: host, last: last}, boot
	}
}

// hasShownMore reports whether a boot has shown a newer log than one that ends at last, and that newer log ends in term.
func (s *hearsay) hasShownMore(host backend.HostID, boot, term uint64, last backend.Position) bool {
	return host == s.shown.host && boot == s.shownBy && term == s.shown.last.Term && isLater(s.shown.last, last)
}

func (s *hearsay) noteGoneBack(h *Host) { s.shown.at = h.Now }

// noteWitness decides whether the sender of a pre-vote is a newer-log voter that this replica must heed.
//
// A quorum with an unproven replica needs every voter of its log, so any of those can stop the election by itself. The newer-log
// voters that matter are those which this log does not have as voters. A quorum that rests on a vouching can also outvote a voter of
// its own log. That voter first gets a turn (see awaitsWitnesses). It is heeded if it hears this replica and still has no quorum, as
// when its log does not count the vouching.
func (n *Node) noteWitness(from backend.HostID, ask *VoteRequest) {
	if newest := &n.hearsay.newest; n.saveStanding == backend.Unproven && (from == newest.host || !isLater(newest.last, ask.Last)) {
		*newest = witness{host: from, last: ask.Last}
	}
	member, _ := n.members.Find(from)
	vouched := n.standing == backend.Proven && n.ticket.Vouched
	heeded := member.Role == backend.Learner && (vouched || n.standing == backend.Unproven) || vouched && ask.AsksInVain
	if heeded && n.compareLog(ask.Last) > 0 {
		n.hearsay.noteWitness(n.host, from, ask.Last)
	}
}

// OutdoneBy returns the host that has shown a newer log than this replica's, if a vouching could give that log up. Otherwise it returns 0.
// A newer-log voter is heeded only while it asks for votes, so no vouching should be taken while that host is silent.
func (n *Node) OutdoneBy() backend.HostID {
	if n.standing != backend.Unproven || n.leader != 0 || n.compareLog(n.hearsay.newest.last) <= 0 {
		return 0
	}
	return n.hearsay.newest.host
}

// missesNewerLog reports whether this replica is vouched for, and a log that ends at last is older than one that it was shown before.
// The vouching may be false, and that log the only one with some write. Its host may fall silent just after the vouching, so only
// a leader, or a restart of this host, ends this wait.
func (n *Node) missesNewerLog(last backend.Position) bool {
	return n.ticket.Vouched && isLater(n.hearsay.newest.last, last)
}

// ListenAgain has the replica listen for as long as it would if it had just started.
func (n *Node) ListenAgain() { n.hearsay.listensUntil = n.host.In(listenTime) }

// hasGoneBack reports whether a pre-vote, or a grant of one, is for an older log than its sender's boot has already shown. Within a
// term, a log that ends in that term is cut only to take back a Rejoin. So either the message is late, and may be refused at no cost,
// or the sender's machine was put back together with its memory.
func (n *Node) hasGoneBack(m *Message, last backend.Position) bool {
	if m.Type == MsgPreVote && last.Term == n.term {
		n.hearsay.noteShown(m.From, m.Boot, last)
	}
	mayHaveCut := n.takenBackTo.Term == n.term && !isLater(n.takenBackTo, last)
	back := n.hearsay.hasShownMore(m.From, m.Boot, n.term, last) && m.Term <= n.term+1 && !mayHaveCut
	if back {
		n.hearsay.noteGoneBack(n.host)
	}
	return back
}

// asksInVain reports whether this replica has asked for pre-votes for an election timeout, and has no quorum, although it is able to
// lead.
func (n *Node) asksInVain() bool {
	return n.role == preCandidate && n.turns.inVain(n.host) && n.fitness() != Damaged
}

// withholdsFrom reports whether this replica refuses its pre-vote to a log that ends at last, even if that log is as new as its own.
func (n *Node) withholdsFrom(last backend.Position) bool {
	listens := n.standing == backend.Unproven && (n.host.Now < n.hearsay.listensUntil || n.lacksAnswers())
	callsRoll := n.standing == backend.Unproven && n.rollObjectsTo(last, 1)
	if n.awaitsKeepers() {
		return true
	}
	return listens || callsRoll || n.hearsay.lacksCommit(last) || n.hasMetRecovery() || n.hearsay.lacksWitnessedLog(n.host, last) || n.missesNewerLog(last)
}

// withheld says why this replica would not vote for a log like its own, and what an operator can do about that. It returns "" if the
// replica would.
func (n *Node) withheld() string {
	switch last := n.log.lastPosition(); {
	case n.leader != 0 || n.standing == backend.Stale:
	case n.hasMetRecovery():
		return "the group was recovered by force without this replica; add its host to that group, or if that was a mistake, vouch for the host"
	case !n.votes():
		if n.isUnchecked() { // The voters' roll call waits for this learner.
			return n.awaitedAnswers()
		}
	case n.hearsay.lacksWitnessedLog(n.host, last) && !n.missesNewerLog(n.hearsay.witness.last):
		if answers := n.awaitedAnswers(); answers != "" { // That wait also keeps this replica from electing the newer log.
			return answers + ". Besides, " + newerLogAt(n.hearsay.witness.host)
		}
		return newerLogAt(n.hearsay.witness.host)
	case n.missesNewerLog(last):
		return fmt.Sprintf("host %d has shown a newer log, and may have saved writes that this disk lacks; start that host, and mend its links; "+
			"to go on without that log, restart host %d", n.hearsay.newest.host, n.host.ID)
	case n.hearsay.shown.at != 0 && !n.host.Elapsed(Timeout, n.hearsay.shown.at):
		return fmt.Sprintf("host %d had entry %d and has forgotten it, as after its machine was put back with its memory; "+
			"reboot that machine, and start the other voters", n.hearsay.shown.host, n.hearsay.shown.last.Index)
	case n.hearsay.lacksCommit(last):
		return fmt.Sprintf("entry %d was saved, as a leader has said, and this log ends at %d; start a host that has it, on the disk that it had; "+
			"to go on without it, restart host %d", n.hearsay.commit.Index, last.Index, n.host.ID)
	default:
		return cmp.Or(n.awaitedInRollCall(), n.awaitedAnswers())
	}
	return ""
}

// mostNamed bounds the hosts that each replica's status names.
const mostNamed = 8

func (n *Node) awaitedAnswers() string {
	silent := n.host.Unanswered
	if !n.AwaitsAnswers() || n.host.Now < n.hearsay.listensUntil {
		return ""
	}
	if n.restsOnFences() {
		return silentLearners(slices.Collect(n.unconfirmedLearners))
	}
	return fmt.Sprintf("%d hosts have not answered since the reboot, among them %v, and may know that this disk is an old copy; "+
		"start them, with their volumes, accept those whose disks are new for good, or vouch for a majority of the voters if their disks are not old", len(silent), silent[:min(len(silent), mostNamed)])
}

func newerLogAt(host backend.HostID) string {
	return fmt.Sprintf("host %d has a newer log, and may have saved writes that old disks lack; start the other voters of that log, "+
		"or vouch for those whose disks are not old; to go on without those writes, stop host %[1]d", host)
}
