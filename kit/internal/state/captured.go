package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/route"
)

// This file has the queries that read a group's captured state at a cut (cut.go). A capture may include rows of slots
// that are moving to or from another group. Only the states of all groups together say which group holds such a slot,
// so the caller filters the rows by slot.

// part is what a query at a consistent cut asks for.
type part byte

const (
	movesPart part = iota
	valuesPart
	outboxPart
	marksPart
	feedPart
)

// pageRows is the most rows that a query scans for one page of its results.
const pageRows = 16 << 10

func (p part) at(m route.Map, cut uint64) []byte {
	return field.AppendUint(field.AppendUint(opAtCut.begin(m), cut), p)
}

func (m *Machine) readAtCut(r *field.Reader) (answer []byte, _ error) {
	cut, p := r.Uint(), part(r.UpTo(uint64(feedPart)))
	if r.Err() != nil {
		return malformed.result(), nil
	}
	err := m.captures.read(cut, func(from *view) (err error) {
		switch p {
		case movesPart:
			answer = append(done.result(), from.head.moves...)
		case valuesPart:
			answer, err = valuesPage(from.layers, r.Bytes(), r.Rest())
		case outboxPart:
			answer, err = outboxPage(from.layers, string(r.Bytes()), r.Rest())
		case marksPart:
			answer, err = whichHaveRun(from.layers, r)
		case feedPart:
			answer, err = lastEvent(from.layers, string(r.Rest()))
		}
		return err
	})
	return answer, err
}

// MovesAt returns the query for a group's encoded [move.State] at a consistent cut.
func MovesAt(m route.Map, cut uint64) []byte { return movesPart.at(m, cut) }

// ValuesAt returns the query for a page of a table's values at a consistent cut, whichever keys they belong to. The
// first page's cursor is empty. [PageIn] reads the outcome.
func ValuesAt(m route.Map, cut uint64, table string, cursor []byte) []byte {
	return append(field.AppendBytes(valuesPart.at(m, cut), table), cursor...)
}

// OutboxAt returns the query for a page of the outbox's messages of one kind, at a consistent cut. It is paged like
// [ValuesAt].
func OutboxAt(m route.Map, cut uint64, message string, cursor []byte) []byte {
	return append(field.AppendBytes(outboxPart.at(m, cut), message), cursor...)
}

// Item is a value or a message at a consistent cut.
type Item struct {
	// For a value, Slot and Key are its own. For a message, Slot is the sender's and Key is the receiver's.
	Slot route.Slot
	Key  string
	// A value has an ID, and a message a Seq.
	ID      string
	Seq     uint64
	Payload []byte
}

func appendItem[T string | []byte](b []byte, slot route.Slot, key, id T, seq uint64, payload []byte) []byte {
	return field.AppendBytes(field.AppendUint(field.AppendBytes(field.AppendBytes(field.AppendUint(b, slot), key), id), seq), payload)
}

// PageIn decodes the answer to [ValuesAt] or [OutboxAt]. It returns the page's items, and the next page's cursor, which
// is empty after the last page. If err is not nil, it returns err.
func PageIn(result []byte, err error) (items []Item, next []byte, _ error) {
	if result, err = Outcome(result, err); err != nil {
		return nil, nil, err
	}
	r := field.NewReader(result)
	for next = r.Bytes(); r.Len() > 0; {
		items = append(items, Item{readSlot(&r), string(r.Bytes()), string(r.Bytes()), r.Uint(), r.Bytes()})
	}
	return items, next, r.Err()
}

// page returns one page of a scan over a space, beginning at cursor. It calls pick for each row, to append the row to
// the page if it is wanted.
func page(from reader, in space, cursor []byte, pick func(items, key, value []byte) []byte) ([]byte, error) {
	var items, next []byte
	seen := 0
	err := from.scan(append(in.key(), cursor...), after(in.key()), func(key, value []byte) bool {
		if seen++; seen > pageRows || len(items) >= pageBytes {
			next = slices.Clone(key[1:])
			return false
		}
		items = pick(items, key, value)
		return true
	})
	return append(field.AppendBytes(done.result(), next), items...), err
}

