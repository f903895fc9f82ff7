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

// Store is a state machine, as a move needs it. All methods but Scan are called from [Replica.Apply], and must be deterministic.
// A cursor is empty at the beginning, and at the end.
type Store interface {
	// Scan returns the next rows of some slots as they are now, about [PageBytes] at most, and the cursor behind them.
	// It is called on another goroutine, while the machine goes on.
	Scan(slots route.Range, cursor []byte) (rows []Row, next []byte, err error)
	// Put stores or deletes rows of slots that the machine does not serve.
	Put(slots route.Range, rows []Row) error
	// Sweep deletes the next few thousand rows of such slots, and returns the cursor behind them.
	Sweep(slots route.Range, cursor []byte) (next []byte, err error)
	// Pack returns the baggage of frozen slots: whatever goes with them and is no row, in 4 MiB at most.
	Pack(slots route.Range) (baggage []byte, err error)
	// Unpack takes another group's baggage in. That must do no harm if the slots never follow.
	Unpack(from afloat.GroupID, baggage []byte) error
	// Pass has the machine pass a backup's cut, and returns the last that it has passed. A machine without cuts returns 0.
	Pass(cut uint64) uint64
}

// PageBytes is about how many bytes of rows one entry carries.
const PageBytes = 256 << 10

// rowOverheadBytes is counted for each row beside its key and value, so that small rows too make a page of bounded work.
const rowOverheadBytes = 64

// Bytes is what the row counts towards [PageBytes].
func (r Row) Bytes() int { return rowOverheadBytes + len(r.Key) + len(r.Value) }

// Replica is one state machine's part in moves. The machine calls its methods one at a time.
// A machine that restores a snapshot closes its replica, and opens another.
type Replica struct {
	group   afloat.GroupID
	store   Store
	state   *State
	encoded []byte

	// written is the state as of the last call of Written, and is nil once the replica is closed.
	written atomic.Pointer[State]
	tap     atomic.Pointer[tap]
}

// Open returns the replica of a machine that has stored what [Replica.Encoded] returned, or nothing.
func Open(group afloat.GroupID, store Store, encoded []byte) (*Replica, error) {
	s, err := Decode(encoded)
	r := &Replica{group: group, store: store, state: &s, encoded: encoded}
	r.written.Store(r.state)
	return r, err
}

// State returns the group's part in moves, which must not be changed.
func (r *Replica) State() *State { return r.state }

// Encoded returns the state for the machine to store, and to refuse a slot with. It is empty until the group takes part in a move.
func (r *Replica) Encoded() []byte { return r.encoded }

// Apply applies an entry that a [Mover] or an [Operator] has written, at the group's application level. An error is the store's.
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

// Watched reports whether a mover on this host is copying slots. Otherwise the machine may leave out its calls of [Replica.Changed].
// The machine must ask after a change is where [Store.Scan] would find it.
func (r *Replica) Watched() bool { return r.tap.Load() != nil }

// Changed says that a row of a slot has changed, and that [Store.Scan] would find that. It copies the row.
func (r *Replica) Changed(slot route.Slot, key, value []byte) {
	if t := r.tap.Load(); t != nil && t.slots.Has(slot) {
		t.note(Row{Key: key, Value: bytes.Clone(value)})
	}
}

// Written says that [Replica.Changed] has been called for all entries so far. It reports whether the machine should call [Mover.Report].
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

// tap gathers the changes to some slots, from before their rows are scanned until they are frozen. It is no part of the
// replicated state: if its host or its replica stops, the next attempt copies everything again.
type tap struct {
	slots   route.Range
	attempt uint64
	// life ends with errFrozen once the tap has every change, and with another cause if it has missed any.
	life context.Context
	end  context.CancelCauseFunc

	mu      sync.Mutex
	changed map[string][]byte
	bytes   int
}

// watch gives the replica a new tap, in place of any other. The caller must call unwatch.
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

// take removes changed rows until it has so many bytes, and says how many bytes are left.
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
