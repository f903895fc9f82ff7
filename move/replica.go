package move

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// Store is what a move needs of a state machine. All methods except Scan are called from [Replica.Apply], and must be
// deterministic. A cursor is a position in the rows. It is empty before the first row, and after the last.
type Store interface {
	// Scan returns the next rows of some slots as they are now, up to about [PageBytes], and the cursor after them. It
	// is called on another goroutine, while the machine goes on applying entries.
	Scan(slots route.Range, cursor []byte) (rows []Row, next []byte, err error)
	// Put stores or deletes rows of slots that the machine does not serve.
	Put(slots route.Range, rows []Row) error
	// Sweep deletes the next few thousand rows of slots that the machine does not serve, and returns the cursor after
	// them.
	Sweep(slots route.Range, cursor []byte) (next []byte, err error)
	// Pack returns all state other than rows that must move with some slots. It is called once the group has stopped
	// serving them. The result may have up to 4 MiB.
	Pack(slots route.Range) (baggage []byte, err error)
	// Unpack merges in what Pack has returned in the group from which slots are moving here. That must be harmless even
	// if the move is then undone.
	Unpack(from afloat.GroupID, baggage []byte) error
	// Pass tells the machine the number of a cut, which is a consistent snapshot across groups, as for a backup. If the
	// cut is new to the machine, it must capture its state before the move's step takes effect. Pass returns the number
	// of the latest cut that the machine has captured. A machine without cuts returns 0.
	Pass(cut uint64) uint64
}

// PageBytes is about how many bytes of rows one entry carries.
const PageBytes = 256 << 10

// rowOverheadBytes is added to each row's size, so that a page of tiny rows is still a bounded amount of work.
const rowOverheadBytes = 64

// Bytes is what the row counts towards [PageBytes].
func (r Row) Bytes() int { return rowOverheadBytes + len(r.Key) + len(r.Value) }

// Replica is the part of a state machine that takes part in moves. The machine must not call its methods concurrently.
// When the machine restores a snapshot, it closes its Replica and opens a new one.
type Replica struct {
	group   afloat.GroupID
	store   Store
	state   *State
	encoded []byte

	// written is the state as of the last call of Written, and is nil once the replica is closed.
	written atomic.Pointer[State]
	tap     atomic.Pointer[tap]
}

// Open returns a machine's Replica. encoded is what the machine has stored from [Replica.Encoded], or empty for a new
// machine.
func Open(group afloat.GroupID, store Store, encoded []byte) (*Replica, error) {
	s, err := Decode(encoded)
	r := &Replica{group: group, store: store, state: &s, encoded: encoded}
	r.written.Store(r.state)
	return r, err
}

// State returns the group's state of moves, which the caller must not modify.
func (r *Replica) State() *State { return r.state }

// Encoded returns the encoded [State]. The machine stores it, and sends it to a client whose slot it refuses: see
// [Learn]. It is empty until the group takes part in a move.
func (r *Replica) Encoded() []byte { return r.encoded }

// Apply applies an entry that a [Mover] or an [Operator] has written. level is the group's application level. Apply
// fails only if the [Store] does.
func (r *Replica) Apply(level uint16, data []byte) (result []byte, err error) {
	a, e, next := answer{Verdict: refused, Level: level}, entry{}, *r.state
	if cbor.Unmarshal(data, &e) == nil {
		a.Cut = r.store.Pass(e.Cut)
		if a.Verdict, err = next.take(r.group, &e, r.store); err != nil {
			return nil, err
		}
		next.noteOutrun(r.state)
	}
	if a.Verdict != refused {
		r.state, r.encoded = &next, encode(&next)
	}
	if a.State = *r.state; a.Verdict == taken && e.Step == freeze {
		a.Baggage, err = r.store.Pack(next.Out.Slots)
	}
	return encode(&a), err
}

// Watched reports whether a mover on this host is copying slots. If not, the machine may skip [Replica.Changed] for a
// change. It must call Watched only after that change is visible to [Store.Scan].
func (r *Replica) Watched() bool { return r.tap.Load() != nil }

// Changed reports a changed row, once the change is visible to [Store.Scan]. It copies the key and the value.
func (r *Replica) Changed(slot route.Slot, key, value []byte) {
	if t := r.tap.Load(); t != nil && t.slots.Has(slot) {
		t.note(Row{Key: key, Value: bytes.Clone(value)})
	}
}

// Written tells the replica that [Replica.Changed] has been called for all entries so far. It reports whether the state
// has changed, in which case the machine should call [Mover.Report].
func (r *Replica) Written() (news bool) {
	if r.written.Load() == r.state {
		return false
	}
	r.written.Store(r.state)
	if t := r.tap.Load(); t != nil && t.attempt == r.state.Attempt && r.state.Out.Phase == Frozen {
		t.end(errFrozen)
	}
	return true
}

// Close ends any copying from the replica. The machine must call it before it drops or replaces its rows, and then call [Mover.Report].
func (r *Replica) Close() {
	r.written.Store(nil)
	if t := r.tap.Load(); t != nil {
		t.end(errClosed)
	}
}

// maxTapBytes bounds the changes that wait in memory to be copied.
const maxTapBytes = 64 << 20

var (
	errFrozen  = errors.New("the slots are frozen")
	errClosed  = errors.New("this host's replica of the giver was closed")
	errTooFast = errors.New("the slots change faster than they can be copied")
)

// tap collects the changes to moving slots, from before their rows are scanned until the group stops serving them. It
// is not replicated: if its host or its replica stops, the next attempt copies everything again.
type tap struct {
	slots   route.Range
	attempt uint64
	// life ends with the cause errFrozen once the group has stopped serving the slots and every change has been
	// collected. It ends with another cause if any change was missed.
	life context.Context
	end  context.CancelCauseFunc

	mu      sync.Mutex
	changed map[string][]byte
	bytes   int
}

// watch starts collecting the changes to some slots, in place of any earlier collection. The caller must call unwatch.
func (r *Replica) watch(slots route.Range, attempt uint64) *tap {
	t := &tap{slots: slots, attempt: attempt, changed: map[string][]byte{}}
	t.life, t.end = context.WithCancelCause(context.Background())
	if r.tap.Store(t); r.written.Load() == nil {
		t.end(errClosed)
	}
	return t
}

func (r *Replica) unwatch(t *tap) { r.tap.CompareAndSwap(t, nil) }

func (t *tap) note(row Row) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.bytes > maxTapBytes {
		t.end(errTooFast)
		return
	}
	if old, found := t.changed[string(row.Key)]; found {
		t.bytes -= Row{Key: row.Key, Value: old}.Bytes()
	}
	t.changed[string(row.Key)] = row.Value
	t.bytes += row.Bytes()
}

// take removes and returns changed rows of about the given total size, and returns how many bytes are left.
func (t *tap) take(bytes int) (rows []Row, left int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	goal := t.bytes - bytes
	for key, value := range t.changed {
		if t.bytes <= goal {
			break
		}
		row := Row{Key: []byte(key), Value: value}
		rows, t.bytes = append(rows, row), t.bytes-row.Bytes()
		delete(t.changed, key)
	}
	return rows, t.bytes
}

func (t *tap) waiting() (bytes int) {
	_, bytes = t.take(0)
	return bytes
}
