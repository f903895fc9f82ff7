package replica

import (
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/store"
)

// A replica comes into being in one of three ways: the application founds its group
// on this host, another founder asks this host to join in, or a leader invites it.
// It starts stale in each case, so a message never makes a voter that counts.

// tombstone is what remains of a replica that was removed from its group.
type tombstone struct {
	incarnation backend.Incarnation
	// index is a committed one at which this host was no member, or backend.Dissolved.
	index uint64
}

// Founding describes a group that is to be founded.
type Founding struct {
	Group    backend.GroupID
	Kind     string
	Founders []backend.HostID
	// Peers are all the other hosts that this one knows.
	Peers []backend.HostID
	// Random is a number drawn at random, for the incarnation.
	Random uint64
}

// Create starts to found a group. The task AwaitLeader follows it to its end.
func (s *Shard) Create(f Founding) error {
	if err := s.checkFounding(f.Kind, f.Founders); err != nil {
		return err
	}
	r := s.replicas[f.Group]
	_, removed := s.tombstones[f.Group]
	switch {
	case r == nil && s.leaving[f.Group] && !removed:
		return fmt.Errorf("a replica of group %d is still being deleted: %w", f.Group, ErrBusy)
	case r == nil && removed:
		return fmt.Errorf("group %d, which this host once held: %w", f.Group, ErrExists)
	case r == nil && s.store.HeldOnAnotherDisk(f.Group):
		return fmt.Errorf("%w, and it held group %d: %w", store.ErrDiskMissing, f.Group, ErrExists)
	case r == nil:
		r = s.start(raft.NewState(f.Group, backend.NewIncarnation(f.Random), f.Kind, 0, f.Founders), true)
		r.startedBy = s.host.ID
	case r.node.Blank() && r.startedBy == s.host.ID && !r.founds(f.Kind, raft.Founders(f.Founders)):
		r.withdraw()
		return fmt.Errorf("an earlier founding of group %d is being withdrawn: %w", f.Group, ErrBusy)
	case r.node.Term() > 0 || !r.founds(f.Kind, raft.Founders(f.Founders)):
		return fmt.Errorf("group %d, which this host holds: %w", f.Group, ErrExists)
	}
	// Three founders would all have to lose their disks to take an old group for a new
	// one. Fewer may have founded it and grown it since, so they ask everyone else too.
	var bystanders []backend.HostID
	if len(f.Founders) < 3 {
		bystanders = slices.DeleteFunc(slices.Clone(f.Peers), func(h backend.HostID) bool { return slices.Contains(f.Founders, h) })
	}
	r.node.Found(bystanders)
	s.touch(r)
	return nil
}

func (s *Shard) checkFounding(kind string, founders []backend.HostID) error {
	distinct := slices.Compact(slices.Sorted(slices.Values(founders)))
	switch {
	case findKind(s.config.Kinds, kind) == nil:
		return fmt.Errorf("kind %q is not in Config.Kinds: %w", kind, ErrInvalid)
	case !slices.Contains(founders, s.host.ID) || distinct[0] == 0 || len(distinct) != len(founders) || len(founders) > raft.MaxMembers:
		return fmt.Errorf("the founders must be at most %d distinct hosts, this one included: %w", raft.MaxMembers, ErrInvalid)
	}
	return nil
}

// AwaitLeader waits until the group has a leader.
func AwaitLeader() Task {
	return Task{step: func(r *replica, _ bool) (raft.Progress, error) {
		if r.node.Leader() == 0 {
			return raft.Waiting, nil
		}
		return raft.Done, nil
	}}
}

// giveUpFounding deletes a founder that is still in term 0.
func (r *replica) giveUpFounding(existsOn backend.HostID) {
	r.abandon(fmt.Errorf("group %d, which host %d knows: %w", r.group, existsOn, ErrExists))
	r.remove(0)
}

