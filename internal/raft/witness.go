package raft

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Raft compares a candidate's log only with the voter's own. That is enough while a majority of the candidate's voters
// has forgotten nothing. If more disks are old than that allows, some running host may still know of a newer log. So a
// replica also withholds its pre-vote, even from itself, in these cases:
//
//  1. The candidate's log lacks an entry that a leader has said is committed.
//  2. The log is older than that of a newer-log voter, which the code calls a witness. That is another candidate with a
//     newer log, whose own refusal would not stop the election. Only a replica that is unproven or vouched for applies
//     this rule, and an unproven replica waits a while after it has started, so that any witness can be heard.
//  3. An operator has vouched for the replica, and the log is older than one that was reported to the replica before
//     that.
//
// An unproven replica also waits for its roll call, and for other hosts to say whether its disk is an old copy: see
// rollcall.go and Unanswered. A replica that has learned of a forced recovery withholds every vote: see MeetRecovery.
//
// Withholding a vote is always safe, so these rules can cost only time. The replica's status says why it withholds its
// vote, and what would end that.

// hearsay is what a replica has learned about other replicas' logs. None of it is stored.
type hearsay struct {
	// commit is the highest index that a leader has said is committed, with that leader's term.
	commit backend.Position
	// witness is the candidate with the newest log among those that this replica must not help to outvote (see
	// noteWitness). It counts for an election timeout after its last pre-vote request.
	witness witness
	// newest is the newest log that a candidate has reported to this replica while the replica's disk might be old, and
	// the last host to report it. It is cleared when a leader is found.
	newest witness
	// listensUntil is when a replica that has started on a possibly old disk stops waiting for candidates with a newer
	// log.
	listensUntil time.Duration
	// shown is the newest log that a candidate has reported in the present term, and shownBy identifies the start of
	// that candidate. shown.at is when the candidate last seemed to have lost part of that log, or 0: see hasGoneBack.
	shown   witness
	shownBy uint64
}

// witness is a host, and where its log was seen to end.
type witness struct {
	host backend.HostID
	last backend.Position
	at   time.Duration
}

// noteCommit records a leader's commit index and term. A lower index replaces a higher one only once this replica's own
// log ends in a later term.
func (s *hearsay) noteCommit(commit backend.Position, ownLastTerm uint64) {
	if commit.Index > s.commit.Index || ownLastTerm > s.commit.Term {
		s.commit = commit
	}
}

// lacksCommit reports whether a log that ends at last is too short to hold an entry that is known to be committed. A
// log that ends in a later term is exempt, since its leader has already gone on without that entry.
func (s *hearsay) lacksCommit(last backend.Position) bool {
	return last.Index < s.commit.Index && last.Term <= s.commit.Term
}

// noteWitness records a candidate with a newer log, unless another candidate with an even newer log still counts.
func (s *hearsay) noteWitness(h *Host, host backend.HostID, last backend.Position) {
	if !s.lacksWitnessedLog(h, last) {
		s.witness = witness{host, last, h.Now}
	}
}

// lacksWitnessedLog reports whether a log that ends at last is older than the log that another voter, s.witness, has
// shown within the last election timeout.
func (s *hearsay) lacksWitnessedLog(h *Host, last backend.Position) bool {
	return isLater(s.witness.last, last) && !h.Elapsed(Timeout, s.witness.at)
}

// noteShown records the log that one start (boot) of a candidate has reported, if it is the newest so far.
func (s *hearsay) noteShown(host backend.HostID, boot uint64, last backend.Position) {
	if isLater(last, s.shown.last) {
		s.shown, s.shownBy = witness{host: host, last: last}, boot
	}
}

// hasShownMore reports whether this start (boot) of a host has earlier reported a log that is newer than last, and that
// ends in term.
func (s *hearsay) hasShownMore(host backend.HostID, boot, term uint64, last backend.Position) bool {
	return host == s.shown.host && boot == s.shownBy && term == s.shown.last.Term && isLater(s.shown.last, last)
}

