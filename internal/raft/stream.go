package raft

import "github.com/afloat-raft/afloat/backend"

// LevelStreams is the protocol level that adds streams. A stream is a snapshot that is written while it is pulled, and
// is offered with a header that is marked Thin.
var LevelStreams = backend.Level{Protocol: 3, App: 1}

// NeedsStream returns a peer that can catch up only by a snapshot, and can be offered one that is written while it is
// pulled (a stream), or 0. It prefers a peer that writes wait for.
func (n *Node) NeedsStream() (host backend.HostID, urgent bool) {
	for i := range n.peers {
		switch p := &n.peers[i]; {
		case p.mode != installing || !n.keepsLogFor(p):
		case !n.Levels().Active.Covers(LevelStreams) || !p.canRead(n.Levels().Active):
		case n.needs(p):
			return p.host, true
		case host == 0:
			host = p.host
		}
	}
	return host, false
}

// OfferStream offers a peer a snapshot that is written while it is pulled (a stream) in place of the stored one, for as
// long as this node leads. A nil header withdraws the offer.
func (n *Node) OfferStream(host backend.HostID, header *backend.Snapshot) {
	if p := n.peer(host); p != nil && n.role == leader {
		p.stream = header
		p.prod, n.changed = p.prod || p.mode == installing, true
	}
}

// StreamedPeer reports whether this node leads, and a peer that it has offered a streamed snapshot has yet to install
// it or to reach the index upTo. It also reports whether that peer answers.
func (n *Node) StreamedPeer(host backend.HostID, upTo uint64) (behind, answers bool) {
	p := n.peer(host)
	if p == nil || p.stream == nil || n.role != leader {
		return false, false
	}
	return p.mode == installing && p.match < p.stream.Index || p.mode != installing && p.match < upTo, n.keepsLogFor(p)
}
