package raft

// An election costs every voter several messages and syncs. If all of a host's groups campaigned at once, the replies
// would queue for longer than the candidates wait, and each repeated request would make the queue longer. So a node
// asks its owner for a permit before it campaigns, looks for a leader or transfers its leadership, and the owner gives
// out only a limited number at a time. A node needs no permit to reply. Lacking a permit only delays a node, so safety
// does not depend on permits.

// permit says whether a node lacks, waits for or holds one of the tokens that limit how many replicas campaign or wake
// at once.
type permit uint8

const (
	permitLacking permit = iota
	permitWanted
	permitHeld
)

// permitted reports whether the node holds one of the tokens (permits) that limit how many replicas campaign or wake at
// once, and asks for one if it has none. If the owner refuses, the node waits for GivePermit.
func (n *Node) permitted() bool {
	switch {
	case n.permit != permitLacking:
	case n.host.AskPermit == nil || n.host.AskPermit(n.group):
		n.permit = permitHeld
	default:
		n.permit, n.changed = permitWanted, true
	}
	return n.permit == permitHeld
}

// leaderFound cancels a pending request for permission to campaign, since the node now has a leader.
func (p *permit) leaderFound() {
	if *p == permitWanted {
		*p = permitLacking
	}
}

// WantsPermit reports whether the node waits for its owner's permission to campaign or to transfer its leadership
// (GivePermit). If it has no leader either, it needs no ticks until then.
func (n *Node) WantsPermit() bool { return n.permit == permitWanted }

// GivePermit allows the node to campaign, look for a leader or transfer its leadership until TakePermit, and resumes
// whichever of those it was waiting to do.
func (n *Node) GivePermit() {
	n.permit = permitHeld
	n.Rouse()
	n.Tick(false)
}

// TakePermit revokes the node's permission to campaign. A pre-vote that is under way sends no more requests, but still
// counts its replies.
func (n *Node) TakePermit() { n.permit = permitLacking }

// CampaignsFirst reports whether no other voter is due to campaign before this node.
func (n *Node) CampaignsFirst() bool { return n.rank(n.host.ID) == 0 }

// Electing reports whether the node is in the middle of an election or a leadership transfer, which both cause disk
// syncs.
func (n *Node) Electing() bool {
	return n.role == candidate || n.role == leader && (n.HandingOver() || !n.Established())
}

// Searching reports whether the node has no leader, or is running a pre-vote to replace its leader.
func (n *Node) Searching() bool { return n.leader == 0 || n.role == preCandidate }

// CaughtUp reports whether this replica has applied all that is committed, and so has each follower that answers it.
func (n *Node) CaughtUp() bool { return n.allHaveApplied(n.commit) }

// TookOver is CaughtUp, but a leader ignores the writes since its election. In a busy group there are always some that
// are not yet applied.
func (n *Node) TookOver() bool {
	if n.role != leader {
		return n.CaughtUp()
	}
	return n.allHaveApplied(min(n.commit, n.termStart))
}

func (n *Node) allHaveApplied(index uint64) bool {
	for i := range n.peers {
		if p := &n.peers[i]; n.role == leader && p.boot != 0 && p.applied < index && n.answers(p) {
			return false
		}
	}
	return n.applied >= index
}
