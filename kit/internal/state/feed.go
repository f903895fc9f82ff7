package state

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// A feed is a log of events for outside consumers. Each group numbers its events of a feed from 1, without gaps, and
// keeps the newest of them up to a size. Events and consumers' cursors belong to the group, and do not move with a
// slot.
//
// So a key that has moved has its earlier events in one group, and its later ones in another. To keep them in order, a
// group that receives slots records a [Wait] after its last event. A consumer may read past that point only once it has
// handled the events that the slots' previous group published before it stopped serving them.
//
// A restore or a forced recovery can take a group back to an earlier state, and it then reuses numbers for other
// events. So an event also has an origin: a hash of the entry that published it, with that entry's term, index and
// time. The origin is the same wherever and whenever the entry is applied.

// These limits decide which events an applied entry drops, so every build must use the same values, or replicas would
// diverge.
const (
	defaultRetention = 64 << 20
	// maxDropped is how many old events one new event may push out.
	maxDropped = 64
)

func (s space) ofFeed(name string) []byte { return field.AppendBytes(s.key(), name) }

func eventKey(feed string, number uint64) []byte {
	return binary.BigEndian.AppendUint64(eventSpace.ofFeed(feed), number)
}

func cursorKey(feed, consumer string) []byte { return append(cursorSpace.ofFeed(feed), consumer...) }

// A consumer's pardon is stored as a cursor under its name and pardonSuffix. Retainer stands for the consumer in the
// request ids of the entries that set a feed's size. Neither is UTF-8, so they are no user's name.
const pardonSuffix, Retainer = "/\xffskips", "\xffretains"

// PardonOf returns the name of the cursor that lets a consumer skip dropped events. A certificate for the consumer is
// good for it.
func PardonOf(consumer string) string { return consumer + pardonSuffix }

// writerBit is set in the client ids of [WriterOf], and in none that package route draws.
const writerBit = 1 << 63

// WriterOf returns the client id that all writes to a consumer's cursor and to its pardon have, from any process.
func WriterOf(feed, consumer string) uint64 {
	return hashOf([]byte(feed), []byte(strings.TrimSuffix(consumer, pardonSuffix))) | writerBit
}

// Wait says that a consumer must have handled a group's events up to a number.
type Wait struct {
	Group  afloat.GroupID
	Number uint64
}

// waitKey returns the key of the row that makes consumers wait for another group, once they have read up to the event
// numbered behind.
func waitKey(feed string, behind uint64, group afloat.GroupID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(waitSpace.ofFeed(feed), behind), uint64(group))
}

// appendWaits appends a count, and then the highest [Wait] for each group that is recorded after one of the events
// numbered first to last.
func appendWaits(b []byte, from reader, feed string, first, last uint64) ([]byte, error) {
	highest := map[uint64]uint64{}
	err := from.scan(waitKey(feed, first, 0), waitKey(feed, last+1, 0), func(key, row []byte) bool {
		group := binary.BigEndian.Uint64(key[len(key)-numberBytes:])
		number, _ := binary.Uvarint(row)
		highest[group] = max(highest[group], number)
		return true
	})
	b = field.AppendUint(b, len(highest))
	for _, group := range slices.Sorted(maps.Keys(highest)) {
		b = field.AppendUint(field.AppendUint(b, group), highest[group])
	}
	return b, err
}

func readWaits(r *field.Reader) (waits []Wait) {
	for range r.Count(2) {
		waits = append(waits, Wait{afloat.GroupID(r.Uint()), r.Uint()})
	}
	return waits
}

// extent describes the events that a group keeps of a feed: those numbered above dropped, up to last. bytes is their
// size, and retention the limit on that. droppedOrigin is the origin of the event numbered dropped.
type extent struct{ dropped, last, bytes, retention, droppedOrigin uint64 }

func extentOf(from reader, feed string) (extent, error) {
	row, err := from.get(extentSpace.ofFeed(feed))
	if row == nil {
		return extent{retention: defaultRetention}, err
	}
	r := field.NewReader(row)
	return extent{r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()}, nil
}

func (m *Machine) putExtent(feed string, e extent) error {
	var row []byte
	for _, n := range [...]uint64{e.dropped, e.last, e.bytes, e.retention, e.droppedOrigin} {
		row = field.AppendUint(row, n)
	}
	return m.set(extentSpace.ofFeed(feed), row)
}

// cause is the log entry that is being applied. The events that it publishes are tagged with its hash, which is
// computed only if there is such an event.
type cause struct {
	entry *afloat.Command
	hash  uint64
}

