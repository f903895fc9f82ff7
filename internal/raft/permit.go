package raft

// An election costs every voter several messages and syncs. If all of a host's groups campaigned at once, the answers would queue for
// longer than the candidates wait, and each repeated question would make the queue longer. So a node asks its owner for a permit
// before it campaigns, looks for a leader or transfers its leadership, and the owner gives out only so many at a time. A node needs
// no permit to answer. To go without one only delays it, so safety rests on none of this.

// permit is a node's side of that.
type permit uint8

const (
	permitLacking permit = iota
	permitWanted
	permitHeld
)

// permitted reports whether the node may go ahead. If not, it wants a permit from now on.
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

// leaderFound withdraws the wish for a permit.
func (p *permit) leaderFound() {
	if *p == permitWanted {
		*p = permitLacking
	}
}

// WantsPermit reports whether the node waits for GivePermit. If it has no leader either, it needs no ticks until then.
func (n *Node) WantsPermit() bool { return n.permit == permitWanted }

// GivePermit lets the node do what it has waited to do, and whatever else needs a permit, until TakePermit.
func (n *Node) GivePermit() {
	n.permit = permitHeld
	n.Rouse()
	n.Tick(false)
}

// TakePermit takes the node's permit back. A pre-vote that is under way asks no more questions, but still counts its answers.
func (n *Node) TakePermit() { n.permit = permitLacking }

// CampaignsFirst reports whether no other voter is due to campaign before this node.
func (n *Node) CampaignsFirst() bool { return n.rank(n.host.ID) == 0 }

// Electing reports whether the node is in the middle of an election or a leadership transfer, and so has made work for disks.
func (n *Node) Electing() bool {
	return n.role == candidate || n.role == leader && (n.HandingOver() || !n.Established())
}

// Searching reports whether the node has no leader, or asks for another.
func (n *Node) Searching() bool { return n.leader == 0 || n.role == preCandidate }

// CaughtUp reports whether this replica has applied all that is committed, and so has each follower that answers it.
func (n *Node) CaughtUp() bool { return n.allHaveApplied(n.commit) }

// TookOver is CaughtUp, but leaves out the writes since this replica became leader. In a busy group those are never all applied.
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
