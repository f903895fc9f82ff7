package replica

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

func TestAWriteAtTheVeryIndexThatAStateMachineHasKeptIsNotAcknowledged(t *testing.T) {
	c, _ := newRecordingTrio(t)
	c.replica(1).machine.kept.Position = backend.Position{Index: c.replica(1).node.Last() + 1, Term: 1}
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
		m := blankMachine(&defaults)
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
		m := blankMachine(&defaults)
		m.sm = blank{}
		if err := m.restore(&backend.Snapshot{Position: backend.Position{Index: 9}, Blob: 1, Size: 9}, bytes.NewBufferString(cut)); err == nil {
			t.Errorf("%q passes for a session table", cut)
		}
	}
}

func TestACommandAboveTheActiveLevelStopsTheStateMachine(t *testing.T) {
	m, machine := blankMachine(&defaults), &recorder{}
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
		m := blankMachine(&limits)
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
