package raft

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/leadership"
)

// This file connects a node to package leadership (the policy), which decides who should lead. The node gives the
// policy a view of its group, and carries out the policy's verdict. No safety rule depends on either step.

// Verdict is a decision of the leadership policy, such as to stay leader, transfer the leadership or resign.
type Verdict = leadership.Verdict

// Processor tells the policy how slow or starved its host is.
type Processor = leadership.Processor

// Fitness is how well placed a host is to lead. Lower is better.
type Fitness = leadership.Fitness

// The degrees of fitness, which package leadership explains.
const (
	Fit       = leadership.Fit
	Copying   = leadership.Copying
	Stalled   = leadership.Stalled
	Full      = leadership.Full
	Draining  = leadership.Draining
	Damaged   = leadership.Damaged
	Probation = leadership.Probation
)

// fitness returns how well placed this replica is to lead.
func (n *Node) fitness() Fitness {
	switch {
	case n.damaged:
		return Damaged
	case n.onProbation && n.host.Fitness != Full: // A leader must know of a full disk: see room.go.
		return Probation
	case n.applied < n.log.snapshot.Index || n.host.Policy.Blamed():
		return max(n.host.Fitness, Stalled)
	}
	return n.host.Fitness
}

// SetDamaged says whether the replica cannot apply entries, because something is unreadable or its state machine has failed.
// A damaged replica still votes and acknowledges, but it is not healthy, and it leads only if no other can.
func (n *Node) SetDamaged(damaged bool) { n.damaged = damaged }

// SetProbation says whether the replica's state is not trusted yet. Such a replica is healthy, but it leads only if no other can.
func (n *Node) SetProbation(onProbation bool) { n.onProbation = onProbation }

// view describes the group to the leadership policy. All of a host's nodes fill the same View, so it is valid only
// until the next call. Every leader calls it ten times per election timeout, so it sets each field in place, and copies
// no struct.
func (n *Node) view() *leadership.View {
	v := &n.host.view
	v.Group, v.Origin, v.Voters = &n.policy, n.origin(), (*voterSets)(n)
	v.Replica, v.Membership = &n.career, n.members
	v.Beat, v.JustSettled = false, false
	v.HostFitness, v.Fitness = n.host.Fitness, n.fitness()
	v.Votes = n.votes()
	v.Removed = !v.Votes && n.MembersCommitted()
	v.RejoinOverdue = n.rejoinsDue != 0 && n.host.Now >= n.rejoinsDue
	v.TermStart, v.Last, v.Synced, v.Applied = n.termStart, n.log.last, n.log.synced, n.applied
	v.Commit, v.Settled, v.CommittedAt = n.commit, n.commits.settled, n.commits.movedAt
	v.Successor, v.Terms = n.handover.to, n.handover.terms
	v.FirstInRank = n.firstInRank()
	v.Members = slices.Grow(v.Members[:0], len(n.peers))[:len(n.peers)]
	for i := range n.peers {
		p, m := &n.peers[i], &v.Members[i]
		m.Record, m.Host, m.Self, m.Role, m.Fitness = &p.record, p.host, n.isSelf(p), p.role, p.fitness
		m.HeardAt, m.Synced, m.Applied = p.heardAt, p.match, p.applied
		m.Answers, m.InStep, m.MaySucceed = n.answers(p), n.inStep(p), n.maySucceed(p)
		m.VouchedLater, m.AnsweredRehearsal = p.vouchedLater(), p.answer != silent
	}
	return v
}

func (n *Node) origin() leadership.Origin {
	return leadership.Origin{Group: n.group, Incarnation: n.incarnation, Term: n.term, Boot: n.boot}
}

// voterSets tells the policy whether a set of the node's peers is a quorum or a majority.
type voterSets Node

func (v *voterSets) IsQuorum(set leadership.Set) bool {
	return (*Node)(v).quorum(func(p *peer) bool { return v.has(set, p.host) })
}

func (v *voterSets) IsMajority(set leadership.Set) bool {
	return majority(v.members, func(host backend.HostID) bool { return v.has(set, host) })
}

func (v *voterSets) has(set leadership.Set, host backend.HostID) bool {
	for i := range v.peers {
		if v.peers[i].host == host {
			return set&(1<<i) != 0
		}
	}
	return false
}

