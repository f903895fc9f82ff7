package replica

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/statemachine"
)

func TestAWriteAtTheVeryIndexThatAStateMachineHasKeptIsNotAcknowledged(t *testing.T) {
	c, _ := newRecordingTrio(t)
	r := c.replica(1)
	ahead := machine.Stamp{
		History:  machine.History{Cluster: r.shard.store.ClusterID(), Group: 1, Incarnation: r.node.Incarnation()},
		Position: backend.Position{Index: r.node.Last() + 1, Term: 1},
	}
	*r.machine.Kind() = Kind{
		Name:     blankKind.Name,
		Open:     func(backend.GroupID) (StateMachine, statemachine.Stamp, error) { return blank{}, ahead.Encode(), nil },
		SetAside: func(backend.GroupID) error { return nil },
	}
	must(t, errors.Join(r.machine.Close(false), r.machine.Open()))
	c.writeThrough(1, "pay").wantUnknown(t)
}

func TestAMalformedCommandNeverReachesTheStateMachine(t *testing.T) {
	if _, err := NewProposal(1, Request{ID: RequestID{Client: 1}}, nil); !errors.Is(err, ErrInvalid) {
		t.Errorf("an id without a Seq gives %v", err)
	}
	c, machine := newRecordingTrio(t)
	a := &answer{}
	p := a.proposal("pay")
	p.entry.Data[0] = 0xfe // These are unknown flags, and no request id.
	c.hosts[0].shard.Propose(p)
	c.settle()
	if machine.want(t); !errors.Is(a.err, ErrInvalid) {
		t.Fatalf("it ended with %+v", *a)
	}
}
