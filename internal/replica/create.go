package replica

import (
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A replica is created in one of two ways: this host bootstraps its group (founding.go), or a leader invites it. Either
// way it counts in no quorum at first (it is stale), so a message alone never creates a voter that counts.

// nextBoot returns the number that will identify the start (boot) of a group's next replica on this host. It differs
// from that of every earlier replica, so that a new replica is never mistaken for one that was deleted.
func (s *Shard) nextBoot(group backend.GroupID) uint64 { return s.config.Boot + s.deleted[group] }

// receiveForAbsent handles a message for a group that has no replica here. If the message is a valid invitation, it
// creates the replica and returns it. Otherwise it returns nil.
func (s *Shard) receiveForAbsent(m *raft.Message) *replica {
	grave, removed := s.tombstones.Get(m.Group)
	switch {
	case grave.Index == backend.Dissolved:
		if m.Type != raft.MsgRemoved && m.Type != raft.MsgOtherHistory {
			raft.Dissolution().Pack(s.host.Envelope(m.From, m.Group, grave.Incarnation))
		}
	case m.Type == raft.MsgInvite:
		invite := m.Invite()
		outdated := s.recoveries.Replaces(m.Group, grave.Incarnation, m.Incarnation) || (m.Incarnation == grave.Incarnation && invite.Since <= grave.Index)
		if (!removed || !outdated) && !s.leaving[m.Group] && findKind(s.config.Kinds, invite.Kind) != nil {
			s.tombstones.Take(m.Group)
			return s.start(raft.NewState(m.Group, m.Incarnation, invite.Kind, invite.Since), true)
		}
	case m.Type == raft.MsgProbe && removed && m.Incarnation == grave.Incarnation:
		answer := raft.RecoveryProbeReply{Number: m.RecoveryProbe().Number, Left: true, Last: backend.Position{Index: grave.Index}}
		answer.Pack(s.host.Envelope(m.From, m.Group, m.Incarnation))
	case m.Type.FromLeader():
		s.host.Envelope(m.From, m.Group, m.Incarnation).Type = raft.MsgMissing
	}
	return nil
}