func (s *hearsay) noteGoneBack(h *Host) { s.shown.at = h.Now }

// noteWitness decides whether the sender of a pre-vote has a newer log that this replica must not help to outvote.
//
// A quorum that counts a possibly old disk needs every voter in its log, so any of those voters can stop the election
// by itself. The senders that matter are those which this log does not list as voters. But a quorum that depends on an
// operator's assurance that disks are current (vouching) can also outvote a voter of its own log. That voter first gets
// a turn to be elected (see awaitsWitnesses). It counts here if it gets this replica's replies and still has no quorum,
// as when its own log does not recognize the store that was vouched for.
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

// OutdoneBy returns the host that has reported a newer log than this replica's, if declaring this replica's disk
// current (vouching) could lose that log. Otherwise it returns 0. A newer log blocks an election only while its host
// asks for votes, so the caller should refuse to vouch while that host is silent.
func (n *Node) OutdoneBy() backend.HostID {
	if n.standing != backend.Unproven || n.leader != 0 || n.compareLog(n.hearsay.newest.last) <= 0 {
		return 0
	}
	return n.hearsay.newest.host
}

// missesNewerLog reports whether an operator has declared this replica's disk current, and a log that ends at last is
// older than one reported to the replica before that. The operator may be wrong, and the newer log may be the only one
// with some write. Its host may fall silent just afterwards, so only a leader, or a restart of this host, ends this
// wait.
func (n *Node) missesNewerLog(last backend.Position) bool {
	return n.ticket.Vouched && isLater(n.hearsay.newest.last, last)
}

// ListenAgain restarts the wait for candidates with a newer log, as if the replica had just started: see listenTime.
func (n *Node) ListenAgain() { n.hearsay.listensUntil = n.host.In(listenTime) }

// hasGoneBack reports whether a pre-vote, or a grant of one, is for an older log than its sender has already reported
// since it last started. Within a term, a log that ends in that term is truncated only by takeBackRejoins. So either
// the message is late, and can be refused at no cost, or the sender's machine was restored together with its memory.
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
	case !n.votes() && !n.missesNewerLog(last): // A newer log may have promoted this learner, and need its vote.
		if n.isUnchecked() { // The voters' roll call waits for this learner.
			return n.awaitedAnswers()
		}
	case n.hearsay.lacksWitnessedLog(n.host, last) && !n.missesNewerLog(n.hearsay.witness.last):
		return n.besideAnswers(newerLogAt(n.hearsay.witness.host))
	case n.missesNewerLog(last):
		return fmt.Sprintf("host %d has shown a newer log, and may have saved writes that this disk lacks; start that host, and mend its links; "+
			"to go on without that log, restart host %d", n.hearsay.newest.host, n.host.ID)
	case n.hearsay.shown.at != 0 && !n.host.Elapsed(Timeout, n.hearsay.shown.at):
		return fmt.Sprintf("host %d had entry %d and has forgotten it, as after its machine was put back with its memory; "+
			"reboot that machine, and start the other voters", n.hearsay.shown.host, n.hearsay.shown.last.Index)
	case n.hearsay.lacksCommit(last):
		return n.besideAnswers(fmt.Sprintf("entry %d was saved, as a leader has said, and this log ends at %d; start a host that has it, on the disk that it had; "+
			"to go on without it, restart host %d", n.hearsay.commit.Index, last.Index, n.host.ID))
	default:
		return cmp.Or(n.awaitedInRollCall(), n.awaitedAnswers(), n.heldByCopies())
	}
	return ""
}

// besideAnswers prefixes the status text about a newer log with the text about any hosts that have yet to say whether
// this disk is old. Their silence keeps this replica from electing the newer log too.
func (n *Node) besideAnswers(newerLog string) string {
	if answers := n.awaitedAnswers(); answers != "" {
		return answers + ". Besides, " + newerLog
	}
	return newerLog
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
