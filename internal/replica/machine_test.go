package replica

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// An empty replica may learn its leader's term from a candidate, before that leader speaks to it.
func TestAStateMachineThatHasOutlivedItsLogFollowsNoLeaderOfItsOwnTerm(t *testing.T) {
	d := newDistant(t, 2)
	d.shard.config.Kinds = []Kind{{Name: "kept", Open: func(backend.GroupID) (StateMachine, uint64, error) { return blank{}, 7, nil }}}
	stored := raft.NewState(1, 1, "kept", 0, nil)
	stored.Term = 3
	r := d.shard.start(stored, true)
	for range 10 {
		d.shard.Receive(&raft.Message{
			Type: raft.MsgAppend, Group: 1, From: 1, Term: 3, Incarnation: 1,
			Entries: []backend.Entry{{Index: 1, Term: 3, Level: backend.FirstLevel}},
		})
		d.round(d.shard, time.Millisecond)
	}
	if !r.node.Empty() || !errors.Is(r.failure, errForeignPast) {
		t.Fatalf("its log ends at %d, and its failure is %v", r.node.Last(), r.failure)
	}
}

func TestAWriteAtTheVeryIndexThatAStateMachineHasKeptIsNotAcknowledged(t *testing.T) {
	c, _ := newRecordingTrio(t)
	c.replica(1).machine.kept = c.replica(1).node.Last() + 1
	c.writeThrough(1, "pay").wantUnknown(t)
}

func TestAMalformedCommandNeverReachesTheStateMachine(t *testing.T) {
	if _, err := NewProposal(1, Request{ID: RequestID{Client: 1}}, nil); !errors.Is(err, ErrInvalid) {
		t.Errorf("an id without a Seq gives %v", err)
	}
	c, machine := newRecordingTrio(t)
	a := &answer{}
	p := a.proposal("pay")
	p.entry.Data[0] = ^byte(flagID)
	c.hosts[0].shard.Propose(p)
	c.settle()
	if machine.want(t); !errors.Is(a.err, ErrInvalid) {
		t.Fatalf("it ended with %+v", *a)
	}
}

// unwritable is a state machine whose snapshots fail.
type unwritable struct{ blank }

func (unwritable) Snapshot(Point) func(io.Writer) error {
	return func(io.Writer) error { return io.ErrShortWrite }
}

func TestASnapshotThatIsNotWholeIsNeitherWrittenNorRestored(t *testing.T) {
	write := func(sm StateMachine, to io.Writer) error {
		m := newMachine(&blankKind, 1, &defaults)
		m.sm = sm
		write, _ := m.capture(false)
		return write(to)
	}
	_, closed := io.Pipe()
	closed.Close()
	if write(unwritable{}, io.Discard) == nil || write(blank{}, closed) == nil {
		t.Error("a snapshot passes for written, although a part of it failed")
	}
	for _, cut := range []string{"", "\x02\x00", "\x02\x00\x01"} {
		m := newMachine(&blankKind, 1, &defaults)
		m.sm = blank{}
		if err := m.restore(&backend.Snapshot{Position: backend.Position{Index: 9}, Size: 9}, bytes.NewBufferString(cut)); err == nil {
			t.Errorf("%q passes for a session table", cut)
		}
	}
}

func TestACommandAboveTheActiveLevelStopsTheStateMachine(t *testing.T) {
	m, machine := newMachine(&blankKind, 1, &defaults), &recorder{}
	m.sm = machine
	e, _ := encodeRequest(&Request{Level: 2})
	e.Index = 1
	if err := m.applyAll([]backend.Entry{e}, nil); err == nil {
		t.Error("it went on")
	}
	machine.want(t)
}

// failsOnce is a state machine whose first Apply fails after it has had its effect.
type failsOnce struct{ recorder }

func (f *failsOnce) Apply(batch []*Command) error {
	first := len(f.commands) == 0
	if _ = f.recorder.Apply(batch); first {
		return io.ErrShortWrite
	}
	return nil
}

func TestABatchThatFailedIsNotAppliedAgainWithTheNext(t *testing.T) {
	for name, applyBytes := range map[string]int{"ended by its size": 1, "ended by a retry": 1 << 20} {
		limits, machine := defaults, &failsOnce{}
		limits.ApplyBytes = applyBytes
		m := newMachine(&blankKind, 1, &limits)
		m.sm = machine
		first, _ := encodeRequest(&Request{Command: []byte("pay"), ID: RequestID{Client: 1, Seq: 1}})
		retry := first
		first.Index, retry.Index = 1, 2
		if err := m.applyAll([]backend.Entry{first, retry}, []outcomeAt{{Result: Result{Index: 2}}}); err == nil {
			t.Errorf("the failure of a batch %s is not reported", name)
		}
		machine.want(t, "pay")
	}
}
