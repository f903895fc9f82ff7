package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// restingBeats is how many heartbeat intervals lie between a resting group's heartbeats.
const restingBeats = 3

// leading is the state of a leader. It starts afresh with each term.
type leading struct {
	// resting means that nothing has been written for a while, and nothing but
	// routine heartbeats has happened since the last of them.
	resting   bool
	termStart uint64 // the index of this term's first entry
	// announceAt is an entry whose commit the followers should hear of at once.
	// Otherwise they hear of commits with the next append or heartbeat.
	announceAt uint64
	// settled is the commit index of between a half and a whole election timeout ago.
	settled, nextSettled uint64
	settledAt            time.Duration
	// due is where the log ended then. If that is not committed by now, the quorum is stuck.
	due, nextDue uint64
	handover     handover
	// offered is the index of the last snapshot that was offered to a peer which answers.
	offered uint64
}

func (n *Node) becomeLeader() {
	n.role = leader
	n.setLeader(n.host.ID)
	n.leading = leading{termStart: n.log.last + 1, nextSettled: n.commit, settledAt: n.host.Now}
	for i := range n.peers {
		p := &n.peers[i]
		p.mode, p.match, p.next, p.prod, p.heardAt = streaming, 0, n.termStart, false, n.host.Now
	}
	if n.log.last == 0 {
		// Replicas that join later learn the founders from the log.
		n.appendOwn(backend.EntryMembers, backend.FirstLevel, backend.AppendMembership(nil, n.members))
	} else {
		n.appendOwn(backend.EntryNoop, backend.FirstLevel, nil)
	}
}

// Accepting reports whether Propose would append now. A leader that is handing
// over does not: its caller holds proposals for whoever leads next.
func (n *Node) Accepting() bool { return n.role == leader && !n.handover.holding }

// Propose appends an entry, and returns where. The node must be Accepting, and
// the entry's level active.
func (n *Node) Propose(kind backend.EntryKind, level backend.Level, data []byte) backend.Position {
	n.append(backend.Entry{Index: n.log.last + 1, Term: n.term, Kind: kind, Level: level, Data: data})
	return backend.Position{Index: n.log.last, Term: n.term}
}

// appendOwn appends an entry of the protocol's own.
func (n *Node) appendOwn(kind backend.EntryKind, level backend.Level, data []byte) {
	n.announceAt = n.Propose(kind, level, data).Index
}

// Established reports whether the leader has committed in its own term. Until
// then it does not know what its predecessors committed.
func (n *Node) Established() bool { return n.commit >= n.termStart }

// mayReconfigure reports whether a membership or level entry may be appended. They go one at a time.
func (n *Node) mayReconfigure() bool {
	return n.Accepting() && n.Established() && n.log.lastChange() <= n.commit
}

func (n *Node) flushLeader() {
	n.resting = false
	n.observeSelf()
	n.advanceCommit()
	if n.Accepting() {
		n.admitRejoiners()
	}
	if n.mayReconfigure() && !n.leaveJoint() {
		n.activateLevel()
	}
	n.confirmReads()
	for i := range n.peers {
		if p := &n.peers[i]; !n.isSelf(p) {
			n.replicate(p)
		}
	}
	n.advanceHandover()
}

func (n *Node) advanceCommit() {
	// Counting replicas only ever commits an entry of this term (Raft, figure 8).
	floor := max(n.commit, n.termStart-1)
	if floor == n.log.last {
		return
	}
	index := n.quorumValue(floor, func(p *peer) uint64 { return p.match })
	if index == floor {
		return
	}
	before := n.commit
	n.commit = index
	if change := n.log.lastMembersChange(); before < change && change <= index {
		for _, m := range n.log.membersAt(before) {
			n.tellIfRemoved(m.Host)
		}
	}
	if before < n.termStart || (before < n.announceAt && n.announceAt <= index) {
		n.broadcastHeartbeat()
	}
}

func (n *Node) tickLeader(beat bool) {
	if n.resting && n.host.Beats%restingBeats != 0 && !n.host.Leaving {
		return
	}
	n.resting = false
	n.observeSelf()
	n.tickHandover()
	if !beat {
		return
	}
	now, timeout := n.host.Now, n.host.ElectionTimeout
	if !n.quorum(func(p *peer) bool { return now-p.heardAt < timeout }) {
		n.becomeFollower(0)
		return
	}
	if now-n.settledAt >= timeout/2 {
		n.settled, n.nextSettled, n.settledAt = n.nextSettled, n.commit, now
		n.due, n.nextDue = n.nextDue, n.log.last
	}
	for i := range n.peers {
		p := &n.peers[i]
		if !n.isSelf(p) && !n.inTouch(p) {
			n.heartbeat(p)
		}
		n.watch(p)
	}
	n.resting = n.settled == n.log.last && n.peer(n.host.ID) != nil && n.Calm()
}

// inTouch reports whether appends are doing this heartbeat's work: the peer has
// just acknowledged one. Every third is sent regardless, to learn what it has applied.
func (n *Node) inTouch(p *peer) bool {
	return n.host.Beats%restingBeats != 0 && len(n.questions) == 0 && n.host.Now < p.busyUntil
}

func (n *Node) broadcastHeartbeat() {
	for i := range n.peers {
		if p := &n.peers[i]; !n.isSelf(p) {
			n.heartbeat(p)
		}
	}
}

func (n *Node) heartbeat(p *peer) {
	m := n.Send(p.host, MsgHeartbeat)
	m.Commit, m.Token = n.commit, n.readRound
}

func (n *Node) onHeartbeatReply(p *peer, m *Message) {
	n.observe(p, m)
	p.applied = max(p.applied, m.Index)
	if m.Token <= n.readRound {
		p.readRound = max(p.readRound, m.Token)
	}
}
