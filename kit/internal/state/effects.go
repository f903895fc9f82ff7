package state

import "bytes"

// Verb is the type of an [Effect].
type Verb uint8

// These are all the ways in which a handler can change the state.
const (
	Stores Verb = iota
	SetsTimer
	Sends
	Publishes
)

// Effect is one action of a handler on a named table, timer, kind of message or feed.
type Effect struct {
	Verb Verb
	// ID is that of the row or the timer, or the key that a message is sent to.
	Name, ID string
	// Before is a table row's previous value. Value is the new value, or nil if a row was deleted or a timer was
	// stopped.
	Before, Value []byte
}

// Watch records a handler's effects during a rehearsal, on a copy of the group. A serving replica never has one.
type Watch struct {
	Effects []Effect
	// LiveLevel is the application level of the real group.
	LiveLevel uint16
}

func (tx *Tx) note(verb Verb, name, id string, value []byte) {
	if tx.Watch != nil {
		tx.Watch.add(tx, Effect{Verb: verb, Name: name, ID: id, Value: bytes.Clone(value)})
	}
}

func (w *Watch) add(tx *Tx, e Effect) {
	if e.Verb == Stores {
		e.Before = tx.Get(e.Name, e.ID)
	}
	w.Effects = append(w.Effects, e)
}
