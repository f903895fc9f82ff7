package raft

import (
	"cmp"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// handover is a planned change of leader. First the successor applies what was
// committed when it began, while writes go on. Only then are proposals held, for
// as long as it takes to sync the last entries and to hold one election.
type handover struct {
	to       backend.HostID
	fitness  Fitness // the successor's, when it was chosen
	goal     uint64
	holding  bool
	told     bool
	deadline time.Duration // to give up; or, with no successor, to try again
}

// HandOver starts to pass leadership to a voter, or with 0 to the best. It
// reports false if that voter, or the group, is not ready.
func (n *Node) HandOver(to backend.HostID) bool {
	if n.role != leader || n.handover.to != 0 {
		return false
	}
	if to == 0 {
		return n.startHandover(n.successor(Draining))
	}
	p := n.peer(to)
	return p != nil && n.maySucceed(p) && p.fitness <= n.host.Fitness && n.startHandover(p)
}

// SetDamaged says whether the replica cannot apply for want of something unreadable. It
// still votes and acknowledges, but it is not healthy, and it leads only if nobody else can.
func (n *Node) SetDamaged(damaged bool) { n.damaged = damaged }

func (n *Node) fitness() Fitness {
	if n.damaged {
		return Damaged
	}
	return n.host.Fitness
}

// HandingOver reports whether a handover is under way.
func (n *Node) HandingOver() bool { return n.handover.to != 0 }

// HasOtherVoters reports whether anyone else could lead.
func (n *Node) HasOtherVoters() bool {
	for _, m := range n.members {
		if m.Host != n.host.ID && m.Role != backend.Learner {
			return true
		}
	}
	return false
}

func (n *Node) maySucceed(p *peer) bool {
	return !n.isSelf(p) && p.role == backend.Voter && n.healthy(p)
}

// successor returns the best voter that is fitter than limit, or nil.
func (n *Node) successor(limit Fitness) (best *peer) {
	lag := func(p *peer) uint64 { return min(1, n.commit-min(n.commit, p.match)) }
	for i := range n.peers {
		p := &n.peers[i]
		if !n.maySucceed(p) || p.fitness >= limit {
			continue
		}
		if best == nil || cmp.Or(
			cmp.Compare(p.fitness, best.fitness),
			cmp.Compare(lag(p), lag(best)),
			cmp.Compare(n.rank(p.host), n.rank(best.host)),
		) < 0 {
			best = p
		}
	}
	return best
}

func (n *Node) startHandover(p *peer) bool {
	// The successor skips the pre-vote, so only proven voters will count for it.
	if p == nil || !n.Established() ||
		!n.quorum(func(p *peer) bool { return p.standing == backend.Proven && n.answers(p) }) {
		return false
	}
	n.resting = false
	n.handover = handover{to: p.host, fitness: p.fitness, goal: n.commit, deadline: n.host.Now + n.host.ElectionTimeout}
	p.applied = 0 // so that it must answer afresh, and say how fit it is now
	n.heartbeat(p)
	return true
}

// tickHandover keeps a handover moving, or starts one if this host should not lead.
func (n *Node) tickHandover() {
	h := &n.handover
	if h.to != 0 {
		if p := n.peer(h.to); p != nil && !h.holding {
			n.heartbeat(p) // its reply says how far it has applied
		}
		h.told = false
		return
	}
	if n.host.Now < h.deadline {
		return
	}
	if n.peer(n.host.ID) == nil && n.log.lastMembersChange() <= n.commit {
		n.startHandover(n.successor(Draining + 1)) // it has removed itself
	} else if n.host.Leaving || n.damaged || n.replaying() {
		n.startHandover(n.successor(n.fitness()))
	}
}

// replaying reports whether this leader was elected before its state machine had been
// brought back from the disk. Until then it can commit writes, but answer none.
func (n *Node) replaying() bool {
	return n.applied+1 < min(n.termStart, n.log.firstInMemory())
}

func (n *Node) advanceHandover() {
	h := &n.handover
	if h.to == 0 {
		return
	}
	p := n.peer(h.to)
	if p == nil || p.role != backend.Voter || !n.answers(p) || p.fitness > h.fitness || n.host.Now >= h.deadline {
		*h = handover{deadline: n.host.Now + n.host.HeartbeatInterval()}
		return
	}
	if !h.holding && min(p.match, p.applied) >= h.goal {
		h.holding, h.deadline = true, n.host.Now+n.host.ElectionTimeout/2
	}
	if h.holding && !h.told && min(p.match, n.commit) == n.log.last {
		h.told = true
		n.Send(h.to, MsgTakeOver).Commit = n.commit
	}
}

func (n *Node) onTakeOver() {
	if n.standing == backend.Proven && n.mayCampaign() {
		n.cause = CauseHandover
		n.resetPeers()
		n.startElection()
	}
}