func (c *cause) origin() uint64 {
	if c.hash == 0 {
		var place [3 * numberBytes]byte
		for i, n := range [...]uint64{c.entry.Term, c.entry.Index, uint64(c.entry.Time.UnixNano())} {
			binary.BigEndian.PutUint64(place[i*numberBytes:], n)
		}
		c.hash = hashOf(place[:], c.entry.Data)
	}
	return c.hash
}

// countedBytes returns the size that an event's row counts for in its feed's retention limit. That is the whole row
// except the hash of the publishing entry at its start.
func countedBytes(row []byte) uint64 { return uint64(len(row) - numberBytes) }

// Publish adds an event to a feed.
func (tx *Tx) Publish(feed string, payload []byte) {
	tx.note(Publishes, feed, "", payload)
	m := tx.machine
	e, err := extentOf(m, feed)
	tx.Must(err)
	row := binary.BigEndian.AppendUint64(make([]byte, 0, 32+len(tx.key)+len(tx.id)+len(payload)), m.cause.origin())
	row = append(field.AppendBytes(field.AppendBytes(field.AppendUint(row, m.head.time), tx.key), tx.id), payload...)
	if !tx.checkSize(feed, len(row)) {
		return
	}
	for range maxDropped {
		if e.dropped == e.last || e.bytes+countedBytes(row) <= e.retention {
			break
		}
		e.dropped++
		key := eventKey(feed, e.dropped)
		oldest, err := m.get(key)
		tx.Must(err)
		m.replace(key, oldest, nil)
		e.bytes, e.droppedOrigin = e.bytes-countedBytes(oldest), binary.BigEndian.Uint64(oldest)
	}
	e.last, e.bytes = e.last+1, e.bytes+countedBytes(row)
	m.replace(eventKey(feed, e.last), nil, row)
	tx.Must(m.putExtent(feed, e))
	m.notePublished(feed)
}

// Retain returns the entry that sets how many bytes of a feed a group keeps.
func Retain(m route.Map, feed string, bytes uint64) []byte {
	return field.AppendUint(field.AppendBytes(opRetain.begin(m), feed), bytes)
}

// Advance returns the entry that moves a consumer's cursor past an event. The event is named by its number, and by the
// hash of the entry that published it (origin). The cursor never moves back.
func Advance(m route.Map, feed, consumer string, past, origin uint64) []byte {
	return append(field.AppendUint(field.AppendUint(field.AppendBytes(opAdvance.begin(m), feed), past), origin), consumer...)
}

func (m *Machine) changeFeed(o op, r *field.Reader) ([]byte, error) {
	feed, number := string(r.Bytes()), r.Uint()
	e, err := extentOf(m, feed)
	switch {
	case err != nil || r.Err() != nil:
		return malformed.result(), err
	case o == opRetain:
		e.retention = number
		return done.result(), m.putExtent(feed, e)
	}
	origin, consumer := r.Uint(), string(r.Rest())
	if r.Err() != nil {
		return malformed.result(), nil
	}
	cursor, _, err := cursorOf(m, feed, consumer)
	if err != nil {
		return nil, err
	}
	// The consumer may have read the event before a restore or a forced recovery replaced it. The cursor must not then
	// pass the new events with those numbers, so the origin must match. The origin of an event before the last dropped
	// one is unknown, but a cursor there has fallen behind in any case.
	row, err := m.get(eventKey(feed, number))
	if err != nil {
		return nil, err
	}
	if number < e.dropped || number == e.dropped && origin == e.droppedOrigin || row != nil && origin == binary.BigEndian.Uint64(row) {
		cursor = max(cursor, number)
	}
	return done.result(), m.setCursor(feed, consumer, field.AppendUint(nil, cursor))
}

func cursorOf(from reader, feed, consumer string) (cursor uint64, known bool, err error) {
	row, err := from.get(cursorKey(feed, consumer))
	cursor, _ = binary.Uvarint(row)
	return cursor, row != nil, err
}

// Event is one event of a feed, with the time, key and idempotency key of the handler that published it.
type Event struct {
	Origin, Time uint64
	Key, ID      string
	Payload      []byte
}

