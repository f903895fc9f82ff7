package state

import "bytes"

// Verb is a sort of thing that a handler can do.
type Verb uint8

// These are all that leave a trace.
const (
	Stores Verb = iota
	SetsTimer
	Sends
	Publishes
)

// Effect is one thing that a handler has done to a table, a timer, a message or a feed with some name.
type Effect struct {
	Verb Verb
	// ID is that of the row or the timer, or the key that a message is sent to.
	Name, ID string
	// Before is the row that a table had. Value is nil for a row that is deleted, or a timer that is stopped.
	Before, Value []byte
}

// Watch records what a handler does in a rehearsal's fork. No replica has one.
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
