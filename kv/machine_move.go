package kv

import (
	"bytes"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/resp"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
	"github.com/afloat-raft/afloat/statemachine"
)

// This file lets package move transfer the machine's hash slots between groups. A slot's keys move one by one, and the
// group's table of request ids follows them, so that a retry is still recognised. A group that has taken part in no
// move does not know which slots are its own, and serves any key. That is safe because no server sends it another
// group's keys.

// The table is sorted by key and not by slot, so copying or deleting a slot's keys must look at all keys. One call
// looks at no more than walkKeys, and deletes no more than sweepKeys. These limits affect the result of applying an
// entry, so every build must use the same values.
const walkKeys, sweepKeys = 16384, 2048

// replyMoving begins the result of a command for a slot that the group does not serve. The group's encoded [move.State]
// follows it, from which the server learns where the slot is.
var replyMoving = resp.Error("TRYAGAIN the slot is moving to another group, and this attempt did not run")

// moving is a machine's state for moving slots.
type moving struct {
	// replica is nil until the group takes part in a move. From then on, serving are the slots that the group serves,
	// and refusal is the result of a command for any other slot.
	replica *move.Replica
	serving []route.Range
	refusal []byte
	// base is the [afloat.Command].Base of the group's last command. Clients add it to the group's log indexes when
	// they make request ids ([afloat.RequestID].After).
	base uint64
	// requests is the group's table of request ids. It is set only while a step of a move is applied.
	requests statemachine.Requests
}

func (m *machine) serves(slot route.Slot) bool {
	return slices.ContainsFunc(m.serving, func(r route.Range) bool { return r.Has(slot) })
}

// screen implements [afloat.Kind.Screen]. The first argument of every entry but a move's is a key of its slot.
func (m *machine) screen(entry []byte) (s statemachine.Screening) {
	if s.Alone = len(entry) > 0 && entry[0] == command.Move; !s.Alone && m.refusal != nil && len(entry) > 0 {
		key, _, _ := cutSized(entry[1:])
		slot := route.Slot(Slot(key))
		if s.Origin = (route.Map{Founded: m.replica.State().Founded}).GroupOf(slot); !m.serves(slot) {
			s.Declined = m.refusal
		}
	}
	return s
}

// step applies a step of a move. An empty step changes nothing, and returns the group's encoded [move.State].
func (m *machine) step(cmd afloat.Command) (result []byte, err error) {
	if len(cmd.Data) == 1 {
		return m.encodedMoves(), nil
	}
	if m.replica == nil {
		m.replica, _ = move.Open(m.group, store{m}, nil) // There is nothing to decode.
	}
	m.requests = cmd.Requests
	result, err = m.replica.Apply(cmd.Level, cmd.Data[1:])
	if m.requests = nil; m.replica.Written() {
		m.moved()
	}
	return result, err
}

func (m *machine) encodedMoves() []byte {
	if m.replica == nil {
		return nil
	}
	return m.replica.Encoded()
}

// moved updates the slots that the machine serves, and tells the mover, after the group's [move.State] has changed.
func (m *machine) moved() {
	m.serving, m.refusal = m.replica.State().Serving(), slices.Concat(replyMoving, m.replica.Encoded())
	if m.mover != nil {
		m.mover.report(m.group, m.replica, m.base)
	}
}

// close discards the machine's state of moves. It must be called before the keys are dropped.
func (m *machine) close() {
	if m.replica != nil {
		if m.replica.Close(); m.mover != nil {
			m.mover.report(m.group, m.replica, 0)
		}
	}
	m.moving = moving{}
}

func (m *machine) set(key, value []byte) {
	m.table.set(key, value)
	m.changed(key, value)
}

func (m *machine) delete(key []byte) (found bool) {
	if found = m.table.delete(key); found {
		m.changed(key, nil)
	}
	return found
}

func (m *machine) changed(key, value []byte) {
	if m.replica != nil && m.replica.Watched() {
		m.replica.Changed(route.Slot(Slot(key)), key, value)
	}
}

// store implements [move.Store]. A cursor is the next key.
type store struct{ *machine }

// walk visits the next keys of some slots, until visit returns false.
func (s store) walk(slots route.Range, cursor []byte, visit func(key, value []byte) bool) (next []byte) {
	seen, more := 0, true
	for key, value := range s.table.from(cursor) {
		if seen++; !more || seen > walkKeys {
			return bytes.Clone(key)
		}
		more = !slots.Has(route.Slot(Slot(key))) || visit(key, value)
	}
	return nil
}

func (s store) Scan(slots route.Range, cursor []byte) (rows []move.Row, next []byte, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := 0
	next = s.walk(slots, cursor, func(key, value []byte) bool {
		both := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
		rows = append(rows, move.Row{Key: both[:len(key)], Value: both[len(key):]})
		size += rows[len(rows)-1].Bytes()
		return size < move.PageBytes
	})
	return rows, next, nil
}

func (s store) Put(slots route.Range, rows []move.Row) error {
	for _, row := range rows {
		switch {
		case !slots.Has(route.Slot(Slot(row.Key))) || len(row.Key) > MaxValueBytes || len(row.Value) > MaxValueBytes: // No mover sends that.
		case row.Value == nil:
			s.table.delete(row.Key)
		default:
			s.table.set(row.Key, row.Value)
		}
	}
	return nil
}

func (s store) Sweep(slots route.Range, cursor []byte) ([]byte, error) {
	var keys [][]byte
	next := s.walk(slots, cursor, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < sweepKeys
	})
	for _, key := range keys {
		s.table.delete(key)
	}
	return next, nil
}

func (s store) Pack(route.Range) ([]byte, error) { return s.requests.Export(), nil }

// Unpack imports the request ids of the group from which slots are moving here. It ignores data that it cannot decode,
// which no correct sender produces, because an error would stop every replica.
func (s store) Unpack(_ afloat.GroupID, baggage []byte) error {
	s.base, _ = s.requests.Import(baggage)
	return nil
}

func (store) Pass(uint64) uint64 { return 0 }
