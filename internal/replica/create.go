package replica

import (
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A replica comes into being in one of two ways: this host proposes its group (founding.go),
// or a leader invites it. It starts stale in each case, so a message never makes a voter that counts.

// tombstone is what remains of a replica that was removed from its group.
type tombstone struct {
	incarnation backend.Incarnation
	// index is a committed one at which this host was no member, or backend.Dissolved.
	index uint64
}

// WasRemoved reports whether this host has a tombstone of a group.
func (s *Shard) WasRemoved(group backend.GroupID) bool {
	_, removed := s.tombstones[group]
	return removed
}

// nextBoot returns the boot of a group's next replica on this host. It differs from that of
// every earlier one, so that a replica is never taken for one that was deleted.
func (s *Shard) nextBoot(group backend.GroupID) uint64 { return s.config.Boot + s.deleted[group] }

// receiveForAbsent answers for a group that has no replica here, or returns the one that the message makes.
func (s *Shard) receiveForAbsent(m *raft.Message) *replica {
	grave, removed := s.tombstones[m.Group]
	switch {
	case grave.index == backend.Dissolved:
		if m.Type != raft.MsgRemoved && m.Type != raft.MsgOtherHistory {
			answer := s.send(m.From, raft.MsgRemoved, m.Group, grave.incarnation)
			answer.Index = backend.Dissolved
		}
	case m.Type == raft.MsgInvite:
		outdated := s.recoveries.Replaces(m.Group, grave.incarnation, m.Incarnation) || (m.Incarnation == grave.incarnation && m.Index <= grave.index)
		if (!removed || !outdated) && !s.leaving[m.Group] && findKind(s.config.Kinds, m.Kind) != nil {
			delete(s.tombstones, m.Group)
			return s.start(raft.NewState(m.Group, m.Incarnation, m.Kind, m.Index), true)
		}
	case m.Type == raft.MsgProbe && removed && m.Incarnation == grave.incarnation:
		answer := s.send(m.From, raft.MsgProbeReply, m.Group, m.Incarnation)
		answer.Token, answer.Reject, answer.Index = m.Token, true, grave.index
	case m.Type.FromLeader():
		s.send(m.From, raft.MsgMissing, m.Group, m.Incarnation)
	}
	return nil
}

// send queues a message that comes from this host, and from none of its replicas.
func (s *Shard) send(to backend.HostID, t raft.Type, group backend.GroupID, incarnation backend.Incarnation) *raft.Message {
	m := s.host.Outbox.Add(to)
	m.Type, m.From = t, s.host.ID
	m.Group, m.Incarnation = group, incarnation
	return m
}
