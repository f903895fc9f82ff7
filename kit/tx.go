package kit

import (
	"bytes"
	"fmt"
	"iter"
	"time"

	"github.com/afloat-raft/afloat/kit/internal/state"
)

// Tx is a handler's access to its key's state. All that the handler does through it, messages and timers
// included, takes effect together or not at all. It is valid only until the handler returns, and only on that goroutine.
type Tx struct{ tx *state.Tx }

// Key returns the key at which the handler runs.
func (tx *Tx) Key() string { return tx.tx.Key() }

// ID returns the idempotency key of the command that is running, which makes a good name for what the command creates.
// It is "" in the handler of a message or a timer.
func (tx *Tx) ID() string { return tx.tx.ID() }

// Now returns the replicated time, in UTC. It is the same on every replica, never goes back, and is no earlier than
// the sending time of any message that has arrived. One wrong clock can put it ahead by at most two election
// timeouts: see [afloat.Group.Now].
func (tx *Tx) Now() time.Time { return tx.tx.Now() }

// Level returns the group's application level, which rises when an operator commits a rollout.
// A message arrives only at the level at which it was sent, or a higher one.
func (tx *Tx) Level() uint16 { return tx.tx.Level() }

func (tx *Tx) view() *state.View { return &tx.tx.View }

// View is read access to one key's state. A query's handler is given one, and a [*Tx] is one too.
type View interface {
	// Key returns the key whose state this is.
	Key() string
	view() *state.View
}

type queryView struct{ *state.View }

func (v queryView) view() *state.View { return v.View }

// Table is a map from ids to values, in the order of the ids' bytes. Each key has its own.
type Table[V any] struct {
	name   string
	values *codec[V]
}

// NewTable declares a table. A value may take up to 4 MiB, and its times must be in the years 0 to 9999. Otherwise a
// command is refused, and any other handler stops its group.
func NewTable[V any](s *Service, name string) *Table[V] {
	values := newCodec[V]()
	declare(s, &s.tables, "table or value", name, struct{}{})
	return &Table[V]{name, values}
}

// Get returns a copy of the value with an id, or the zero V if there is none.
func (t *Table[V]) Get(v View, id string) (value V, found bool) {
	data := v.view().Peek(t.name, id)
	if data == nil {
		return value, false
	}
	return t.decode(v, data), true
}

// decode decodes a stored value, and stops the replica if this build cannot.
func (t *Table[V]) decode(v View, data []byte) V {
	if !t.values.shape.plain { // An UnmarshalBinary may keep its input, and the handler may then change it.
		data = bytes.Clone(data)
	}
	value, err := t.values.decode(data)
	if err != nil {
		v.view().Must(fmt.Errorf("kit: %w", err))
	}
	return value
}

// Put stores a copy of a value under an id.
func (t *Table[V]) Put(tx *Tx, id string, value V) {
	tx.tx.Put(t.name, id, t.values.encode(tx.tx.Buffer(), value))
}

// Delete deletes the value with an id, if there is one.
func (t *Table[V]) Delete(tx *Tx, id string) { tx.tx.Put(t.name, id, nil) }

// From yields the ids and values in order, from an id on. With "" it yields them all.
// The loop may change the table, and sees it as it was when the loop began.
func (t *Table[V]) From(v View, id string) iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
		v.view().Scan(t.name, id, func(id string, data []byte) bool { return yield(id, t.decode(v, data)) })
	}
}

// Value is one value, such as a balance. Each key has its own.
type Value[V any] struct{ table *Table[V] }

// NewValue declares a value. It has the limit of [NewTable].
func NewValue[V any](s *Service, name string) *Value[V] { return &Value[V]{NewTable[V](s, name)} }

// Get returns a copy of the value, or the zero V if there is none.
func (x *Value[V]) Get(v View) (value V, found bool) { return x.table.Get(v, "") }

// Put stores a copy of the value.
func (x *Value[V]) Put(tx *Tx, value V) { x.table.Put(tx, "", value) }

// Delete deletes the value, if there is one.
func (x *Value[V]) Delete(tx *Tx) { x.table.Delete(tx, "") }

// Message is a kind of message that one key can send to another.
type Message[M any] struct {
	name     string
	messages *codec[M]
}

// NewMessage declares a kind of message, whose handler runs at the key that it was sent to. The handler cannot refuse,
// since the sender has already acted. To decline a payment, send it back in another message.
func NewMessage[M any](s *Service, name string, handle func(*Tx, M)) *Message[M] {
	messages, counter := newCodec[M](), s.newCounter(messageSort, name)
	declare(s, &s.messages, "message", name, messageHandler{messages.check, func(tx *state.Tx, payload []byte) error {
		message, err := messages.decode(payload)
		if err == nil {
			tx.Count(counter)
			handle(&Tx{tx}, message)
		}
		return err
	}})
	return &Message[M]{name, messages}
}

// Send sends a message of up to 4 MiB to a key. It arrives exactly once, after the sending handler has returned.
// Messages from one key to another arrive in order, whatever their kinds. Within a group, a message usually arrives
// before the command is answered. Between groups it takes one more commit, and waits as long as the other group is
// down.
func (m *Message[M]) Send(tx *Tx, to string, message M) {
	tx.tx.Send(to, m.name, m.messages.encode(tx.tracedBuffer(), message))
}

// Timer is a kind of timer. Each key can have any number of them running, under different ids.
type Timer struct{ name string }

// NewTimer declares a kind of timer, whose handler runs at the key that has set it, and is given the timer's id.
func NewTimer(s *Service, name string, handle func(tx *Tx, id string)) *Timer {
	counter := s.newCounter(timerSort, name)
	declare(s, &s.timers, "timer", name, func(tx *Tx, id string) {
		tx.tx.Count(counter)
		handle(tx, id)
	})
	return &Timer{name}
}

// Set starts a timer, and replaces any with the same id. The timer fires exactly once, when [Tx.Now] has reached the
// deadline. It fires before any later command or message, unless more than 256 of the group's timers are due at once.
// So a command that must not succeed after a deadline should also compare the deadline with [Tx.Now].
func (t *Timer) Set(tx *Tx, id string, deadline time.Time) { tx.tx.SetTimer(t.name, id, deadline) }

// Stop stops the timer with an id, if it is running.
func (t *Timer) Stop(tx *Tx, id string) { tx.tx.StopTimer(t.name, id) }