// founds reports whether the replica has this kind, and these members.
func (r *replica) founds(kind string, founders backend.Membership) bool {
	return r.kind == kind && slices.Equal(r.node.Members(), founders)
}

// isCorrectedBy reports whether the host that began this replica's founding now asks for another kind or other
// founders, as it does after it named a wrong one. A blank replica is as good as absent, so it may then be withdrawn.
func (r *replica) isCorrectedBy(m *raft.Message) bool {
	if m.Type != raft.MsgFound || m.Token != raft.MakeReplica || m.From != r.startedBy || !r.node.Blank() {
		return false
	}
	founders, err := backend.DecodeMembership(m.Data)
	return err == nil && !r.founds(m.Kind, founders)
}

// withdraw deletes a blank founder, to make room for another founding.
func (r *replica) withdraw() {
	r.abandon(fmt.Errorf("a later call has named another kind or other founders for group %d: %w", r.group, ErrInvalid))
	r.remove(0)
}

// receiveForAbsent answers for a group that has no replica here, or returns the one that the message makes.
func (s *Shard) receiveForAbsent(m *raft.Message) *replica {
	grave, removed := s.tombstones[m.Group]
	switch {
	case m.Type == raft.MsgFound && (!removed || m.Incarnation != grave.incarnation):
		return s.answerFounder(m, removed)
	case grave.index == backend.Dissolved:
		if m.Type != raft.MsgRemoved && m.Type != raft.MsgOtherHistory {
			answer := s.answerForAbsent(m, raft.MsgRemoved)
			answer.Incarnation, answer.Index = grave.incarnation, backend.Dissolved
		}
	case m.Type == raft.MsgInvite && s.store.HeldOnAnotherDisk(m.Group) && !s.host.Elapsed(raft.VolumeTime, 0):
		// Hosts that restart together may all lack their volumes. If each were refilled before the
		// next had stopped, the group would move to the disks beneath, and every volume be stale.
	case m.Type == raft.MsgInvite:
		outdated := grave.incarnation.Replaces(m.Incarnation) || (m.Incarnation == grave.incarnation && m.Index <= grave.index)
		if (!removed || !outdated) && !s.leaving[m.Group] && findKind(s.config.Kinds, m.Kind) != nil {
			delete(s.tombstones, m.Group)
			return s.start(raft.NewState(m.Group, m.Incarnation, m.Kind, m.Index, nil), true)
		}
	case m.Type.FromLeader():
		s.answerForAbsent(m, raft.MsgMissing)
	}
	return nil
}

// answerFounder says whether a group is new to this host, or returns a replica to do so if this host is a founder too.
func (s *Shard) answerFounder(m *raft.Message, heldOnce bool) *replica {
	members, err := backend.DecodeMembership(m.Data)
	if err != nil || s.leaving[m.Group] {
		return nil
	}
	// A missing disk shows that the group is not new, unless the asker has already heard
	// every founder agree that it is. The disk was then lost during this very founding.
	known := heldOnce || (s.store.HeldOnAnotherDisk(m.Group) && m.Standing == backend.Stale)
	if _, founder := members.Find(s.host.ID); known || !founder {
		answer := s.answerForAbsent(m, raft.MsgFoundReply)
		answer.Token, answer.Reject = m.Boot, known
		return nil
	}
	founders := make([]backend.HostID, len(members))
	for i, member := range members {
		founders[i] = member.Host
	}
	if m.Token != raft.MakeReplica || s.checkFounding(m.Kind, founders) != nil {
		return nil
	}
	r := s.start(raft.NewState(m.Group, m.Incarnation, m.Kind, 0, founders), true)
	r.startedBy = m.From
	r.node.JoinFounding()
	return r
}

func (s *Shard) answerForAbsent(m *raft.Message, t raft.Type) *raft.Message {
	answer := s.host.Outbox.Add(m.From)
	answer.Type, answer.From = t, s.host.ID
	answer.Group, answer.Incarnation = m.Group, m.Incarnation
	return answer
}
