package kit

import (
	"iter"

	"github.com/afloat-raft/afloat/kit/internal/state"
)

// Invariant is a condition that every run of a handler must satisfy.
type Invariant struct{ check func(*Trace) error }

// NewInvariant declares an invariant, such as that no handler creates or loses money. check is called after each
// handler that is not refused, and returns an error that says what is wrong.
//
// Invariants are checked only in a rehearsal, which tries the next application level on copies of live groups, and
// fails if one is broken. So they cost a serving replica nothing, and any build may add or change one.
func NewInvariant(s *Service, name string, check func(*Trace) error) *Invariant {
	invariant := &Invariant{check}
	declare(s, &s.invariants, "invariant", name, invariant)
	return invariant
}

// Trace records what one run of a handler did, for an invariant to check. Read it with [Command.Called],
// [Message.Received], [Timer.Fired], [Migration.Visited], [Value.Change], [Table.Changes], [Message.Sent] and
// [Feed.Published]. It is also a [View] of the key's state after the run. It is valid only during the check.
type Trace struct {
	tx *state.Tx
	// sort and name identify the handler, and payload is its argument.
	sort, name string
	payload    []byte
	// effects has one element for each row or timer that has changed, and then the messages and events in their order.
	effects []state.Effect
}

// These are the types of handler, as they are named in the report of a trial of the next application level.
const commandSort, messageSort, timerSort, migrationSort = "command", "message", "timer", "migration"

// Key returns the key at which the handler has run.
func (trace *Trace) Key() string { return trace.tx.Key() }

// Level returns the application level at which the handler has run.
func (trace *Trace) Level() uint16 { return trace.tx.Level() }

func (trace *Trace) view() *state.View { return &trace.tx.View }

// each yields the handler's effects of one type on the named table, timer, kind of message or feed.
func (trace *Trace) each(verb state.Verb, name string) iter.Seq[state.Effect] {
	return func(yield func(state.Effect) bool) {
		for _, e := range trace.effects {
			if e.Verb == verb && e.Name == name && !yield(e) {
				return
			}
		}
	}
}

func valueOrZero[T any](data []byte) (value T) {
	if data != nil {
		value = must(newCodec[T]().decode(data))
	}
	return value
}

func given[T any](trace *Trace, sort, name string) (value T, ran bool) {
	if trace.sort != sort || trace.name != name {
		return value, false
	}
	return valueOrZero[T](trace.payload), true
}

// Called reports whether the traced handler was this command's, and returns its argument.
func (c *Command[C, R]) Called(trace *Trace) (command C, called bool) {
	return given[C](trace, commandSort, c.name)
}

// Received reports whether the traced handler was that of this kind of message, and returns the message.
func (m *Message[M]) Received(trace *Trace) (message M, received bool) {
	return given[M](trace, messageSort, m.name)
}

// Fired reports whether the traced handler was that of this kind of timer, and returns the timer's id.
func (t *Timer) Fired(trace *Trace) (id string, fired bool) {
	return given[string](trace, timerSort, t.name)
}

// Visited reports whether the traced handler was this migration's visit to a key.
func (m *Migration) Visited(trace *Trace) bool {
	return trace.sort == migrationSort && trace.name == m.name
}

// Change is a value before and after a handler ran. An absent value is the zero V.
type Change[V any] struct{ Before, After V }

// Changes yields the ids whose values the traced handler changed, in order.
func (t *Table[V]) Changes(trace *Trace) iter.Seq2[string, Change[V]] {
	return func(yield func(string, Change[V]) bool) {
		for e := range trace.each(state.Stores, t.name) {
			if !yield(e.ID, Change[V]{valueOrZero[V](e.Before), valueOrZero[V](e.Value)}) {
				return
			}
		}
	}
}

// Change returns the value before and after the traced handler ran. They are equal if it made no change.
func (x *Value[V]) Change(trace *Trace) (before, after V) {
	for _, change := range x.table.Changes(trace) {
		return change.Before, change.After
	}
	before, _ = x.Get(trace)
	after, _ = x.Get(trace)
	return before, after
}

// Sent yields the messages of this kind that the traced handler sent, each with its destination key.
func (m *Message[M]) Sent(trace *Trace) iter.Seq2[string, M] {
	return func(yield func(string, M) bool) {
		for e := range trace.each(state.Sends, m.name) {
			if !yield(e.ID, valueOrZero[M](e.Value)) {
				return
			}
		}
	}
}

// Published yields the events that the traced handler added to the feed.
func (f *Feed[E]) Published(trace *Trace) iter.Seq[E] {
	return func(yield func(E) bool) {
		for e := range trace.each(state.Publishes, f.name) {
			if !yield(valueOrZero[E](e.Value)) {
				return
			}
		}
	}
}
