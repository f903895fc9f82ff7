package raft

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A founder with an empty disk cannot tell a new group from one that it has
// forgotten, so it asks the other founders. Nobody leaves term 0 without the pre-vote
// of every founder. So if all the others are still in term 0 after this boot began,
// nobody has ever asked this replica for a promise, and it has forgotten none.
//
// The application need only call one founder. Its question also tells the others to
// make their replicas, which then ask in their turn.

// founding is the state of a founder in term 0. None of it is stored, so a restart
// never founds a group by itself: a disk that was restored to this stage would.
type founding struct {
	// begun means that this replica was made, in this boot, to found the group.
	begun bool
	// called means that the application asked for that, and not another founder.
	called bool
	// keepUntil is how long it keeps an incarnation to which all founders have agreed.
	// It is only a while, since the founder that said so may lose its disk.
	keepUntil time.Duration
	// bystanders are hosts other than the founders that have yet to say that the group is new to them.
	bystanders []backend.HostID
	// existsOn is a host which said that the group is not new, or 0.
	existsOn backend.HostID
}

// NewState returns the state of a replica that holds nothing. With founders it
// can take part in a founding; without, it waits for a leader.
func NewState(group backend.GroupID, incarnation backend.Incarnation, kind string, since uint64, founders []backend.HostID) backend.Replica {
	s := backend.State{Group: group, Incarnation: incarnation, Kind: kind, Since: since, Standing: backend.Stale}
	s.Snapshot.Levels = backend.Levels{Active: backend.FirstLevel, Pending: backend.FirstLevel}
	s.Snapshot.Members = Founders(founders)
	return backend.Replica{State: s}
}

// Founders returns the first membership of a group.
func Founders(hosts []backend.HostID) (members backend.Membership) {
	for _, host := range hosts {
		members = append(members, backend.Member{Host: host, Role: backend.Voter})
	}
	return members
}

// Found starts to ask whether the group is new, on the application's call: first the
// bystanders, and then the other founders. It does nothing if that is over.
func (n *Node) Found(bystanders []backend.HostID) {
	if n.Blank() {
		n.called, n.bystanders = true, slices.Clone(bystanders)
		n.JoinFounding()
	}
}

// JoinFounding starts to ask the other founders whether the group is new.
func (n *Node) JoinFounding() {
	n.begun = true
	n.resetPeers()
	n.askFounders()
}

// Blank reports whether the replica has neither been found new nor heard of any term, so that it is as good as absent.
func (n *Node) Blank() bool { return n.term == 0 && n.saveStanding == backend.Stale }

// ExistsOn returns a host which has told this blank founder of an earlier group with its id. Otherwise it returns 0.
func (n *Node) ExistsOn() backend.HostID {
	if !n.Blank() {
		return 0
	}
	return n.existsOn
}

// YieldsTo reports whether this founder must delete itself, and start again, for the one that
// asks. If a disk was lost in the middle of a founding, and then came back, founders may have
// agreed to two incarnations, and neither can leave term 0. The better proven wins, or else the lower.
func (n *Node) YieldsTo(m *Message) bool {
	if n.term > 0 || m.Term > 0 || n.Blank() || m.Standing == backend.Stale {
		return false
	}
	return m.Incarnation != n.incarnation && cmp.Or(cmp.Compare(m.Standing, n.saveStanding), cmp.Compare(n.incarnation, m.Incarnation)) > 0
}

// asking reports whether this founder is still waiting to hear that the group is new.
func (n *Node) asking() bool { return n.begun && n.term == 0 && n.standing == backend.Stale }

func (n *Node) askFounders() {
	unanswered := n.bystanders
	if len(unanswered) == 0 {
		unanswered = nil
		for i := range n.peers {
			if p := &n.peers[i]; !n.isSelf(p) && p.answer != granted {
				unanswered = append(unanswered, p.host)
			}
		}
	}
	if len(unanswered) == 0 {
		n.prove()
	} else if n.retry.due(n.host) {
		for _, host := range unanswered {
			n.askIfNew(host)
		}
	}
	n.quietUntil = n.host.Now
}

func (n *Node) askIfNew(host backend.HostID) {
	m := n.reply(host, MsgFound)
	m.Kind, m.Data = n.kind, backend.AppendMembership(nil, n.members)
	if n.called || !n.Blank() {
		m.Token = MakeReplica // if every founder could, two that were refused would remake each other for ever
	}
}

func (n *Node) onFound(m *Message) {
	if n.term > 0 && m.Incarnation == n.incarnation {
		n.tellIfRemoved(m.From) // or else a leader will soon speak to it
		return
	}
	if n.term > 0 || m.Kind != n.kind || !bytes.Equal(m.Data, backend.AppendMembership(nil, n.members)) {
		reply := n.Send(m.From, MsgFoundReply)
		reply.Incarnation, reply.Token = m.Incarnation, m.Boot
		reply.Reject = true
		return
	}
	// If several founders were called at once, each drew an incarnation. The lowest wins, until
	// some founder has heard all agree to one. That founder keeps it, and the others follow.
	final := m.Standing != backend.Stale
	if final {
		n.keepUntil = n.host.In(Timeout)
	}
	if n.Blank() && m.Incarnation != n.incarnation && (final || (n.host.Now >= n.keepUntil && m.Incarnation < n.incarnation)) {
		n.incarnation = m.Incarnation
		n.stateChanged()
		n.becomeFollower(0)
		n.resetPeers()
	}
	if m.Incarnation == n.incarnation && len(n.bystanders) == 0 {
		n.Send(m.From, MsgFoundReply).Token = m.Boot
	}
}

func (n *Node) onFoundReply(m *Message) {
	if n.term > 0 || m.Token != n.boot {
		return
	}
	if m.Reject {
		n.existsOn = m.From
	} else if n.asking() && n.existsOn == 0 {
		n.bystanders = slices.DeleteFunc(n.bystanders, func(host backend.HostID) bool { return host == m.From })
		if p := n.peer(m.From); p != nil {
			p.answer = granted
		}
		n.askFounders()
	}
}
