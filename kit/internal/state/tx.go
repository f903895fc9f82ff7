package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/route"
)

// MaxRowBytes is the largest row or message, including its keys. The limit makes sure that each fits in one entry
// together with a batch of others.
const MaxRowBytes = 4 << 20

// reader reads a group's stored rows, with or without the changes in memory.
type reader interface {
	get(key []byte) ([]byte, error)
	scan(lower, upper []byte, visit func(key, value []byte) bool) error
}

// peeker is a reader that can also return a value without copying it. Such a value is valid only until the next change.
type peeker interface {
	reader
	peek(key []byte) ([]byte, error)
}

// View reads the values of one key.
type View struct {
	from peeker
	key  string
	// scratch holds the key of the last row that was read or changed. Its first ownerBytes encode the application's
	// key, and are reused for the next row. ownerBytes is 0 before the first row.
	scratch    []byte
	ownerBytes int
	// firstRow, unless nil, receives the table and id of the first row that is used: see [prefetcher].
	firstRow *[]byte
	// failure is what [View.Must] has panicked with.
	failure error
}

// Must panics if this replica cannot read or change its state. A handler could do nothing useful with that error, and
// the host responds to the panic by stopping the replica.
func (v *View) Must(err error) {
	if err != nil {
		v.failure = err
		panic(err)
	}
}

// MustBeSound panics again if [View.Must] has. Call it after every handler. One that recovers from such a panic has not
// done what it does on the other replicas, so neither its answer nor its changes may count.
func (v *View) MustBeSound() { v.Must(v.failure) }

// rowOf returns the key of a value, which is valid until the next call.
func (v *View) rowOf(table, id string) []byte {
	isFirst := v.ownerBytes == 0
	if isFirst {
		v.scratch = appendOwner(append(v.scratch[:0], byte(valueSpace)), v.key)
		v.ownerBytes = len(v.scratch)
	}
	v.scratch = append(field.AppendBytes(v.scratch[:v.ownerBytes], table), id...)
	if row := v.scratch[v.ownerBytes:]; isFirst && v.firstRow != nil && len(row) <= maxGuessBytes {
		*v.firstRow = append((*v.firstRow)[:0], row...)
	}
	return v.scratch
}

// Key returns the application's key.
func (v *View) Key() string { return v.key }

// Get returns a value, or nil.
func (v *View) Get(table, id string) []byte { return bytes.Clone(v.Peek(table, id)) }

// Peek is Get without the copy. The value is valid only until the next change.
func (v *View) Peek(table, id string) []byte {
	value, err := v.from.peek(v.rowOf(table, id))
	v.Must(err)
	return value
}

// Scan visits a table's values in order, from an id on, until visit returns false.
func (v *View) Scan(table, from string, visit func(id string, value []byte) bool) {
	prefix := valueSpace.named(v.key, table, "")
	v.Must(v.from.scan(valueSpace.named(v.key, table, from), after(prefix), func(key, value []byte) bool {
		return visit(string(key[len(prefix):]), value)
	}))
}

// Tx reads and changes what belongs to one key.
type Tx struct {
	View
	machine *Machine
	id      string
	err     error
	// Trace is the trace context of the handler's command or message, or nil: see traceparent.go.
	Trace []byte
	// Watch records the handler's effects while the next application level is tried on a copy of the group. It is nil
	// in a serving replica.
	Watch *Watch
}

// begin returns the transaction for the next handler, which runs at key.
func (m *Machine) begin(key string) *Tx {
	m.traceRows()
	m.tx = Tx{View: View{from: &m.rows, key: key, scratch: m.tx.scratch, firstRow: &m.prefetcher.firstRow}, machine: m}
	return &m.tx
}

// Buffer returns a scratch buffer in which to encode one value, message, event or result. The methods that are given
// those bytes copy them.
func (tx *Tx) Buffer() []byte { return tx.machine.scratch.encoded[:0] }

// scratch has small buffers for a command's temporary bytes, which usually save it from allocating.
type scratch struct {
	encoded, idKey, idRow, messages [128]byte
	numbers                         [2 * numberBytes]byte
	outboxKey                       [3 + numberBytes]byte
}

// Now returns the group's time.
func (tx *Tx) Now() time.Time { return time.Unix(0, int64(tx.machine.head.time)).UTC() }

// Level returns the group's application level.
func (tx *Tx) Level() uint16 { return tx.machine.level }

// ID returns the idempotency key of the command that is running, or "" in any other handler.
func (tx *Tx) ID() string { return tx.id }

// Err is not nil once something was too large to be stored or sent. The changes must not be kept then.
func (tx *Tx) Err() error { return tx.err }

// NeverApplyAgain has the state made durable before this entry is answered. It is for an entry at which version 0.1.0
// stops, so that the host can go back to that version even after a crash.
func (tx *Tx) NeverApplyAgain() { tx.machine.mustSync = true }

// checkSize reports whether a row or message of this size is within MaxRowBytes. If it is not, checkSize sets tx.err.
func (tx *Tx) checkSize(name string, bytes int) bool {
	if bytes > MaxRowBytes {
		tx.err = fmt.Errorf("%q has %d bytes, and the limit is %d", name, bytes, MaxRowBytes)
	}
	return bytes <= MaxRowBytes
}

// Put stores a value. With nil it deletes one.
func (tx *Tx) Put(table, id string, value []byte) {
	tx.note(Stores, table, id, value)
	key := tx.rowOf(table, id)
	if tx.checkSize(table, len(key)+len(value)) {
		tx.Must(tx.machine.set(key, value))
	}
}

// command runs one of the application's commands, or returns the stored answer if its idempotency key is remembered.
// The answer is valid until the next command.
//
// The key's row is kept beyond the deadline (Until) of every attempt that it has answered, and a caller's earlier
// attempts have no later deadline. So once a caller has its answer, any of its attempts that is still in flight either
// finds the row, or is refused as late. That also holds if the slot moves, since the row moves too, and the taker's
// time is raised to the giver's.
func (m *Machine) command(call *Call) ([]byte, error) {
	switch m.observeTime(); {
	case !m.head.owns(route.SlotOf(call.Key)):
		return m.head.elsewhere(), nil
	case call.Until != 0 && m.head.time >= call.until():
		return field.AppendUint(late.result(), m.head.time), nil
	}
	if err := m.fireTimers(); err != nil {
		return nil, err
	}
	key, hash := m.idKey(call), hashOf([]byte(call.Name), Untraced(call.Payload))
	if earlier, err := m.findID(key); err != nil {
		return nil, err
	} else if earlier != nil {
		if m.prolong(key, call, earlier); binary.BigEndian.Uint64(earlier) != hash {
			return idReused.result(), nil
		}
		return earlier[numberBytes:], nil
	}

	tx, before, sent, full := m.begin(call.Key), m.savepoint(), len(m.sent), m.backlog.bytes > outboxBytes
	tx.id, m.addedToBacklog = call.ID, false
	result, refused, err := m.rules.Command(tx, call.Name, call.Payload)
	if err != nil {
		return nil, err
	}
	mustWait := !refused && full && m.addedToBacklog
	if refused || mustWait {
		m.rollBack(before)
		m.unsend(sent)
	}
	if m.release(); mustWait {
		return outboxFull.result(), nil
	}
	row := append(append(binary.BigEndian.AppendUint64(m.scratch.idRow[:0], hash), byte(done)), result...)
	m.remember(key, call, row)
	return row[numberBytes:], m.deliverLocal()
}
