package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// This file connects the machine to package move, which hands slots from one group, the giver, to another, the taker.
//
// A slot's values, timers, idempotency keys and undelivered messages move as rows. A group may hold rows of slots that
// it does not serve: the taker before the move ends, and the giver from when it stops serving them until it has deleted
// them. Such rows are never read, fired, expired or delivered.
//
// Everything else moves as one string, the baggage, which is packed when the giver stops serving the slots. It has the
// giver's time and last message number, how far its idempotency keys have aged, its records for deduplicating messages
// to the slots, its feature switches and migrations, and the position of each of its feeds.

// sweepRows is how many rows one entry scans when it deletes the rows of slots that the group does not own. Every build
// must use the same value, or replicas would diverge.
const sweepRows = 1024

// Move returns the entry for a step of a move.
func Move(m route.Map, step []byte) []byte { return append(opMove.begin(m), step...) }

// Moves returns the query for a group's encoded [move.State].
func Moves(m route.Map) []byte { return opMoves.begin(m) }

func (h *head) elsewhere() []byte { return append(elsewhere.result(), h.moves...) }

func (m *Machine) move(step []byte) ([]byte, error) {
	result, err := m.moves.Apply(m.level, step)
	m.head.moves, m.slotsStored = m.moves.Encoded(), false
	if s := m.moves.State(); s.Version > 0 && !slices.Equal(s.Serving(), m.head.owned) {
		m.head.owned = s.Serving()
		m.head.tenure++
		m.timers.reconsider()
	}
	return append(done.result(), result...), err
}

// tellMover passes the rows that an entry has changed to package move, which copies them to the receiving group if
// their slots are moving.
func (m *Machine) tellMover() error {
	for _, key := range m.moved {
		if slot, moves := slotOf(key); moves {
			value, err := m.peek(key)
			if err != nil {
				return err
			}
			m.moves.Changed(slot, key, value)
		}
	}
	m.moved = nil
	return nil
}

// walk visits the rows of some slots, beginning at cursor. The outbox is not sorted by slot, so walk also visits the
// messages of other slots, with theirs set to false. It returns the key at which visit returned false, or nil at the
// end.
func walk(from reader, h *head, slots route.Range, cursor []byte, visit func(row move.Row, theirs bool) bool) (next []byte, err error) {
	ofSlots := func(prefix []byte) [2][]byte {
		return [2][]byte{binary.BigEndian.AppendUint16(slices.Clone(prefix), uint16(slots.First)), binary.BigEndian.AppendUint16(prefix, uint16(slots.Last+1))}
	}
	var spans [][2][]byte
	for _, g := range h.generations {
		spans = append(spans, ofSlots(idSpace.at(g.end)))
	}
	for _, span := range append(spans, [2][]byte{outbox.key(), after(outbox.key())}, ofSlots(timerSpace.key()), ofSlots(valueSpace.key())) {
		lower, upper := span[0], span[1]
		if bytes.Compare(cursor, upper) >= 0 {
			continue
		} else if bytes.Compare(cursor, lower) > 0 {
			lower = cursor
		}
		err = from.scan(lower, upper, func(key, value []byte) bool {
			if slot, _ := slotOf(key); !visit(move.Row{Key: key, Value: value}, slots.Has(slot)) {
				next = slices.Clone(key)
			}
			return next == nil
		})
		if err != nil || next != nil {
			break
		}
	}
	return next, err
}

func cloneRow(r move.Row) move.Row {
	return move.Row{Key: slices.Clone(r.Key), Value: slices.Clone(r.Value)}
}

// store implements [move.Store].
type store struct{ *Machine }

func (s store) Scan(slots route.Range, cursor []byte) (rows []move.Row, next []byte, err error) {
	from, err := s.view(true) // The mover reads beside Apply.
	if err != nil {
		return nil, nil, err
	}
	defer from.close()
	size := 0
	next, err = walk(from, &from.head, slots, cursor, func(row move.Row, theirs bool) bool {
		if size >= move.PageBytes {
			return false
		} else if theirs {
			rows, size = append(rows, cloneRow(row)), size+row.Bytes()
		}
		return true
	})
	return rows, next, err
}

func (s store) Put(slots route.Range, rows []move.Row) error {
	for _, row := range rows {
		if !fits(row, slots) {
			continue
		}
		old, err := s.get(row.Key)
		if err != nil {
			return err
		}
		s.change(row.Key, old, row.Value)
	}
	return nil
}

