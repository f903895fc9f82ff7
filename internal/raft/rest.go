package raft

import "github.com/afloat-raft/afloat/backend"

// Rest reports whether Flush would find nothing to do, even though the node has handled a timer tick, a heartbeat or a
// heartbeat reply. The owner may then skip Flush, which is most of what an idle group costs at the protocol levels that
// do not let it quiesce (below LevelSleep).
func (n *Node) Rest() bool {
	rests := !n.halted() && n.leader != 0 && n.permit == permitLacking && n.isSettled() && !n.versions.unsaved()
	if n.role == leader {
		rests = rests && n.leaderRests()
	} else {
		rests = rests && n.role == follower && n.trial.version == 0 && !n.distrustsLeader()
	}
	n.changed = n.changed && !rests
	return rests
}

func (n *Node) leaderRests() bool {
	if levels := n.Levels(); !n.Established() || len(n.rounds.waiting) > 0 || levels.Pending != levels.Active {
		return false
	}
	for i := range n.peers {
		p := &n.peers[i]
		lacksAcceptance := p.standing != backend.Stale && p.accepted && !n.accepted(p.host)
		if n.answers(p) && (p.prod && !n.isSelf(p) || lacksAcceptance || !n.lacksNothing(p)) {
			return false
		}
	}
	return true
}
