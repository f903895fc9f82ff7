package raft

import "time"

// A leader goes at the pace of its quorum, so the link to any other follower can hold seconds of entries. The writes that this host
// forwards to that follower's host, for other groups, queue behind them, and would all run out of time. So once such a write is
// late, the shard's groups take turns at sending that host what it lacks, one message at a time.

// crowdedLink is a link on which forwarded writes have lately been slow.
type crowdedLink struct {
	until time.Duration
	// user is the leader that has had the last turn, or nil.
	user *Node
}

// ForwardIsLate says that a write has been on its way to this replica's leader for much longer than it should.
func (n *Node) ForwardIsLate() {
	h := n.host
	if h.crowded[n.leader] == nil {
		h.crowded[n.leader] = new(crowdedLink)
	}
	h.crowded[n.leader].until = h.In(Memory)
}

// crowdedLink returns the link to a peer, if that is crowded and the group commits without the peer. Otherwise it returns nil.
func (n *Node) crowdedLink(p *peer) *crowdedLink {
	if link := n.host.crowded[p.host]; link != nil && n.host.Now < link.until && p.match < n.commits.recent && n.commitsWithout(p) {
		return link
	}
	return nil
}

// yieldsToForwards reports whether a peer's entries must wait for their turn. The group that has had the last leaves the others a beat to take the next.
func (n *Node) yieldsToForwards(p *peer) bool {
	switch link := n.crowdedLink(p); {
	case link == nil || link.user == nil:
		return false
	case link.user == n:
		return p.inFlightBytes > 0 || !n.host.Elapsed(Beat, p.waitingSince)
	default:
		other := link.user.peer(p.host)
		return link.user.role == leader && other != nil && other.mode == streaming && other.inFlightBytes > 0
	}
}
