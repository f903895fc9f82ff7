package raft

import (
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A replica knows the voters only from its own log. Old disks that are a minority of the group's present voters may be
// a majority of the voters that it had when they were copied, and the other voters of that time may have been away ever
// since. Together they look like a group that has never changed, and is returning from a power failure. Two rules keep
// them from electing a leader:
//
//  1. A group grows only once every voter that stays has the new members in its log, as learners at least: see
//     mayOutgrow.
//  2. A quorum that needs an unproven voter elects nobody until it has asked the learners for the ends of their logs (a
//     roll call), and none has a newer log.
//
// Such a quorum needs every voter. So if one of those voters has stayed in the group, on a disk that is not old, the
// candidate knows whom to ask. A majority of proven voters needs no roll call, since the first change after any
// membership is known to half of that membership's voters, and an old disk is not proven. test/spec/growth.pml is a
// model of these rules, and docs/internals/undetectable-faults.md has the case that they miss.
//
// The candidate holds the roll call after each voter's present boot has granted its pre-vote, so the answers are
// younger than every restore. An unproven replica also withholds its pre-vote until it has held a roll call itself,
// since a candidate of an earlier build holds none.

// rollCall is the state of a replica without a leader that asks its learners whether they have a newer log, before an
// election that counts a possibly old disk. Its probes are sent in rounds, whose numbers rise until the replica
// restarts.
type rollCall struct {
	// round is the last round that was sent. beganAt is when the first was sent, and nextAt is the earliest time for
	// the next.
	round           uint64
	beganAt, nextAt time.Duration
	// since, unless 0, is the first round whose answers count for this replica's own pre-vote.
	since uint64
	hosts map[backend.HostID]calledHost
}

// calledHost is what one learner has been asked about the end of its log before an election, and what it has answered.
type calledHost struct {
	// asked is the last round in which the host was probed, and answered the last that it answered. pinged is the last
	// in which it was sent a heartbeat as well: see callRoll.
	asked, answered, pinged uint64
	// at is when the host answered, and last is where its log ended. left means that the host has no replica, and had
	// none at the committed index last.Index.
	at   time.Duration
	last backend.Position
	left bool
	// unsure means that the host is a learner of an earlier build, whose newer entries may never have been committed.
	unsure bool
	// stale means that the host's replica has lost data, or has yet to catch up for the first time.
	stale bool
}

// outdoes reports whether the host's answer is newer than a log that ends at last.
func (c calledHost) outdoes(last backend.Position) bool {
	if c.left {
		return c.last.Index > last.Index
	}
	return isLater(c.last, last)
}

// hasForgotten reports whether a learner whose store is on record in this log (it has a seat) has answered that its
// disk is empty or old, or that it has no replica. It may have been promoted and then erased, so its answer proves
// nothing. A learner whose store is not on record cannot have been promoted.
func (n *Node) hasForgotten(host backend.HostID) bool {
	c := n.roll.hosts[host]
	return (c.left || c.stale) && n.seat(host) != nil
}

// rollNumberShift is how many low bits of a probe's number hold the round. The bits above identify the replica's
// present start, so that answers from before a restart are ignored.
const rollNumberShift = 20

// learners yields the group's learners other than this host. A candidate asks them whether they have a newer log.
func (n *Node) learners(yield func(backend.HostID) bool) {
	for _, m := range n.members {
		if m.Role == backend.Learner && m.Host != n.host.ID && !yield(m.Host) {
			return
		}
	}
}

// maySkip reports whether an election may go ahead although the group's only learner has not said whether it has a
// newer log. That learner first gets an election timeout in which to answer.
//
// If a log with 2k+1 voters lacks a committed entry, then k+1 of those voters are on old disks. They are a minority of
// the present group only if two learners have been promoted, so a single learner is harmless. With more learners, no
// answer proves that one was not promoted: it may not have heard of its promotion, or have been replaced and erased
// since. With an even number of voters, the promotion of a single learner is enough to make the old disks a minority.
func (n *Node) maySkip() bool {
	var learners int
	for _, m := range n.members {
		if m.Role == backend.Learner {
			learners++
		}
	}
	voters := len(n.members) - learners
	waited := n.roll.hosts != nil && n.host.Elapsed(Timeout, n.roll.beganAt)
	return waited && !n.joint() && learners <= 1 && voters%2 == 1
}

// objections returns what keeps a log that ends at last from being elected, given what the learners have said about
// their own logs from the round since on. That is either a host which is still answering with a newer log, or the
// silent hosts if there are too many. A host with a newer log counts as silent once it stops answering, or if its newer
// entries may never have been committed (calledHost.unsure). So does a host that has lost its data: see hasForgotten.
func (n *Node) objections(last backend.Position, since uint64) (newer backend.HostID, silent []backend.HostID) {
	for host := range n.learners {
		switch c := n.roll.hosts[host]; {
		case c.outdoes(last) && !c.unsure && !n.host.Elapsed(Timeout, c.at):
			return host, nil
		case c.outdoes(last) || (c.answered < since || n.hasForgotten(host)) && !n.mayDoWithout(host):
			silent = append(silent, host)
		}
	}
	if len(silent) == 1 && n.maySkip() {
		return 0, nil
	}
	return 0, silent
}

func (n *Node) rollObjectsTo(last backend.Position, since uint64) bool {
	newer, silent := n.objections(last, since)
	return newer != 0 || silent != nil
}

// awaitsRollCall reports whether a pre-vote whose quorum depends on a possibly old disk must wait for the learners to
// say whether they have a newer log. It begins to ask them if need be.
func (n *Node) awaitsRollCall() bool {
	if n.provenQuorum(func(p *peer) bool { return p.answer == granted }) {
		return false
	}
	if n.roll.since == 0 {
		n.roll.since, n.roll.nextAt = n.roll.round+1, 0
	}
	return n.rollObjectsTo(n.log.lastPosition(), n.roll.since)
}

// rollSince returns the first round of questions to the learners whose answers this replica needs, or 0 if it need not
// ask. A replica that has just started on a possibly old disk waits for listenTime before it asks.
func (n *Node) rollSince() uint64 {
	if n.roll.since == 0 && n.standing == backend.Unproven && n.leader == 0 && n.host.Now >= n.hearsay.listensUntil {
		return 1
	}
	return n.roll.since
}

// callRoll probes the learners that have yet to answer, and those that have a newer log.
//
// A host of an earlier build answers no probe for a group that it has never held. But it answers a leader's message
// with MsgMissing, and an existing replica ignores such a message if its term is 0. So a host that has ignored one
// probe is also sent a heartbeat of term 0 with the next.
func (n *Node) callRoll() {
	r, since, last := &n.roll, n.rollSince(), n.log.lastPosition()
	if since == 0 || n.host.Now < r.nextAt {
		return
	}
	if needsAll := n.restsOnFences() && n.lacksAnswers(); !needsAll && !n.rollObjectsTo(last, since) {
		return
	}
	if r.hosts == nil {
		r.hosts, r.beganAt = map[backend.HostID]calledHost{}, n.host.Now
	}
	r.round, r.nextAt = r.round+1, n.host.In(rollCallTime)
	for host := range n.learners {
		c := r.hosts[host]
		if c.answered >= since && !c.outdoes(last) && !n.hasForgotten(host) {
			continue
		}
		RecoveryProbe{Number: n.boot<<rollNumberShift + r.round, RollCall: true}.Pack(n.Envelope(host))
		if c.asked > c.answered || c.pinged != 0 && c.pinged == c.answered {
			Heartbeat{}.Pack(n.host.Envelope(host, n.group, n.incarnation))
			c.pinged = r.round
		}
		c.asked = r.round
		r.hosts[host] = c
	}
}

// lastForRollCall returns the log position that this replica reports in answer to a probe. A power failure may leave a
// learner with an entry that no voter has synced, and a learner cannot be elected. So when a candidate asks before an
// election (a roll call), a replica that is a learner according to both logs reports only what is committed. After a
// start it knows of few commits, but membership changes happen one at a time, so all but the last are committed.
func (n *Node) lastForRollCall(probe RecoveryProbe) backend.Position {
	if probe.RollCall && !n.mayBeVoter() {
		committed := max(min(n.commit, n.log.last), n.log.settledMembersChange())
		return backend.Position{Index: committed, Term: n.log.term(committed)}
	}
	return n.log.lastPosition()
}

func (n *Node) onProbeReply(m *Message) {
	reply := m.RecoveryProbeReply()
	if c, round := n.roll.hosts[m.From], reply.Number-n.boot<<rollNumberShift; round != 0 && c.answered <= round && round <= c.asked {
		c.stale = m.Standing == backend.Stale
		n.roll.hosts[m.From] = c
		n.noteRollAnswer(m.From, round, reply)
	}
}

// onMissingInRollCall counts a MsgMissing as the answer that the host has no replica, unless the host has also answered
// that round's probe.
func (n *Node) onMissingInRollCall(host backend.HostID) {
	if c := n.roll.hosts[host]; c.pinged > c.answered {
		n.noteRollAnswer(host, c.pinged, RecoveryProbeReply{Left: true})
	}
}

// PeerEmpty says that a host has just been found with an empty store. It reports whether this replica was waiting for
// that host to say whether it has a newer log.
func (n *Node) PeerEmpty(host backend.HostID) bool {
	c := n.roll.hosts[host]
	if c.asked == c.answered || n.halted() {
		return false
	}
	n.noteRollAnswer(host, c.asked, RecoveryProbeReply{Left: true})
	return true
}

func (n *Node) noteRollAnswer(host backend.HostID, round uint64, reply RecoveryProbeReply) {
	c := n.roll.hosts[host]
	c.answered, c.at, c.last, c.left = round, n.host.Now, reply.Last, reply.Left
	c.unsure = !reply.Left && !reply.RollCall
	if n.roll.hosts[host] = c; n.roll.since != 0 {
		n.countPreVotes()
	}
}

// awaitedInRollCall says which learners keep this replica from voting, by a newer log or by silence, and what an
// operator can do about that. It returns "" if none does.
func (n *Node) awaitedInRollCall() string {
	since := n.rollSince()
	if since == 0 || n.roll.round <= since { // Every host gets one round in which to answer.
		return ""
	}
	switch newer, silent := n.objections(n.log.lastPosition(), since); {
	case newer != 0:
		return newerLogAt(newer)
	case silent != nil:
		return silentLearners(silent)
	}
	return ""
}

func silentLearners(hosts []backend.HostID) string {
	return fmt.Sprintf("the learners %v cannot be asked or have lost their disks, and may have been promoted since the voters' disks were copied; "+
		"start them, with their volumes, or vouch for a majority of the voters if their disks are not old", hosts)
}

// mayOutgrow reports whether this leader may change its voters to those of target. If the larger group tolerates more
// old disks than the present one, every voter that stays must first have the entries that added the new voters and
// recorded their stores. Otherwise a voter that was away throughout would, like the old disks, know nobody to ask for a
// newer log before an election. A group of one or two voters is exempt, since it never counts a voter whose disk might
// be old. So is a group that only regains one voter after it has shrunk.
//
// The error names a voter that has been silent for too long to wait for.
func (n *Node) mayOutgrow(target backend.Membership) (bool, error) {
	var before, after int
	var newest uint64
	for _, m := range target {
		if m.Role == backend.Voter || m.Role == backend.Outgoing {
			before++
		}
		if m.Role == backend.Voter || m.Role == backend.Incoming {
			after, newest = after+1, max(newest, m.Since)
			if seat := n.seat(m.Host); seat != nil && m.Since != 0 {
				newest = max(newest, seat.Began.Index)
			}
		}
	}
	if n.Levels().Active.Covers(LevelFences) { // The voters also need the entry that took the new voters off standby.
		newest = max(newest, n.log.lastMembersChange(), n.log.snapshot.Index)
	}
	if before < 3 || (after-1)/2 <= (before-1)/2 {
		return true, nil
	}
	if n.shrunk && after == before+1 {
		return true, nil
	}
	for _, m := range target {
		switch p := n.peer(m.Host); {
		case m.Role != backend.Voter || p.match >= newest:
		case n.host.Elapsed(absentTime, p.heardAt):
			return false, fmt.Errorf("host %d does not answer, and the group cannot grow to %d voters until every voter has heard of the new ones; "+
				"start that host, or first remove it from the group", m.Host, after)
		default:
			return false, nil
		}
	}
	return true, nil
}

// noteSize records whether the last change in the number of voters was a decrease. It is called with each membership
// that is about to replace the present one.
func (n *Node) noteSize(next backend.Membership) {
	size := func(members backend.Membership) (voters int) {
		for _, m := range members {
			if m.Role == backend.Voter || m.Role == backend.Incoming {
				voters++
			}
		}
		return voters
	}
	if before, after := size(n.members), size(next); before != after {
		n.shrunk = after < before
	}
}