// fits reports whether a row that another group has sent is well formed, and belongs to one of the moving slots. A
// correct sender sends no other.
func fits(row move.Row, slots route.Range) bool {
	if !isRowKey(row.Key) {
		return false
	}
	slot, moves := slotOf(row.Key)
	leastBytes := [...]int{idSpace: numberBytes, timerSpace: numberBytes, valueSpace: 0}
	return moves && slots.Has(slot) && (row.Value == nil || len(row.Value) >= leastBytes[row.Key[0]])
}

// change is [rows.replace] for a row that moves. It also updates the indexes and counts that are derived from the row.
func (s store) change(key, old, value []byte) {
	switch in := space(key[0]); {
	case old == nil && value == nil:
	case in == idSpace && value == nil:
		s.replaceID(key, old, nil, 0)
	case in == idSpace:
		s.replaceID(key, old, value, numberIn(key))
	case in == timerSpace:
		s.timers.replace(&s.rows, key, old, value)
	case in != outbox:
		s.replace(key, old, value)
	case old == nil:
		s.enqueue(messageIn(key, value))
	case value == nil: // A message is never changed.
		s.dequeue(key, old)
	}
}

func (s store) Sweep(slots route.Range, cursor []byte) ([]byte, error) {
	seen, size := 0, 0
	return walk(&s.rows, &s.head, slots, cursor, func(row move.Row, theirs bool) bool {
		if seen == sweepRows || size >= 4*move.PageBytes {
			return false
		}
		if seen, size = seen+1, size+row.Bytes(); theirs {
			s.change(row.Key, row.Value, nil)
		}
		return true
	})
}

func (s store) Pass(cut uint64) uint64 {
	s.pass(cut)
	return s.head.cut
}

func (s store) Pack(slots route.Range) ([]byte, error) {
	b := s.packMarks(s.head.pack(field.AppendUint(field.AppendUint(nil, s.head.time), s.head.seq)), slots)
	b, packErr := s.packSwitches(b)
	if packErr == nil {
		b, packErr = s.packMigrations(b, slots)
	}
	if packErr != nil {
		return nil, packErr
	}
	err := s.scan(extentSpace.key(), after(extentSpace.key()), func(key, _ []byte) bool {
		name := field.NewReader(key[1:])
		b, packErr = s.packFeed(b, string(name.Bytes()))
		return packErr == nil
	})
	return b, errors.Join(err, packErr)
}

func (s store) Unpack(giver afloat.GroupID, baggage []byte) (err error) {
	r := field.NewReader(baggage)
	s.head.time, s.head.seq = max(s.head.time, r.Uint()), max(s.head.seq, r.Uint())
	s.unpackAgeing(&r)
	s.unpackMarks(&r)
	err = errors.Join(s.unpackSwitches(&r), s.unpackMigrations(&r))
	for r.Len() > 0 && err == nil {
		err = s.unpackFeed(giver, &r)
	}
	return err
}

// packFeed appends a feed's name, its retention limit, its last event's number, and each [Wait] that is recorded after
// that event.
func (s store) packFeed(b []byte, feed string) ([]byte, error) {
	e, extentErr := extentOf(s, feed)
	b, waitsErr := appendWaits(field.AppendUint(field.AppendUint(field.AppendBytes(b, feed), e.retention), e.last), s, feed, e.last, e.last)
	return b, errors.Join(extentErr, waitsErr)
}

// unpackFeed records that a feed's consumers must handle the events of the group from which slots have moved here,
// before this group's later events.
func (s store) unpackFeed(giver afloat.GroupID, r *field.Reader) error {
	feed, retention, last := string(r.Bytes()), r.Uint(), r.Uint()
	e, err := extentOf(s, feed)
	if e == (extent{retention: defaultRetention}) {
		e.retention = retention
	}
	for _, w := range append(readWaits(r), Wait{giver, last}) {
		if w.Group != s.stored.group && w.Number > 0 {
			err = errors.Join(err, s.raise(waitKey(feed, e.last, w.Group), w.Number))
		}
	}
	return errors.Join(err, s.putExtent(feed, e))
}

// raise makes the number in a row at least n.
func (s store) raise(key []byte, n uint64) error {
	row, err := s.get(key)
	old, _ := binary.Uvarint(row)
	s.replace(key, row, field.AppendUint(nil, max(old, n)))
	return err
}
