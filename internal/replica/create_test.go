package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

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
		if err := create(s, 1, 1).err; !errors.Is(err, ErrExists) {
			t.Errorf("after an invitation %s, founding the group gives %v", tc.name, err)
		}
	}
}

// The deletion closes the state machine, which would take the files of its successor with it.
func TestNoReplicaIsMadeWhileItsPredecessorIsBeingDeleted(t *testing.T) {
	c := newTrio(t)
	s, incarnation := c.hosts[2].shard, c.replica(3).node.Incarnation()
	c.replica(3).remove(0)
	s.Receive(&raft.Message{Type: raft.MsgInvite, Group: 1, From: 1, Term: 1, Kind: blankKind.Name, Incarnation: incarnation})
	if founding := create(s, 1, 3); founding.ended || c.replica(3) != nil {
		t.Fatalf("founding gives %+v, and there is a replica: %v", founding, c.replica(3) != nil)
	}
}

func TestAFoundingNeedsAKnownKindAndDistinctFoundersWithAddresses(t *testing.T) {
	s := newDistant(t, 1).shard
	s.host.AddressOf = func(host backend.HostID) string { return map[bool]string{true: "known"}[host != 99] }
	var crowd []backend.HostID
	for host := range backend.HostID(raft.MaxMembers + 1) {
		crowd = append(crowd, host+1)
	}
	propose(s, Founding{Group: 1, Kind: "other", Founders: []backend.HostID{1}}).want(t, ErrInvalid)
	for _, founders := range [][]backend.HostID{nil, {2, 3}, {2, 1}, {1, 0}, {1, 2, 1}, {1, 99}, crowd} {
		if founding := create(s, 1, founders...); !errors.Is(founding.err, ErrInvalid) {
			t.Errorf("the founders %v give %+v", founders, founding)
		}
	}
}

func TestAFoundingThatDiffersReplacesTheOneUnderWayUntilThatHasAnEntry(t *testing.T) {
	for name, differ := range map[string]func(*Founding){
		"kind":     func(f *Founding) { f.Kind = "other" },
		"level":    func(f *Founding) { f.Level.Protocol = 2 },
		"founders": func(f *Founding) { f.Founders = f.Founders[:2] },
	} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", late: ", late), func(t *testing.T) {
				c := emptyTrio(t)
				c.run(blankKind, Kind{Name: "other", New: blankKind.New})
				c.hold = func(m *raft.Message) bool { return len(m.Entries) > 0 || (!late && m.Type == raft.MsgSnapshot) }
				first, same := c.create(1, 2, 3), c.create(1, 2, 3)
				c.pass(300 * time.Millisecond)
				f := Founding{Group: 1, Kind: blankKind.Name, Founders: []backend.HostID{1, 2, 3}, Random: 99}
				differ(&f)
				second := propose(c.hosts[0].shard, f)
				c.hold = nil
				c.pass(2 * time.Second)
				wantFirst, wantSecond := ErrInvalid, error(nil)
				if late {
					wantFirst, wantSecond = nil, ErrExists
				}
				first.want(t, wantFirst)
				same.want(t, wantFirst)
				second.want(t, wantSecond)
				if st := c.replica(2).status(); (st.Kind == f.Kind && st.Level.Covers(f.Level) && len(st.Members) == len(f.Founders)) == late {
					t.Errorf("the group is %+v", st)
				}
			})
		}
	}
}

// Its disk was restored from the time of a founding that lost. The founding that won has since been dissolved.
func TestABlankFounderGivesUpOnceItHearsThatItsGroupWasDissolved(t *testing.T) {
	c := emptyTrio(t)
	c.restartAsFounder(t, 1, 5, backend.Unproven)
	c.deliver(raft.Message{Type: raft.MsgRemoved, Group: 1, From: 2, To: 1, Incarnation: 6, Index: backend.Dissolved})
	if c.replica(1) != nil {
		t.Fatal("it goes on waiting")
	}
}