// obey carries out the policy's verdict on this leader.
func (n *Node) obey(verdict leadership.Verdict) {
	switch {
	case verdict.Action == leadership.Stay:
		return
	case verdict.Action == leadership.Resign:
		n.resignFor(verdict.To)
	case n.HandingOver():
		n.handover.terms = verdict.Terms
	case !n.permitted():
		return
	default:
		n.handover.begin(n.host, n.peer(verdict.To), n.commit, verdict.Terms)
	}
	if n.host.OnVerdict != nil {
		n.host.OnVerdict(n.group, verdict)
	}
}

// distrustsLeader reports whether this follower would rather have another leader. It goes on following meanwhile.
func (n *Node) distrustsLeader() bool {
	return n.host.Policy.JudgeLeader(&n.policy).Action == leadership.Distrust
}

// watchLeader tells the policy whether a message from the leader shows that the leader is receiving this follower's
// replies.
func (n *Node) watchLeader(m *Message) {
	policy := n.host.Policy
	switch {
	case m.Commit > n.leaderCommit || n.acks.last <= n.leaderCommit:
		policy.LeaderKeepsUp(&n.policy)
	case m.Type == MsgAppend && len(m.Entries) == 0 && m.Index <= n.acks.last:
		policy.LeaderAsksAgain(&n.policy)
	}
	if m.Type == MsgHeartbeat {
		policy.NoteHeartbeat(&n.policy, m.Heartbeat().Unheard)
	}
}

// noteReport passes a follower's report to this leader's policy.
func (n *Node) noteReport(from *peer, report leadership.Report) {
	h := n.host
	h.Policy.NoteFollowerStrain(&n.policy, report)
	if report.PartitionedHost == 0 {
		return
	}
	if cutOff := n.peer(report.PartitionedHost); cutOff != nil {
		h.Policy.NoteHelper(&from.record, report, n.answers(cutOff), h.Now < h.OverloadedUntil)
	}
}

// noteStranded is called for messages that a member sends only when it misses or distrusts its leader. If this replica
// still follows a leader, the sender may be partially partitioned from that leader.
func (n *Node) noteStranded(host backend.HostID) {
	if _, member := n.members.Find(host); member && n.role == follower && n.leader != 0 && host != n.leader {
		n.host.Policy.NotePartitioned(&n.policy, n.origin(), host)
	}
}

// PathFailing reports that the network path to a host carries entries badly or not at all. The caller must tell the
// host's Policy first.
func (n *Node) PathFailing(host backend.HostID) {
	if n.role != leader && n.leader == host {
		n.host.Policy.LeaderPathFailing(&n.policy)
		n.changed = true
	} else if n.role == leader && n.peer(host) != nil {
		n.host.Policy.MemberPathFailing(n.view(), host)
	}
}

// Strained tells the policy that writes are queueing, or that one has timed out, with the given number of bytes in
// flight. A follower passes this on to its leader in each heartbeat reply.
func (n *Node) Strained(bytes int) { n.host.Policy.Strained(&n.policy, bytes) }

// WriteGivenUp tells the leader's policy that a write in flight has timed out, here or at a follower. A follower sends
// the notice on the connection that carries writes, so that it arrives after the write.
func (n *Node) WriteGivenUp() {
	if n.role == leader {
		n.host.Policy.WriteGivenUp(&n.policy)
	} else if n.leader != 0 {
		WriteGivenUp{}.Pack(n.Envelope(n.leader))
	}
}

// SendProbe sends the padding with which the leadership policy tests or times the network path to a host.
func (h *Host) SendProbe(probe leadership.Probe) {
	m := h.Envelope(probe.To, probe.Origin.Group, probe.Origin.Incarnation)
	PathProbe{Timing: probe.Timing, Outbound: true}.Pack(m)
	if probe.Timing == 0 { // A timing can outlive the term and the replica that began it.
		m.Term, m.Boot = probe.Origin.Term, probe.Origin.Boot
	}
}

// TakePadding sends another host's path probe back, or tells the policy that one of this host's own probes has
// returned.
func (h *Host) TakePadding(m *Message) {
	if probe := m.PathProbe(); probe.Outbound {
		PathProbe{Timing: probe.Timing}.Pack(h.Envelope(m.From, m.Group, m.Incarnation))
	} else {
		h.Policy.ProbeReturned(m.From, probe.Timing)
	}
}

// NoteTraffic counts a message that was sent or received.
func (h *Host) NoteTraffic(m *Message) {
	if !m.IsPadding() {
		h.Policy.NoteTraffic(SizeOf(m.Entries) + len(m.Data))
	}
}