// Unread are a consumer's next events in one group.
type Unread struct {
	// Events follow the event numbered After. Lost counts the earlier events that were dropped before the consumer had
	// read them.
	After, Lost uint64
	Events      []Event
	// DroppedOrigin is the hash of the log entry that published the last event that was dropped.
	DroppedOrigin uint64
	// New means that the group has no cursor for the consumer, which has then handled none of the group's events.
	New bool
	// Waits name the events of other groups that the consumer must handle before Events. They include those among the
	// lost events. Takers are the groups to which this group has handed slots.
	Waits  []Wait
	Takers []afloat.GroupID
}

// Cursor returns the number of the last event that the consumer has handled or skipped.
func (u *Unread) Cursor() uint64 { return u.After - u.Lost }

// UnreadQuery returns the query for a consumer's next events. [UnreadIn] reads its outcome.
func UnreadQuery(m route.Map, feed, consumer string) []byte {
	return append(field.AppendBytes(opUnread.begin(m), feed), consumer...)
}

func unread(from reader, moves []byte, r *field.Reader) ([]byte, error) {
	feed, consumer := string(r.Bytes()), string(r.Rest())
	e, err := extentOf(from, feed)
	if err != nil {
		return nil, err
	}
	cursor, known, err := cursorOf(from, feed, consumer)
	if err != nil {
		return nil, err
	}
	after := max(cursor, e.dropped)
	b := field.AppendUint(field.AppendUint(field.AppendUint(done.result(), after), after-cursor), e.droppedOrigin)
	b, err = appendWaits(field.AppendBool(b, !known), from, feed, cursor, after)
	if err != nil {
		return nil, err
	}
	b, last := field.AppendBytes(b, moves), e.last
	err = from.scan(waitKey(feed, after+1, 0), waitKey(feed, e.last+1, 0), func(key, _ []byte) bool {
		last = binary.BigEndian.Uint64(key[len(key)-2*numberBytes:])
		return false
	})
	if err != nil {
		return nil, err
	}
	err = from.scan(eventKey(feed, after+1), eventKey(feed, last+1), func(_, row []byte) bool {
		b = field.AppendBytes(b, row)
		return len(b) < pageBytes
	})
	return b, err
}

// UnreadIn decodes the result of an [UnreadQuery]. If err is not nil, it returns err.
func UnreadIn(result []byte, err error) (Unread, error) {
	if result, err = Outcome(result, err); err != nil {
		return Unread{}, err
	}
	r := field.NewReader(result)
	u := Unread{After: r.Uint(), Lost: r.Uint(), DroppedOrigin: r.Uint(), New: r.Bool(), Waits: readWaits(&r)}
	moves, err := move.Decode(r.Bytes())
	u.Takers = moves.Takers
	for r.Len() > 0 {
		whole := r.Bytes()
		if len(whole) < numberBytes {
			return u, field.ErrMalformed
		}
		row := field.NewReader(whole[numberBytes:])
		u.Events = append(u.Events, Event{binary.BigEndian.Uint64(whole), row.Uint(), string(row.Bytes()), string(row.Bytes()), row.Rest()})
	}
	return u, errors.Join(err, r.Err())
}

// WaitsBefore returns a consumer's query for the waits between its cursor and an event. [WaitsIn] reads its outcome.
func WaitsBefore(m route.Map, feed, consumer string, event uint64) []byte {
	return append(field.AppendUint(field.AppendBytes(opWaits.begin(m), feed), event), consumer...)
}

func waitsBefore(from reader, r *field.Reader) ([]byte, error) {
	feed, event, consumer := string(r.Bytes()), r.Uint(), string(r.Rest())
	cursor, _, err := cursorOf(from, feed, consumer)
	if err != nil || r.Err() != nil {
		return malformed.result(), err
	} else if event <= cursor {
		return field.AppendUint(done.result(), 0), nil
	}
	return appendWaits(done.result(), from, feed, cursor, event-1)
}

// WaitsIn decodes the result of a [WaitsBefore] query. If err is not nil, it returns err.
func WaitsIn(result []byte, err error) ([]Wait, error) {
	if result, err = Outcome(result, err); err != nil {
		return nil, err
	}
	r := field.NewReader(result)
	return readWaits(&r), r.End()
}

// DropConsumer returns the entry that deletes a consumer's cursor.
func DropConsumer(m route.Map, feed, consumer string) []byte {
	return append(field.AppendBytes(opDropConsumer.begin(m), feed), consumer...)
}

func (m *Machine) dropConsumer(r *field.Reader) ([]byte, error) {
	feed, consumer := string(r.Bytes()), string(r.Rest())
	if r.Err() != nil {
		return malformed.result(), nil
	}
	return done.result(), m.setCursor(feed, consumer, nil)
}
