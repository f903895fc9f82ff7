package state

import (
	"time"

	"github.com/afloat-raft/afloat/internal/field"
)

// An idempotency key must be kept for its whole duration in real time. But the group's time can jump ahead if most
// hosts' clocks do, and then stands still. So a key is not forgotten when the group's time reaches the key's deadline, but
// when the group's horizon does. The horizon trails the group's time by a margin that is measured with the host's
// monotonic clock.
//
// At each command and tick, each replica notes the offset of the group's time from its monotonic clock. The spread is
// the highest offset minus the lowest. The leader's ticks raise the horizon to a time that the leader has applied,
// minus its spread. Suppose that a key was stored at monotonic time t, to be kept for k. Its deadline is at least t +
// lowest + k, so it is forgotten at a group's time of at least t + k + highest. Therefore:
//
//   - The monotonic clock is then at t + k or later, so k has really passed.
//   - At t + k, no client's estimate of the group's time was beyond that time. So an attempt made by then is refused
//     as late, however long it was delayed.
//
// The horizon is never ahead of the group's time, so a fast monotonic clock does no harm by itself either. The horizon
// also stands in for the offsets that a replica has not seen, as before a restart: no key needs more real time than
// lies between the horizon and its deadline.

// ticksPerKeep is how many times, within the lifetime of an idempotency key, a group writes an entry that records how
// far its keys have aged. If all replicas restart, the time since the last such entry does not count towards any key's
// expiry.
const ticksPerKeep = 16

// ageing is the part of a group's replicated state that says which idempotency keys may be forgotten.
type ageing struct {
	// horizon is the latest deadline whose keys may be forgotten. keptUntil is the latest deadline that any key has
	// had.
	horizon, keptUntil uint64
	// keep is the longest [Call.Keep] of any key since the group last held none.
	keep uint64
	// intakes counts the slot moves that have brought in idempotency keys from another group. A leader's proposal to
	// expire keys takes effect only if that leader had seen all of those moves.
	intakes uint64
}

func (a *ageing) holdsKeys() bool { return a.keptUntil > a.horizon }

// Horizon is a replica's proposal for the group's horizon: the latest deadline whose idempotency keys it knows to have
// been kept long enough.
type Horizon struct{ intakes, time uint64 }

// offsets are the lowest and the highest offset of the group's time from the monotonic clock.
type offsets struct{ lowest, highest int64 }

func (o *offsets) add(offset int64) {
	o.lowest, o.highest = min(o.lowest, offset), max(o.highest, offset)
}

// stopwatch is one replica's record of how the group's time has run against the host's monotonic clock. Replicas need
// not agree on it.
type stopwatch struct {
	// now is the monotonic clock at the start of the present batch.
	now int64
	// all is the range of offsets between the group's time and the monotonic clock. Its width is the margin by which
	// idempotency keys are kept longer. recent has only the offsets since the monotonic time began, at which the
	// group's time was beganAt. recent replaces all once both clocks have advanced by a key's lifetime, so that an old
	// jump of the clock stops counting.
	all, recent offsets
	began       int64
	beganAt     uint64
}

func (w *stopwatch) offsetOf(groupTime uint64) int64 { return int64(groupTime) - w.now }

func (w *stopwatch) spread() uint64 { return uint64(max(w.all.highest-w.all.lowest, 0)) }

func (w *stopwatch) beginRecent(h *head) {
	w.recent, w.began, w.beganAt = offsets{w.offsetOf(h.time), w.offsetOf(h.time)}, w.now, h.time
}

// restart resets the stopwatch for a state whose history the replica has not seen, as after a start or a restore.
func (w *stopwatch) restart(h *head, now time.Duration) {
	w.now = int64(now)
	w.all = offsets{w.offsetOf(h.horizon), w.offsetOf(h.time)}
	w.beginRecent(h)
}

// observeTime records the current offset of the group's time from the monotonic clock. It runs before each command and
// tick.
func (m *Machine) observeTime() {
	h, w := &m.head, &m.stopwatch
	w.all.add(w.offsetOf(h.time))
	w.recent.add(w.offsetOf(h.time))
	if !h.holdsKeys() {
		h.keep = 0
		m.raiseHorizon(h.time)
		w.beginRecent(h)
	} else if w.now-w.began >= int64(h.keep) && h.time-w.beganAt >= h.keep {
		w.all = w.recent
		w.beginRecent(h)
	}
}

func (m *Machine) raiseHorizon(to uint64) {
	h, w := &m.head, &m.stopwatch
	if to > h.horizon {
		h.horizon = min(to, h.time)
		w.all.lowest = max(w.all.lowest, w.offsetOf(h.horizon))
	}
}

// vouch returns the deadline up to which this replica would let idempotency keys be forgotten. It also returns the
// group's time at which the next tick, the entry that carries that deadline, is due. An idle group needs two ticks to
// forget keys: the first only advances its time.
func (m *Machine) vouch() (_ Horizon, due uint64) {
	h, w := &m.head, &m.stopwatch
	due = m.nextToForget()
	if h.holdsKeys() {
		due = min(due, h.horizon+max(h.keep/ticksPerKeep, uint64(time.Second)))
	}
	if due > h.horizon && due != Never {
		due += w.spread()
	}
	return Horizon{h.intakes, h.time - min(h.time, w.spread())}, due
}

func (a *ageing) pack(b []byte) []byte {
	return field.AppendUint(field.AppendUint(field.AppendUint(b, a.horizon), a.keptUntil), a.keep)
}

// unpackAgeing merges in the expiry state of the idempotency keys that have moved here with slots. It lowers the
// deadline up to which keys may be forgotten to that of their previous group, so that they are kept long enough.
func (m *Machine) unpackAgeing(r *field.Reader) {
	giver, h, w := ageing{horizon: r.Uint(), keptUntil: r.Uint(), keep: r.Uint()}, &m.head, &m.stopwatch
	if !giver.holdsKeys() {
		return
	}
	h.ageing = ageing{min(h.horizon, giver.horizon), max(h.keptUntil, giver.keptUntil), max(h.keep, giver.keep), h.intakes + 1}
	w.all.add(w.offsetOf(giver.horizon))
	w.all.add(w.offsetOf(h.time))
	w.beginRecent(h)
}
