package raft

import (
	"bytes"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// A replica becomes proven in one of three ways: by rejoining, on an operator's
// word, or by founding a group (founding.go).

// admitRejoiners appends a Rejoin entry for each replica that is following along
// but is not proven, the leader included.
//
// The entry names the replica's boot, so it is younger than anything that the
// replica has forgotten. Once a quorum that does not rest on the replica has
// committed it, no forgotten vote can still elect anyone, and every forgotten
// entry that matters lies before it in the log.
func (n *Node) admitRejoiners() {
	for i := range n.peers {
		p := &n.peers[i]
		if p.standing != backend.Proven && p.rejoinAt == 0 && p.boot != 0 && p.mode == streaming && !p.parked {
			n.appendOwn(backend.EntryRejoin, backend.FirstLevel, rejoinData(p.host, p.boot))
			p.rejoinAt = n.log.last
		}
	}
}

func rejoinData(host backend.HostID, boot uint64) []byte {
	return field.AppendUint(field.AppendUint(nil, host), boot)
}

func (n *Node) noteRejoin(e *backend.Entry) {
	if n.rejoinAt == 0 && bytes.Equal(e.Data, rejoinData(n.host.ID, n.boot)) {
		n.rejoinAt = e.Index
	}
}

func (n *Node) checkRejoined() {
	if n.rejoinAt != 0 && n.rejoinAt <= min(n.commit, n.log.synced) {
		n.prove()
	}
}

// prove raises the standing. It shows once it is synced, so that a crash never takes it back.
func (n *Node) prove() {
	if n.saveStanding != backend.Proven {
		n.saveStanding = backend.Proven
		n.stateChanged()
	}
}

// Vouch takes the operator's word that an unproven replica's disk is current.
func (n *Node) Vouch() {
	if n.standing == backend.Unproven {
		n.prove()
	}
}

// Recover makes this replica the only member of a new incarnation, on the operator's
// word that the others are gone. Whatever those did meanwhile belongs to the old one.
func (n *Node) Recover(random uint64) {
	self, _ := n.members.Find(n.host.ID)
	members := backend.Membership{{Host: n.host.ID, Role: backend.Voter, Since: max(self.Since, n.since)}}
	n.incarnation = n.incarnation.Recovered(random)
	n.enterTerm(n.term + 1)
	n.vote = n.host.ID
	n.Propose(backend.EntryMembers, backend.FirstLevel, backend.AppendMembership(nil, members))
	n.prove()
}

// Empty reports whether the replica holds neither an entry nor a snapshot.
func (n *Node) Empty() bool { return n.log.last == 0 }
