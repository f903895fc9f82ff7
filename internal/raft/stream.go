package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// LevelStreams is the protocol level that adds streams. A stream is a snapshot that is written while it is pulled, and
// is offered with a header that is marked Thin.
var LevelStreams = backend.Level{Protocol: 3, App: 1}

// NeedsStream returns a peer that can catch up only by a snapshot, and can be offered one that is written while it is
// pulled (a stream), or 0. It prefers a peer that writes wait for, and then the one whose last stream is the oldest, so
// that a peer which is stuck cannot keep the others waiting.
func (n *Node) NeedsStream() (host backend.HostID, urgent bool) {
	var offeredAt time.Duration
	for i := range n.peers {
		p := &n.peers[i]
		if p.mode != installing || !n.keepsLogFor(p) || !n.Levels().Active.Covers(LevelStreams) || !p.canRead(n.Levels().Active) {
			continue
		}
		if needed := n.needs(p); host == 0 || needed && !urgent || needed == urgent && p.streamOfferedAt < offeredAt {
			host, urgent, offeredAt = p.host, needed, p.streamOfferedAt
		}
	}
	return host, urgent
}

// OfferStream offers a peer a snapshot that is written while it is pulled (a stream) in place of the stored one, for as
// long as this node leads. A nil header withdraws the offer.
func (n *Node) OfferStream(host backend.HostID, header *backend.Snapshot) {
	if p := n.peer(host); p != nil && n.role == leader {
		p.stream, p.streamOfferedAt = header, n.host.Now
		p.prod, n.changed = p.prod || p.mode == installing, true
	}
}

// StreamedPeer reports whether this node leads, and a peer that it has offered a streamed snapshot has yet to install
// it or to reach the index upTo. It also reports whether that peer answers, and whether writes wait for it.
func (n *Node) StreamedPeer(host backend.HostID, upTo uint64) (behind, answers, urgent bool) {
	p := n.peer(host)
	if p == nil || p.stream == nil || n.role != leader {
		return false, false, false
	}
	return p.mode == installing && p.match < p.stream.Index || p.mode != installing && p.match < upTo, n.keepsLogFor(p), p.mode == installing && n.needs(p)
}
