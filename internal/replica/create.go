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
			raft.Dissolution().Pack(s.host.Envelope(m.From, m.Group, grave.incarnation))
		}
	case m.Type == raft.MsgInvite:
		invite := m.Invite()
		outdated := s.recoveries.Replaces(m.Group, grave.incarnation, m.Incarnation) || (m.Incarnation == grave.incarnation && invite.Since <= grave.index)
		if (!removed || !outdated) && !s.leaving[m.Group] && findKind(s.config.Kinds, invite.Kind) != nil {
			delete(s.tombstones, m.Group)
			return s.start(raft.NewState(m.Group, m.Incarnation, invite.Kind, invite.Since), true)
		}
	case m.Type == raft.MsgProbe && removed && m.Incarnation == grave.incarnation:
		answer := raft.RecoveryProbeReply{Number: m.RecoveryProbe().Number, Left: true, Last: backend.Position{Index: grave.index}}
		answer.Pack(s.host.Envelope(m.From, m.Group, m.Incarnation))
	case m.Type.FromLeader():
		s.host.Envelope(m.From, m.Group, m.Incarnation).Type = raft.MsgMissing
	}
	return nil
}
