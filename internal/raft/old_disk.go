package raft

import "github.com/afloat-raft/afloat/backend"

// Answers summarizes the replies to the question that a host asks the other hosts each time it starts: is its store an
// old copy?
type Answers struct {
	Unanswered Unanswered
	// MeetsFences means that enough hosts have answered to expose a copy of this store from before its last fence. In a
	// fence, most hosts note how far a leader's store has come before it promotes a learner: see fence.go.
	MeetsFences bool
	// LacksKeepers means that too few of the host's keepers have answered. A keeper is a host that tracks how far this
	// store has come, even without sharing a group with it.
	LacksKeepers bool
	// FewHosts means that this host knows fewer than 15 hosts.
	FewHosts bool
}

// Unanswered lists the known hosts that have not yet said, since this host started, whether its store is an old copy.
//
// A group may have grown or moved since old disks were copied, and the logs on those disks then name no host that knows
// better. So a replica whose disk might be old withholds its pre-vote while too many hosts are silent, however long
// that lasts. test/spec/growth.pml has this rule.
type Unanswered []backend.HostID

// TooMany reports whether more than one host is silent. If old disks are a minority of a group's voters, at least two
// other voters are sound, and normally know how far the newer disks had come. So one host may stay silent, and a single
// dead host never stops a group that it is not in.
func (u Unanswered) TooMany() bool { return len(u) > 1 }

// AwaitsAnswers reports whether this replica withholds its vote until more hosts have said whether its disk is an old
// copy.
func (n *Node) AwaitsAnswers() bool {
	return n.standing == backend.Unproven && n.lacksAnswers() || n.awaitsKeepers()
}

// lacksAnswers reports whether too many hosts have yet to say whether this replica's disk is an old copy.
func (n *Node) lacksAnswers() bool {
	return n.lacksAnswersOfTwo() && (!n.restsOnFences() || n.hasUnconfirmedLearner())
}

// lacksAnswersOfTwo reports whether more than one host has yet to say whether this disk is an old copy. A host never
// answers until an operator has accepted its store, so two kinds of host are not counted. One is an empty learner of
// this group, which is asked separately (see rollcall.go). The other is a voter whose store this log shows as not
// accepted, since its vote is needed anyway.
func (n *Node) lacksAnswersOfTwo() bool {
	var silent Unanswered
	for _, host := range n.host.Unanswered {
		member, _ := n.members.Find(host)
		if !n.roll.hosts[host].left && (member.Role == backend.Learner || n.accepted(host)) {
			silent = append(silent, host)
		}
		if silent.TooMany() {
			return true
		}
	}
	return false
}

// awaitsKeepers reports whether this replica must wait, because only its own disk says that it is current, and too few
// of the hosts that track that disk's progress (its keepers) have answered.
func (n *Node) awaitsKeepers() bool {
	if n.isLoneSurvivor() {
		return false
	}
	return n.host.LacksKeepers && n.isOnTrust
}

// isLoneSurvivor reports whether a forced recovery has left this replica the only voter, in a fleet so small that the
// lost hosts may include all that could confirm that its disk is current. The replica must serve without them, also
// after a crash.
func (n *Node) isLoneSurvivor() bool {
	return n.host.FewHosts && n.incarnation.Epoch() != 0 && !n.HasOtherVoters()
}

// renewal says whether, since this replica started, something has made up for what it would have forgotten if its disk
// were an old copy.
type renewal uint8

const (
	notRenewed renewal = iota
	// votedUnproven means that the replica has voted while its disk might be old. Its leader may then have been elected
	// by old disks, this one included, so being readmitted by that leader proves nothing.
	votedUnproven
	// renewed means that a leader that did not need the replica's vote has readmitted it with a Rejoin entry, or that
	// an operator has declared its disk current.
	renewed
)

func (n *Node) noteVote() {
	if n.renewal == notRenewed && n.Standing() == backend.Unproven {
		n.renewal = votedUnproven
	}
}

// HasCaughtUp reports whether this replica's disk has been confirmed as current since it started, and the replica is
// not its group's only voter, and holds every entry that it has heard a current leader commit.
//
// The report that its disk was an old copy may come late, from a host that has been away. Such a replica has by then
// caught up, or has moved on under an operator's assurance. Excluding it from quorums would recover no write, and could
// leave the newer writes without a quorum.
func (n *Node) HasCaughtUp() bool {
	held := n.matched
	if n.role == leader {
		held = n.log.last
	}
	return n.renewal == renewed && n.Standing() == backend.Proven && n.HasOtherVoters() &&
		n.leader != 0 && held >= n.HeardCommit() && n.log.term(held) == n.term
}

// ServesAlone reports whether this replica may elect itself without hearing any other host.
func (n *Node) ServesAlone() bool {
	return n.standing == backend.Proven && n.votes() && !n.HasOtherVoters()
}

// MakeStale has the replica go on as if it had restarted on a disk that is known to be old: as a follower that counts
// in no quorum until a leader readmits it. It needs a new start id (boot), because a leader assumes that trust in a
// disk never falls within one start, and because an entry that readmitted the former start must not apply any more.
func (n *Node) MakeStale(boot uint64) {
	n.boot = boot
	n.standing, n.ticket = backend.Stale, backend.Ticket{}
	n.saveStanding, n.saveTicket = n.standing, n.ticket
	n.staleSince = n.versions.change()
	n.ballot = ballot{vote: n.ballot.vote}
	n.following = following{matched: n.commit, leaderCommit: n.leaderCommit}
	n.becomeFollower(Timeout)
}
