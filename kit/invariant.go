package kit

import (
	"iter"

	"github.com/afloat-raft/afloat/kit/internal/state"
)

// Invariant is something that must hold of every run of a handler.
type Invariant struct{ check func(*Trace) error }

// NewInvariant declares an invariant, such as that no handler makes or loses money. check is called after each handler that is not refused,
// and returns an error that says what is wrong. It runs only in the forks of a rehearsal, which a broken invariant fails.
// So it costs a serving replica nothing, and any build may add or change one.
func NewInvariant(s *Service, name string, check func(*Trace) error) *Invariant {
	invariant := &Invariant{check}
	declare(s, &s.invariants, "invariant", name, invariant)
	return invariant
}

// Trace is what one handler has done. Ask the service's parts about it: [Command.Called], [Message.Received], [Timer.Fired], [Migration.Visited], [Value.Change],
// [Table.Changes], [Message.Sent] and [Feed.Published]. It is also a [View] of its key's state afterwards, and is valid only during the check.
type Trace struct {
	tx *state.Tx
	// sort and name are the handler's, and payload is what it was given.
	sort, name string
	payload    []byte
	// effects has one element for each row or timer that has changed, and then the messages and events in their order.
	effects []state.Effect
}

// The sorts of handler, as a rehearsal's report names them.
const commandSort, messageSort, timerSort, migrationSort = "command", "message", "timer", "migration"

// Key returns the key at which the handler has run.
func (trace *Trace) Key() string { return trace.tx.Key() }

// Level returns the application level at which the handler has run.
func (trace *Trace) Level() uint16 { return trace.tx.Level() }

func (trace *Trace) view() *state.View { return &trace.tx.View }

// each yields the run's effects on one part of the service.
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

// Called reports whether a run is a run of this command, and with what.
func (c *Command[C, R]) Called(trace *Trace) (command C, called bool) {
	return given[C](trace, commandSort, c.name)
}

// Received reports whether a run is the arrival of a message of this kind, and of which.
func (m *Message[M]) Received(trace *Trace) (message M, received bool) {
	return given[M](trace, messageSort, m.name)
}

// Fired reports whether a run is the firing of a timer of this kind, and of which.
func (t *Timer) Fired(trace *Trace) (id string, fired bool) {
	return given[string](trace, timerSort, t.name)
}

// Visited reports whether a run is this migration's visit to a key.
func (m *Migration) Visited(trace *Trace) bool {
	return trace.sort == migrationSort && trace.name == m.name
}

// Change is a value before a run and after it. One that is absent is the zero V.
type Change[V any] struct{ Before, After V }

// Changes yields the ids whose values a run has changed, in order.
func (t *Table[V]) Changes(trace *Trace) iter.Seq2[string, Change[V]] {
	return func(yield func(string, Change[V]) bool) {
		for e := range trace.each(state.Stores, t.name) {
			if !yield(e.ID, Change[V]{valueOrZero[V](e.Before), valueOrZero[V](e.Value)}) {
				return
			}
		}
	}
}

// Change returns the value before a run and after it, which are equal if the run has left it alone.
func (x *Value[V]) Change(trace *Trace) (before, after V) {
	for _, change := range x.table.Changes(trace) {
		return change.Before, change.After
	}
	before, _ = x.Get(trace)
	after, _ = x.Get(trace)
	return before, after
}

// Sent yields the messages of this kind that a run has sent, each with the key that it is for.
func (m *Message[M]) Sent(trace *Trace) iter.Seq2[string, M] {
	return func(yield func(string, M) bool) {
		for e := range trace.each(state.Sends, m.name) {
			if !yield(e.ID, valueOrZero[M](e.Value)) {
				return
			}
		}
	}
}

// Published yields the events that a run has added to the feed.
func (f *Feed[E]) Published(trace *Trace) iter.Seq[E] {
	return func(yield func(E) bool) {
		for e := range trace.each(state.Publishes, f.name) {
			if !yield(valueOrZero[E](e.Value)) {
				return
			}
		}
	}
}
