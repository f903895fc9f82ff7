package state

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/move"
)

// Idempotency keys are most of what a busy group stores, and hardly any is read again. So they are not indexed or
// deleted one by one. Keys with close deadlines form a generation, whose rows are adjacent. A generation is deleted as
// one range, once the horizon (horizon.go) has reached all of its deadlines.
//
// A generation is named by its end, a time that none of its deadlines is beyond. The name does not depend on the group,
// so its rows can move to another group like any others. A key's row has a hash of the command, and the command's
// result.

// generation summarises a set of idempotency keys with close deadlines, which are stored and deleted together.
type generation struct {
	// end names the generation, and last is the latest deadline in it. A row does not store its deadline, so one that
	// has moved here counts as expiring at end.
	end, last uint64
	// count is the number of its rows, and sum is the sum of their hashes.
	count, sum uint64
}

// endFor returns the time at which an idempotency key with this deadline is deleted, together with the rest of its
// generation. It rounds the deadline up to a multiple of a power of two of seconds that is at most keep. So a key is
// kept for less than twice keep, and at most three generations are live.
func endFor(deadline uint64, keep time.Duration) uint64 {
	width := uint64(time.Second) << (bits.Len64(uint64(keep/time.Second)|1) - 1)
	return (deadline + width - 1) / width * width
}

// idOffset is the length of the prefix that names a row's space and generation. The rest of the row's key is the slot,
// the application's key and the idempotency key, and is the same in every generation.
const idOffset = 1 + numberBytes

func setEnd(key []byte, end uint64) { binary.BigEndian.PutUint64(key[1:], end) }

// idKey returns the key of the row for a call's idempotency key, with the generation left as 0. It is valid until idKey
// is called again.
func (m *Machine) idKey(call *Call) []byte {
	return append(appendOwner(binary.BigEndian.AppendUint64(append(m.scratch.idKey[:0], byte(idSpace)), 0), call.Key), call.ID...)
}

// findID looks for an idempotency key's row in every generation, newest first. If it finds the row, it leaves key with
// that generation filled in.
func (m *Machine) findID(key []byte) ([]byte, error) {
	hash := hashOfID(key)
	for _, g := range slices.Backward(m.head.generations) {
		if m.filters[g.end].mayHave(hash) {
			setEnd(key, g.end)
			if row, err := m.get(key); row != nil || err != nil {
				return row, err
			}
		}
	}
	return nil, nil
}

// replaceID is [rows.replace] for the row of an idempotency key that must be kept until deadline. It also updates the
// generation's summary and filter.
func (m *Machine) replaceID(key, old, row []byte, deadline uint64) {
	h, end := &m.head, numberIn(key)
	i, found := slices.BinarySearchFunc(h.generations, end, func(g generation, end uint64) int { return cmp.Compare(g.end, end) })
	if !found {
		h.generations = slices.Insert(h.generations, i, generation{end: end})
		m.beginFilter(end)
	}
	g, sumBefore := &h.generations[i], h.sum
	m.replace(key, old, row)
	g.sum, g.last = g.sum+h.sum-sumBefore, max(g.last, deadline)
	if old == nil {
		g.count++
		m.filters[end].add(hashOfID(key))
	} else if row == nil {
		g.count--
	}
	if g.count == 0 {
		h.generations = slices.Delete(h.generations, i, i+1)
		m.dropFilter(end)
	}
}

// remember stores a command's result under its idempotency key.
func (m *Machine) remember(key []byte, call *Call, row []byte) {
	// The deadline is rounded up to a whole second, as the client's own deadline (Call.Until) is.
	deadline := max(call.until(), ((m.head.time+uint64(call.Keep))/uint64(time.Second)+1)*uint64(time.Second))
	setEnd(key, endFor(deadline, call.Keep))
	m.replaceID(key, nil, row, deadline)
	m.head.keptUntil, m.head.keep = max(m.head.keptUntil, deadline), max(m.head.keep, uint64(call.Keep))
}

// prolong extends the life of an idempotency key's row to the deadline of a retry that it has answered, so that a
// delayed copy of that retry cannot run.
func (m *Machine) prolong(key []byte, call *Call, row []byte) {
	until, old := call.until(), row
	if until <= m.head.time {
		return
	}
	if until > numberIn(key) {
		m.replaceID(key, row, nil, 0)
		setEnd(key, endFor(until, call.Keep))
		old = nil
	} else if slices.ContainsFunc(m.head.generations, func(g generation) bool { return g.end == numberIn(key) && g.last >= until }) {
		return
	}
	m.replaceID(key, old, row, until)
	m.head.keptUntil = max(m.head.keptUntil, until)
}

// mayForget reports whether idempotency keys may be dropped now. While slots are moving in or out they may not. The
// receiving group gets the keys' rows before it learns how far they have aged, and is not told of keys that the giving
// group drops.
func (m *Machine) mayForget() bool {
	s := m.moves.State()
	return s.In.From == 0 && s.Out.Phase == move.Idle
}

// forgetIDs drops the generations of idempotency keys that have expired. Their rows are deleted by the next write to
// the database, which must finish before the next entry is applied.
func (m *Machine) forgetIDs() {
	h := &m.head
	h.generations = slices.DeleteFunc(h.generations, func(g generation) bool {
		if g.last > h.horizon || !m.mayForget() {
			return false
		}
		h.sum, m.forgotten = h.sum-g.sum, true
		m.dropFilter(g.end)
		return true
	})
}

// nextToForget returns the earliest deadline at which a generation of idempotency keys can be dropped, or Never.
func (m *Machine) nextToForget() uint64 {
	next := uint64(Never)
	for _, g := range m.head.generations {
		if m.mayForget() {
			next = min(next, g.last)
		}
	}
	return next
}

func appendGenerations(b []byte, all []generation) []byte {
	b = field.AppendUint(b, len(all))
	for _, g := range all {
		b = field.AppendUint(field.AppendUint(field.AppendUint(field.AppendUint(b, g.end), g.last), g.count), g.sum)
	}
	return b
}

func readGenerations(r *field.Reader) (all []generation) {
	for range r.Count(4) {
		all = append(all, generation{r.Uint(), r.Uint(), r.Uint(), r.Uint()})
	}
	return all
}
