package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A member whose path to the leader alone is broken is stranded. It can complete no request, and the others rightly refuse it their votes.
// So a follower that it keeps asking, and whose own path to it is sound, tells the leader. The leader hands over to that follower
// if more members answer its rehearsal than are in contact with the leader. The number rises each time, so this does not go round.
// Nor may a requested transfer lower it, or a fleet would return leadership to its preferred host again and again.

// contactRule is how many members must be in contact with a successor, compared with its leader.
type contactRule uint8

const (
	anyQuorum contactRule = iota
	asMany
	more
	quicker // more, over paths that are quick: see speed.go
)

// stranded is a member that has been asking this follower for a vote, or for news, from one time to another.
type stranded struct {
	host      backend.HostID
	since, at time.Duration
}

// noteStranded follows a message that a member sends only if it misses or distrusts its leader.
func (n *Node) noteStranded(host backend.HostID) {
	if _, member := n.members.Find(host); !member || n.role != follower || n.leader == 0 || host == n.leader {
		return
	}
	s := &n.stranded
	if s.host == 0 || n.host.Elapsed(Timeout, s.at) {
		s.host, s.since = host, n.host.Now
	}
	if host != s.host {
		return
	}
	if s.at = n.host.Now; n.host.Elapsed(strandedTime, s.since) && !n.reachesStranded() {
		n.tryPath(host) // the fault may be that host's own
	}
}

func (n *Node) reachesStranded() bool {
	p := n.host.path(n.stranded.host)
	return p.provenAt > max(n.stranded.since, p.failedAt)
}

// longStranded returns a member that has long been stranded and that this follower reaches, or 0.
func (n *Node) longStranded() backend.HostID {
	if s := &n.stranded; s.host == 0 || n.host.Elapsed(Timeout, s.at) || s.at-s.since < n.host.Span(strandedTime) || !n.reachesStranded() {
		return 0
	}
	return n.stranded.host
}

// onStranded follows a follower's word that it reaches a stranded member. If this leader still hears that member, the path must
// be failing even now, and not under overload: on a full link a sound connection can stall for seconds, again and again.
func (n *Node) onStranded(p *peer, host backend.HostID, stays bool) {
	h, q := n.host, n.peer(host)
	if q != nil && (!n.answers(q) || h.doubts(host) && !h.Elapsed(Timeout, h.path(host).failedAt) && h.Now >= h.OverloadedUntil) {
		p.helpsUntil, p.stays = h.In(Patience), stays
	}
}

// handOverForStranded tries the followers that could help in turn. One that is less fit will do, unless it would only hand back.
func (n *Node) handOverForStranded() {
	var best *peer
	for i := range n.peers {
		p := &n.peers[i]
		fit := p.fitness <= Stalled && (p.stays || p.fitness <= n.fitness())
		if n.host.Now < p.helpsUntil && n.maySucceed(p) && fit && (best == nil || p.failedHandover < best.failedHandover) {
			best = p
		}
	}
	if n.host.Now >= n.nextForStranded && n.startHandover(best) {
		n.handover.contact, n.nextForStranded = more, n.host.In(prepareTime+Timeout)
	}
}

// inContact reports whether this leader hears a peer, over a path that is not in doubt.
func (n *Node) inContact(p *peer) bool { return n.answers(p) && !n.host.doubts(p.host) }

// contactsNeeded returns how many members must be in contact with the successor, itself included.
func (n *Node) contactsNeeded() (count uint64) {
	if n.handover.contact == anyQuorum {
		return 0
	}
	for i := range n.peers {
		if n.inContact(&n.peers[i]) {
			count++
		}
	}
	if n.handover.contact == more {
		count++
	}
	return count
}

// rehearsedContacts returns how many members have answered this successor's rehearsal, over a path that is not in doubt. It tries the paths that are.
func (n *Node) rehearsedContacts() (count uint64) {
	for i := range n.peers {
		switch p := &n.peers[i]; {
		case p.answer == silent:
		case n.host.doubts(p.host):
			n.tryPath(p.host)
		default:
			count++
		}
	}
	return count
}
