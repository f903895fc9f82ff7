package machine

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/statemachine"
)

// blank is a state machine that keeps nothing.
type blank struct{}

func (blank) Apply([]*statemachine.Command) error           { return nil }
func (blank) Query(context.Context, []byte) ([]byte, error) { return nil, nil }
func (blank) Snapshot(statemachine.Point) func(io.Writer) error {
	return func(io.Writer) error { return nil }
}
func (blank) Restore(statemachine.Point, io.Reader) error { return nil }

var blankKind = statemachine.Kind{Name: "blank", New: func(backend.GroupID) statemachine.StateMachine { return blank{} }}

func blankMachine(limits *raft.Limits) *Machine { return New(&blankKind, History{}, limits, nil) }

// recorder is a state machine that lists its commands, and returns each as its own result.
type recorder struct {
	blank
	commands []string
}

func (r *recorder) Apply(batch []*statemachine.Command) error {
	for _, c := range batch {
		r.commands = append(r.commands, string(c.Data))
		c.Result = slices.Clone(c.Data)
	}
	return nil
}

func (r *recorder) want(t *testing.T, commands ...string) {
	t.Helper()
	if !slices.Equal(r.commands, commands) {
		t.Fatalf("the state machine has run %q, want %q", r.commands, commands)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// unwritable is a state machine whose snapshots fail.
type unwritable struct{ blank }

func (unwritable) Snapshot(statemachine.Point) func(io.Writer) error {
	return func(io.Writer) error { return io.ErrShortWrite }
}

func TestASnapshotThatIsNotWholeIsNeitherWrittenNorRestored(t *testing.T) {
	write := func(sm statemachine.StateMachine, to io.Writer) error {
		m := blankMachine(&defaults)
		m.sm = sm
		write, _ := m.Capture(false)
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
		if err := m.Restore(&backend.Snapshot{Position: backend.Position{Index: 9}, Blob: 1, Size: 9}, bytes.NewBufferString(cut)); err == nil {
			t.Errorf("%q passes for a session table", cut)
		}
	}
}

func TestACommandAboveTheActiveLevelStopsTheStateMachine(t *testing.T) {
	m, machine := blankMachine(&defaults), &recorder{}
	m.sm = machine
	e, _ := EncodeRequest(&Request{Level: 2})
	e.Index = 1
	if err := m.Apply([]backend.Entry{e}, nil); err == nil {
		t.Error("it went on")
	}
	machine.want(t)
}

// failsOnce is a state machine whose first Apply fails after it has had its effect.
type failsOnce struct{ recorder }

func (f *failsOnce) Apply(batch []*statemachine.Command) error {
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
		first, _ := EncodeRequest(&Request{Command: []byte("pay"), ID: RequestID{Client: 1, Seq: 1}})
		retry := first
		first.Index, retry.Index = 1, 2
		if err := m.Apply([]backend.Entry{first, retry}, []Outcome{{Result: statemachine.Result{Index: 2}}}); err == nil {
			t.Errorf("the failure of a batch %s is not reported", name)
		}
		machine.want(t, "pay")
	}
}

func FuzzSnapshotStream(f *testing.F) {
	f.Add([]byte("\x0d\x00\x01\x05\x01\x00\x01\x01\x02\x01\x07\x01\x01xrest"))
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\x7f"))
	f.Fuzz(func(t *testing.T, data []byte) {
		m := Machine{kind: &blankKind, sessions: &sessions{limits: &defaults}, sm: blank{}}
		header := backend.Snapshot{Position: backend.Position{Index: 9}, Blob: 1, Size: int64(len(data))}
		if err := m.Restore(&header, bytes.NewReader(data)); (err == nil) != (m.applied == header.Index) {
			t.Fatalf("it has applied %d after %v", m.applied, err)
		}
	})
}
