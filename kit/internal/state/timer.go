package state

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/afloat-raft/afloat/internal/field"
)

// Never is later than every deadline.
const Never = math.MaxUint64

// maxDue is the most timers that fire at one command, or at one entry that only advances the time. Every build must
// use the same value, or replicas would diverge.
const maxDue = 256

// queue indexes the timers by their deadlines.
type queue struct {
	// next is at or before the earliest deadline. It only saves scans, so replicas need not agree on it.
	next uint64
	// last, unless nil, is the last key that a scan has passed. The next scan begins after it, and so need not step over
	// all the timers that have fired with the same deadline.
	last []byte
	// The timers of slots that the group does not serve never fire, so next ignores them. skipped is at or before the
	// earliest deadline of those timers.
	skipped uint64
}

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
		r.replace(indexed, nil, []byte{})
		if r.newTimers.keys = append(r.newTimers.keys, indexed); bytes.Compare(indexed, q.last) <= 0 {
			q.last = nil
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
func (q *queue) reconsider() { q.next, q.skipped, q.last = min(q.next, q.skipped), Never, nil }

// due returns the keys of up to limit timers whose deadlines have come, earliest first. The caller must delete or
// postpone them all.
func (q *queue) due(r *rows, limit int) (keys [][]byte, err error) {
	if q.next > r.head.time {
		return nil, nil
	}
	from := timerQueue.at(q.next)
	if bytes.Compare(q.last, from) >= 0 {
		from = append(slices.Clone(q.last), 0)
	}
	q.next = Never
	err = r.scanTimers(from, func(key []byte) bool {
		deadline, row := numberIn(key), key[1+numberBytes:]
		if deadline > r.head.time || len(keys) == limit {
			q.next = deadline
			return false
		}
		q.last = append(q.last[:0], key...)
		if slot, _ := slotOf(row); r.head.owns(slot) {
			keys = append(keys, slices.Clone(row))
		} else {
			q.skipped = min(q.skipped, deadline)
		}
		return true
	})
	return keys, err
}

// newTimers has the keys that were added to the index of timers, and that the database may lack. With them the index can
// be scanned without [rows.order], which would sort every other change too, and cost more than the timers' handlers do.
type newTimers struct {
	// keys may have been deleted again. The first writing of them are part of the write-back in progress.
	keys    [][]byte
	writing int
	// sorted, unless nil, has the first sortedKeys of them.
	sorted     *btree.BTreeG[change]
	sortedKeys int
}

// dropWritten forgets the keys of a write-back that has ended.
func (n *newTimers) dropWritten() {
	if n.writing > 0 {
		*n = newTimers{keys: slices.Clone(n.keys[n.writing:])}
	}
}

// scanTimers visits the keys of the index of timers, from one on, until visit returns false. visit must change no row.
func (r *rows) scanTimers(from []byte, visit func(key []byte) bool) error {
	n := &r.newTimers
	if n.sorted == nil {
		n.sorted = newChanges()
	}
	for ; n.sortedKeys < len(n.keys); n.sortedKeys++ {
		n.sorted.ReplaceOrInsert(change{n.keys[n.sortedKeys], []byte{}})
	}
	return layers{r.stored, n.sorted}.scan(from, after(timerQueue.key()), func(key, _ []byte) bool {
		changed := r.inMemory(key)
		return changed != nil && changed.is(absent) || visit(key)
	})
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
