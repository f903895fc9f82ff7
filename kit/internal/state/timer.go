package state

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/field"
)

// Never is later than every deadline.
const Never = math.MaxUint64

// maxDue is the most timers that fire at one command, or at one entry that only advances the time. Every build must
// use the same value, or replicas would diverge.
const maxDue = 256

// Due timers are read from their index in windows, because a scan first sorts all of the group's changes in memory. While
// a backlog lasts, the window doubles from leastWindowBytes to mostWindowBytes.
const leastWindowBytes, mostWindowBytes = 16 << 10, 1 << 20

// queue indexes the timers by their deadlines. Its fields only save scans, so replicas need not agree on them.
type queue struct {
	// window has the index's keys of the earliest timers, in order. They were due when they were read, and some may have
	// been stopped since. last is the last key that was read, or nil. windowBytes is the size of that read.
	window      [][]byte
	last        []byte
	windowBytes int
	// next is at or before the earliest deadline of the timers after last.
	next uint64
	// The timers of slots that the group does not serve never fire, so next ignores them. skipped is at or before the
	// earliest deadline of those timers.
	skipped uint64
}

// earliest is at or before the earliest deadline.
func (q *queue) earliest() uint64 {
	if len(q.window) > 0 {
		return min(q.next, numberIn(q.window[0]))
	}
	return q.next
}

// rewind makes the next scan begin with the earliest deadline.
func (q *queue) rewind() { q.next, q.window, q.last, q.windowBytes = q.earliest(), nil, nil, 0 }

func (q *queue) keyOf(key, value []byte) []byte {
	return append(append(timerQueue.key(), value[:numberBytes]...), key...)
}

// replace is [rows.replace] for a timer's row. It also updates the timer's row in the index by deadline.
func (q *queue) replace(r *rows, key, old, value []byte) {
	r.replace(key, old, value)
	if old != nil {
		r.replace(q.keyOf(key, old), []byte{}, nil)
	}
	if value != nil {
		indexed := q.keyOf(key, value)
		if r.replace(indexed, nil, []byte{}); bytes.Compare(indexed, q.last) <= 0 {
			q.rewind()
		}
		q.note(r, key, binary.BigEndian.Uint64(value))
	}
}

// note lowers q.next or q.skipped to a timer's deadline.
func (q *queue) note(r *rows, key []byte, deadline uint64) {
	if slot, _ := slotOf(key); r.head.owns(slot) {
		q.next = min(q.next, deadline)
	} else {
		q.skipped = min(q.skipped, deadline)
	}
}

// reconsider makes the skipped timers count again. It is called when the slots that the group serves have changed.
func (q *queue) reconsider() {
	q.rewind()
	q.next, q.skipped = min(q.next, q.skipped), Never
}

// due returns the keys of up to limit timers whose deadlines have come, earliest first. The caller must delete or
// postpone them all.
func (q *queue) due(r *rows, limit int) (keys [][]byte, err error) {
	for {
		if len(q.window) == 0 && q.next <= r.head.time {
			err = q.readWindow(r)
		}
		if len(q.window) == 0 || len(keys) == limit || err != nil {
			return keys, err
		}
		deadline, key := numberIn(q.window[0]), q.window[0][1+numberBytes:]
		if q.window = q.window[1:]; len(q.window) == 0 {
			q.window = nil // That frees its keys.
		}
		if slot, _ := slotOf(key); !r.head.owns(slot) {
			q.skipped = min(q.skipped, deadline)
		} else if row, err := r.peek(key); err != nil {
			return nil, err
		} else if row != nil && binary.BigEndian.Uint64(row) == deadline {
			keys = append(keys, key)
		}
	}
}

// readWindow fills the empty window with the next timers that are due.
func (q *queue) readWindow(r *rows) error {
	from := timerQueue.at(q.next)
	if bytes.Compare(q.last, from) >= 0 {
		from = append(slices.Clip(q.last), 0)
	}
	q.next, q.windowBytes = Never, min(max(2*q.windowBytes, leastWindowBytes), mostWindowBytes)
	left := q.windowBytes
	err := r.scan(from, after(timerQueue.key()), func(key, _ []byte) bool {
		if deadline := numberIn(key); deadline > r.head.time || left <= 0 {
			q.next = deadline
			return false
		}
		q.last, left = slices.Clone(key), left-len(key)
		q.window = append(q.window, q.last)
		return true
	})
	if left > 0 {
		q.windowBytes = 0
	}
	return err
}

// expire deletes the rows that are due, and calls expired after each.
func (q *queue) expire(r *rows, expired func(key []byte) error) error {
	keys, err := q.due(r, maxDue)
	for i := 0; i < len(keys) && err == nil; i++ {
		var row []byte
		// An earlier timer may have stopped or postponed this one.
		if row, err = r.get(keys[i]); row != nil && binary.BigEndian.Uint64(row) <= r.head.time {
			q.replace(r, keys[i], row, nil)
			err = expired(keys[i])
		}
	}
	return err
}

// SetTimer starts a timer, in place of any with the same name and id.
func (tx *Tx) SetTimer(name, id string, at time.Time) {
	sinceEpoch := max(at.Sub(time.Unix(0, 0)), 0) // Sub saturates, where UnixNano would wrap around.
	tx.putTimer(name, id, binary.BigEndian.AppendUint64(nil, uint64(sinceEpoch)))
}

// StopTimer stops a timer, if there is one.
func (tx *Tx) StopTimer(name, id string) { tx.putTimer(name, id, nil) }

func (tx *Tx) putTimer(name, id string, row []byte) {
	tx.note(SetsTimer, name, id, row)
	m, key := tx.machine, timerSpace.named(tx.key, name, id)
	if !tx.checkSize(name, len(key)) {
		return
	}
	old, err := m.get(key)
	if tx.Must(err); old != nil || row != nil {
		m.timers.replace(&m.rows, key, old, row)
	}
}

func (m *Machine) fireTimers() error {
	return m.timers.expire(&m.rows, func(row []byte) error {
		r := field.NewReader(row[3:]) // The space and the slot come first.
		key, name, id := string(r.Bytes()), string(r.Bytes()), string(r.Rest())
		if err := m.rules.Timer(m.begin(key), name, id); err != nil {
			return err
		}
		return m.deliverLocal()
	})
}

func (m *Machine) tick(r *field.Reader) ([]byte, error) {
	vouched := Horizon{r.Uint(), r.Uint()}
	if r.End() != nil {
		return malformed.result(), nil
	}
	if m.observeTime(); vouched.intakes == m.head.intakes {
		m.raiseHorizon(vouched.time)
	}
	if err := m.fireTimers(); err != nil {
		return nil, err
	}
	m.forgetIDs()
	return done.result(), nil
}