func valuesPage(from reader, table, cursor []byte) ([]byte, error) {
	return page(from, valueSpace, cursor, func(items, row, value []byte) []byte {
		slot, _ := slotOf(row)
		r := field.NewReader(row[3:]) // The space and the slot come first.
		if key := r.Bytes(); bytes.Equal(r.Bytes(), table) {
			items = appendItem(items, slot, key, r.Rest(), 0, value)
		}
		return items
	})
}

func outboxPage(from reader, message string, cursor []byte) ([]byte, error) {
	return page(from, outbox, cursor, func(items, key, row []byte) []byte {
		if l, _ := decodeLetter(row); l.name == message {
			items = appendItem(items, l.from, l.key, "", numberIn(key), l.payload)
		}
		return items
	})
}

// HaveRun returns the query that asks the receiver of some messages which of them it had run at a consistent cut. The
// outcome has one byte for each message, which is 1 if it had run.
func HaveRun(m route.Map, cut uint64, messages []Item) []byte {
	b := marksPart.at(m, cut)
	for _, message := range messages {
		b = field.AppendUint(field.AppendUint(field.AppendUint(b, message.Slot), route.SlotOf(message.Key)), message.Seq)
	}
	return b
}

func whichHaveRun(from reader, r *field.Reader) ([]byte, error) {
	var marks []*mark
	err := scanMarks(from, func(k *mark) { marks = append(marks, k) })
	answer := done.result()
	for r.Len() > 0 {
		sender, receiver, seq := readSlot(r), readSlot(r), r.Uint()
		answer = field.AppendBool(answer, slices.ContainsFunc(marks, func(k *mark) bool { return k.covers(sender, receiver, seq) }))
	}
	return answer, err
}

// Place is a position in one group's part of an event feed: an event's number, and a hash of the log entry that
// published it (its origin). The zero Place is before the first event.
type Place struct{ Number, Origin uint64 }

// LastEventAt returns the query for the last event of a feed at a consistent cut. [PlaceIn] reads its outcome.
func LastEventAt(m route.Map, cut uint64, feed string) []byte {
	return append(feedPart.at(m, cut), feed...)
}

func lastEvent(from reader, feed string) ([]byte, error) {
	e, err := extentOf(from, feed)
	origin, _, originErr := e.originOf(from, feed, e.last)
	return field.AppendUint(field.AppendUint(done.result(), e.last), origin), errors.Join(err, originErr)
}

// originOf returns the hash of the log entry that published the event with the given number. The hash is known only if
// the event is still kept, or was the last to be dropped.
func (e extent) originOf(from reader, feed string, number uint64) (origin uint64, known bool, _ error) {
	if number == e.dropped {
		return e.droppedOrigin, true, nil
	}
	row, err := from.get(eventKey(feed, number))
	if row == nil {
		return 0, false, err
	}
	return binary.BigEndian.Uint64(row), true, nil
}

// PlaceIn decodes the result of a [LastEventAt] query. If err is not nil, it returns err.
func PlaceIn(result []byte, err error) (Place, error) {
	if result, err = Outcome(result, err); err != nil {
		return Place{}, err
	}
	r := field.NewReader(result)
	return Place{r.Uint(), r.Uint()}, r.End()
}

// Seek returns the entry that sets a consumer's cursor to just after an event. It can move the cursor back, so the
// entry must not be applied a second time later. [Number] reads its outcome, which is 0 if the group has lost the event
// in a restore or a forced recovery. The cursor is then unchanged.
func Seek(m route.Map, feed, consumer string, past Place) []byte {
	return append(field.AppendUint(field.AppendUint(field.AppendBytes(opSeek.begin(m), feed), past.Number), past.Origin), consumer...)
}

func (m *Machine) seek(r *field.Reader) ([]byte, error) {
	feed, past, consumer := string(r.Bytes()), Place{r.Uint(), r.Uint()}, string(r.Rest())
	e, err := extentOf(m, feed)
	if err != nil || r.Err() != nil {
		return malformed.result(), err
	}
	// The origin hash of an event before the last dropped one is unknown, so it cannot be checked. Such a position is
	// accepted, since a consumer there is told in any case that it has missed events.
	origin, known, err := e.originOf(m, feed, past.Number)
	found := past.Number < e.dropped || known && origin == past.Origin
	if found && err == nil {
		err = m.setCursor(feed, consumer, field.AppendUint(nil, past.Number))
	}
	return field.AppendBool(done.result(), found), err
}
