package raft

// A host whose disk is nearly full reports the fitness Full. It needs its remaining space for compaction, so a leader
// sends it no entries while the group can commit without it. A group that cannot commit without it admits only writes
// that free space, and sends those to the full replicas that it needs. Safety does not depend on any of this, since any
// message may be lost anyway.

// OutOfRoom reports whether this leader lacks a quorum of voters with disk space, and at least one member that answers is full.
func (n *Node) OutOfRoom() bool {
	if self := n.peer(n.host.ID); self != nil {
		self.fitness = n.host.Fitness // The host's fitness may have changed since the last Flush.
	}
	anyFull := false
	for i := range n.peers {
		p := &n.peers[i]
		if p.boot == 0 && n.answers(p) {
			return false // The term is young, and this peer has yet to say whether it has room.
		}
		anyFull = anyFull || p.fitness == Full && n.answers(p)
	}
	return anyFull && !n.quorum(func(p *peer) bool { return p.fitness != Full && n.answers(p) })
}

// NoCredit is the smallest number of bytes in flight that a follower can allow its leader, since 0 means no limit.
// Together with the fitness Full, it says that the host has no disk space even for deletes.
const NoCredit = 1

func (p *peer) exhausted() bool { return p.fitness == Full && p.credit == NoCredit }

// OutOfReserve reports whether the leader cannot commit because too many voters have no disk space, even for deletes. An entry that it
// appended now would wait, with its outcome unknown. A full voter that is behind does not count, since catching up may use up its room
// too.
func (n *Node) OutOfReserve() bool {
	takes := func(p *peer) bool {
		return n.answers(p) && !p.exhausted() && (p.fitness != Full || p.host == n.host.ID || p.match >= n.Commit())
	}
	for i := range n.peers {
		if p := &n.peers[i]; p.exhausted() && n.answers(p) {
			return !n.quorum(takes)
		}
	}
	return false
}

// withholds reports whether a peer is sent no entries, because its disk is full and the group can commit without it. Once the peer has
// fallen behind, even other full voters are preferred, since they have less to take.
func (n *Node) withholds(p *peer) bool {
	keepsUp := func(q *peer) bool { return n.answers(q) && q.mode == streaming && q.match >= n.commits.settled }
	return p.fitness == Full && n.quorum(func(q *peer) bool {
		return q != p && keepsUp(q) && !q.exhausted() && (q.fitness != Full || !keepsUp(p))
	})
}

// Trim drops the log up to an index, as far as the snapshot covers it. A leader keeps the entries that answering followers still need,
// until its next snapshot: see Compact.
func (n *Node) Trim(upTo uint64) {
	upTo = min(upTo, n.log.snapshot.Index)
	for i := range n.peers {
		if p := &n.peers[i]; upTo > n.log.base.Index && n.keepsLogFor(p) {
			upTo = min(upTo, p.match)
		}
	}
	if n.failure == nil && upTo > n.log.base.Index {
		n.log.compact(n.log.snapshot, upTo)
		n.stateChanged()
	}
}

// keepsLogFor reports whether this node leads, and is about to send a peer the entries that it lacks.
func (n *Node) keepsLogFor(p *peer) bool {
	return n.role == leader && n.answers(p) && !p.parked && !n.withholds(p)
}
