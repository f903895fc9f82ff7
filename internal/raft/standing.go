package raft

import (
	"bytes"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// A replica becomes proven in one of three ways, and each is in this file: by
// rejoining, by founding a group, or on an operator's word.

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

// NewState returns the state of a replica that holds nothing. With founders, it
// will ask them whether the group is new; without, it waits for a leader.
func NewState(group backend.GroupID, kind string, since uint64, founders []backend.HostID) backend.Replica {
	s := backend.State{Group: group, Kind: kind, Since: since, Standing: backend.Stale}
	s.Snapshot.Levels = backend.Levels{Active: backend.FirstLevel, Pending: backend.FirstLevel}
	for _, host := range founders {
		s.Snapshot.Members = append(s.Snapshot.Members, backend.Member{Host: host, Role: backend.Voter})
	}
	return backend.Replica{State: s}
}

// founding reports whether this is a founder that cannot yet tell a new group
// from a lost disk. If every other founder is still in term 0 after this boot
// began, nobody has ever asked it for a promise, so it has forgotten none.
func (n *Node) founding() bool {
	return n.term == 0 && n.standing == backend.Stale && len(n.members) > 0
}

func (n *Node) askFounders() {
	due, waiting := n.retry.due(n.host), false
	for i := range n.peers {
		if p := &n.peers[i]; !n.isSelf(p) && p.answer != granted {
			waiting = true
			if due {
				m := n.send(p.host, MsgFound)
				m.Kind, m.Data = n.kind, backend.AppendMembership(nil, n.members)
			}
		}
	}
	if !waiting {
		n.prove()
	}
	n.quietUntil = n.host.Now
}

func (n *Node) onFound(m *Message) {
	if n.term == 0 && m.Kind == n.kind && bytes.Equal(m.Data, backend.AppendMembership(nil, n.members)) {
		n.send(m.From, MsgFoundReply).Token = m.Boot
	}
}

func (n *Node) onFoundReply(m *Message) {
	if p := n.peer(m.From); p != nil && n.founding() && m.Token == n.boot {
		p.answer = granted
		n.askFounders()
	}
}

// Vouch takes the operator's word that an unproven replica's disk is current.
func (n *Node) Vouch() {
	if n.standing == backend.Unproven {
		n.prove()
	}
}

// recoveryTerms is how far Recover jumps, to outrank whatever the lost members did meanwhile.
const recoveryTerms = 1 << 20

// Recover makes this replica the only member, on the operator's word that the others are gone.
func (n *Node) Recover() {
	self, _ := n.members.Find(n.host.ID)
	members := backend.Membership{{Host: n.host.ID, Role: backend.Voter, Since: max(self.Since, n.since)}}
	n.enterTerm(n.term + recoveryTerms)
	n.vote = n.host.ID
	n.Propose(backend.EntryMembers, backend.FirstLevel, backend.AppendMembership(nil, members))
	n.prove()
}

// LeftBehindBy reports whether the leader of a term descends from a Recover that
// this replica's log may not. What it holds as committed may then be in no other log.
//
// A replica that joined after the recovery, and restarted while it was still
// replaying older entries, cannot be told apart. It only has to start again.
func (n *Node) LeftBehindBy(term uint64) bool {
	return term >= n.followed+recoveryTerms/2 && !n.Empty() && term >= n.log.lastPosition().Term+recoveryTerms/2
}

// Empty reports whether the replica holds neither an entry nor a snapshot.
func (n *Node) Empty() bool { return n.log.last == 0 }
