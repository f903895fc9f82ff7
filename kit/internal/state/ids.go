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

// Idempotency keys are most of what a busy group stores, and hardly any is read again. So none is indexed or deleted by itself.
// Those whose deadlines are close form a generation, whose rows lie together. It is deleted as one range once the horizon has reached all of them.
//
// A generation is named by its end, which no deadline in it is beyond. That is the same in every group, so its rows move like any others.
// The row of a key has a hash of its command, and the result.

// generation is the head's account of one.
type generation struct {
	// last is the latest deadline in it. A row that has moved here does not tell its own, which so counts as the end.
	end, last uint64
	// count and sum are those of its rows.
	count, sum uint64
}

// endFor rounds a deadline up, to a power of two of seconds that is no more than keep. So a key is kept less than twice that long, in one of three generations.
func endFor(deadline uint64, keep time.Duration) uint64 {
	width := uint64(time.Second) << (bits.Len64(uint64(keep/time.Second)|1) - 1)
	return (deadline + width - 1) / width * width
}

// idOffset is where the slot, the application's key and the idempotency key begin in a row's key. They are the row's name in any generation.
const idOffset = 1 + numberBytes

func setEnd(key []byte, end uint64) { binary.BigEndian.PutUint64(key[1:], end) }

// idKey returns the key of a call's row, but for its generation. It is valid until the next call.
func (m *Machine) idKey(call *Call) []byte {
	return append(appendOwner(binary.BigEndian.AppendUint64(append(m.scratch.idKey[:0], byte(idSpace)), 0), call.Key), call.ID...)
}

// findID looks for a row in every generation, and leaves the one that has it in the key.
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

// replaceID is [rows.replace] for the row of an idempotency key, which must be kept until a deadline.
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
	// The deadline is rounded up to a second, as an attempt's Until is.
	deadline := max(call.until(), ((m.head.time+uint64(call.Keep))/uint64(time.Second)+1)*uint64(time.Second))
	setEnd(key, endFor(deadline, call.Keep))
	m.replaceID(key, nil, row, deadline)
	m.head.keptUntil, m.head.keep = max(m.head.keptUntil, deadline), max(m.head.keep, uint64(call.Keep))
}

// prolong keeps a row for as long as an attempt is valid.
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

// mayForget is false during a move. The taker has the giver's rows before it has the giver's horizon, and is not told of a range that is deleted.
func (m *Machine) mayForget() bool {
	s := m.moves.State()
	return s.In.From == 0 && s.Out.Phase == move.Idle
}

// forgetIDs drops the generations that the horizon has passed. Their rows go with the write-back that must follow the entry.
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

// nextToForget returns the horizon at which a generation can be dropped, or Never.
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
