package raft

import "github.com/afloat-raft/afloat/backend"

// Answers says how far the other hosts have answered the question of this start, whether the store is an old copy.
type Answers struct {
	Unanswered Unanswered
	// MeetsFences means that few enough hosts are silent for a group whose leaders fence: see fence.go.
	MeetsFences bool
	// LacksKeepers means that hardly any of the host's keepers has answered.
	LacksKeepers bool
	// FewHosts means that the host knows fewer than 15.
	FewHosts bool
}

// Unanswered are the known hosts that have not yet said, since this host started, whether its store is an old copy.
//
// A group may have grown or moved since old disks were copied, and their logs then name no host that knows better. So an unproven
// replica withholds its pre-vote while too many are silent, however long that lasts. test/spec/growth.pml has this rule.
type Unanswered []backend.HostID

// TooMany reports whether more than one host is silent. If old disks are a minority of a group's voters, at least two others are sound,
// and as a rule have heard the newer disks. So one may stay silent, and one dead host stops no group that it is not in.
func (u Unanswered) TooMany() bool { return len(u) > 1 }

// AwaitsAnswers reports whether this replica withholds its vote until more hosts have answered.
func (n *Node) AwaitsAnswers() bool {
	return n.standing == backend.Unproven && n.lacksAnswers() || n.awaitsKeepers()
}

// lacksAnswers reports whether too many hosts are silent for this replica.
func (n *Node) lacksAnswers() bool {
	return n.lacksAnswersOfTwo() && (!n.restsOnFences() || n.hasUnconfirmedLearner())
}

// lacksAnswersOfTwo reports whether more than one host is silent. A host whose store is not accepted never answers. If it is
// an empty learner of the replica, that is left to the roll call. If the log itself has it as a voter on such a store, its vote is needed anyway.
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

// awaitsKeepers reports whether this replica has nothing but its own disk to say that it is current, and too few keepers have answered.
func (n *Node) awaitsKeepers() bool {
	if n.isLoneSurvivor() {
		return false
	}
	return n.host.LacksKeepers && n.isOnTrust
}

// isLoneSurvivor reports whether a forced recovery has left this replica the only voter, in a fleet so small that the hosts which it
// gave up may be all of the keepers. It must serve without those, also after a crash.
func (n *Node) isLoneSurvivor() bool {
	return n.host.FewHosts && n.incarnation.Epoch() != 0 && !n.HasOtherVoters()
}

// renewal says whether something in this boot has made up for what an old disk would have forgotten.
type renewal uint8

const (
	notRenewed renewal = iota
	// votedUnproven means that its leader may rest on the replica's own old disk, and on others. That leader's Rejoin shows nothing.
	votedUnproven
	// renewed means that it has taken a Rejoin from a leader that has not needed its vote, or was vouched for.
	renewed
)

func (n *Node) noteVote() {
	if n.renewal == notRenewed && n.Standing() == backend.Unproven {
		n.renewal = votedUnproven
	}
}

// HasCaughtUp reports whether this replica was proven anew in this boot, is not its group's only voter, and holds all that it has heard a present leader commit.
//
// The news that its disk was an old copy may come late, from a host that has been away. Such a replica has by then caught up, or was
// vouched for and has gone on. To make it stale would bring no write back, and could leave the writes since without a quorum.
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

// MakeStale has the replica go on as if it had restarted on a disk that is known to be old: as a stale follower without a ticket.
// It needs a new boot, since a leader takes a boot's standing never to fall, and a Rejoin for the former boot must not prove it.
func (n *Node) MakeStale(boot uint64) {
	n.boot = boot
	n.standing, n.ticket = backend.Stale, backend.Ticket{}
	n.saveStanding, n.saveTicket = n.standing, n.ticket
	n.staleSince = n.versions.change()
	n.ballot = ballot{vote: n.ballot.vote}
	n.following = following{matched: n.commit, leaderCommit: n.leaderCommit}
	n.becomeFollower(Timeout)
}
