package replica

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// The tombstone is all that keeps this host from helping to found the group again.
func TestOnlyALaterInvitationEndsATombstone(t *testing.T) {
	founded := backend.NewIncarnation(5)
	recovered := founded.Recovered(6)
	for _, tc := range []struct {
		name        string
		incarnation backend.Incarnation
		index       uint64
		taken       bool
	}{
		{"from before the removal", recovered, 9, false},
		{"at the removal", recovered, 10, false},
		{"after the removal", recovered, 11, true},
		{"from before the recovery", founded, 11, false},
		{"after another recovery", recovered.Recovered(7), 1, true},
	} {
		s := newDistant(t, 1).shard
		s.Restart(backend.Replica{State: backend.State{Group: 1, Incarnation: recovered, Removed: 10}})
		s.Receive(&raft.Message{Type: raft.MsgInvite, Group: 1, From: 2, Term: 3, Kind: blankKind.Name, Incarnation: tc.incarnation, Index: tc.index})
		if taken := s.replicas[1] != nil; taken != tc.taken {
			t.Errorf("an invitation %s is taken: %v", tc.name, taken)
		}
		if err := s.Create(Founding{Group: 1, Kind: blankKind.Name, Founders: []backend.HostID{1}}); !errors.Is(err, ErrExists) {
			t.Errorf("after an invitation %s, founding the group gives %v", tc.name, err)
		}
	}
}

// The deletion closes the state machine, which would take the files of its successor with it.
func TestNoReplicaIsMadeWhileItsPredecessorIsBeingDeleted(t *testing.T) {
	founders := []backend.HostID{1, 2, 3}
	c := newTrio(t)
	s, incarnation := c.hosts[2].shard, c.replica(3).node.Incarnation()
	c.replica(3).remove(0)
	s.Receive(&raft.Message{Type: raft.MsgInvite, Group: 1, From: 1, Term: 1, Kind: blankKind.Name, Incarnation: incarnation})
	s.Receive(&raft.Message{
		Type: raft.MsgFound, Group: 1, From: 1, Kind: blankKind.Name, Incarnation: incarnation,
		Token: raft.MakeReplica, Data: backend.AppendMembership(nil, raft.Founders(founders)),
	})
	if err := s.Create(Founding{Group: 1, Kind: blankKind.Name, Founders: founders}); !errors.Is(err, ErrBusy) || c.replica(3) != nil {
		t.Fatalf("founding gives %v, and there is a replica: %v", err, c.replica(3) != nil)
	}
}

func TestAFoundingNeedsAKnownKindAndTheSameDistinctFounders(t *testing.T) {
	s := newDistant(t, 1).shard
	found := func(kind string, founders ...backend.HostID) error {
		return s.Create(Founding{Group: 1, Kind: kind, Founders: founders})
	}
	kind := blankKind.Name
	for i, err := range []error{found("other", 1), found(kind), found(kind, 2, 3), found(kind, 0, 1), found(kind, 1, 2, 1)} {
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("mistake %d gives %v", i, err)
		}
	}
	if first, second := found(kind, 1, 2, 3), found(kind, 1, 2, 4); first != nil || !errors.Is(second, ErrNotApplied) {
		t.Errorf("two foundings that differ give %v and %v", first, second)
	}
}

func TestAFoundingOfAnotherKindDoesNotPassForTheOneUnderWay(t *testing.T) {
	s, founders := newDistant(t, 1).shard, []backend.HostID{1, 2, 3}
	s.config.Kinds = append(s.config.Kinds, Kind{Name: "other", New: blankKind.New})
	first := s.Create(Founding{Group: 1, Kind: blankKind.Name, Founders: founders})
	if second := s.Create(Founding{Group: 1, Kind: "other", Founders: founders}); first != nil || !errors.Is(second, ErrNotApplied) {
		t.Errorf("the foundings give %v and %v", first, second)
	}
}

// Its disk was restored from the time of a founding that lost. The founding that won has since been dissolved.
func TestAFounderInTermZeroGivesUpOnceItHearsThatItsGroupWasDissolved(t *testing.T) {
	d := newDistant(t, 1)
	stored := raft.NewState(1, backend.NewIncarnation(5), blankKind.Name, 0, []backend.HostID{1, 2, 3})
	stored.Standing = backend.Unproven
	d.shard.Restart(stored)
	d.shard.Receive(&raft.Message{Type: raft.MsgRemoved, Group: 1, From: 2, Incarnation: backend.NewIncarnation(6), Index: backend.Dissolved})
	if d.shard.replicas[1] != nil {
		t.Fatal("it goes on asking for votes")
	}
}
