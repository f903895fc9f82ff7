package state

import (
	"time"

	"github.com/afloat-raft/afloat/internal/field"
)

// The group's time jumps ahead if two voters' clocks do, and then stands still. So an idempotency key is not forgotten when that time
// reaches its deadline, but when the group's horizon does. The horizon follows the time at a distance, which a stopwatch sets.
//
// Each replica notes the offset of the group's time from its host's monotonic clock, at each command and tick. The spread is the highest
// offset less the lowest. The leader's ticks raise the horizon to a time that it has applied, less its spread. Take a key that was stored
// at the monotonic time t, to be kept for k. Its deadline is at least t + lowest + k, so it is forgotten at a group's time of at least t + k + highest:
//
//   - The monotonic clock is then at t + k or later, so k has really passed.
//   - No client's idea of the group's time was beyond that at t + k, so an attempt from then is late, however long it was held up.
//
// The horizon is never ahead of the group's time, so a monotonic clock that is fast does no harm by itself either.
// It also stands for the offsets that a replica has not seen: no key needs more real time than lies between the horizon and its deadline.

// ticksPerKeep is how often a group that holds keys stores its horizon, in the time for which it keeps one. A restart of all replicas loses the time since.
const ticksPerKeep = 16

// ageing is the part of a head that says which idempotency keys may be forgotten.
type ageing struct {
	// horizon is the latest deadline that may be forgotten, and keptUntil the latest that any key has had.
	horizon, keptUntil uint64
	// keep is the longest that a key was to be kept, since the group last held none.
	keep uint64
	// intakes counts the times that keys have come from another group. A tick speaks only for those that its leader had seen.
	intakes uint64
}

func (a *ageing) holdsKeys() bool { return a.keptUntil > a.horizon }

// Horizon is how far a replica can vouch that idempotency keys have been kept long enough.
type Horizon struct{ intakes, time uint64 }

// offsets are the lowest and the highest offset of the group's time from the monotonic clock.
type offsets struct{ lowest, highest int64 }

func (o *offsets) add(offset int64) {
	o.lowest, o.highest = min(o.lowest, offset), max(o.highest, offset)
}

// stopwatch is what one replica has seen of its group's time. Replicas need not agree on it.
type stopwatch struct {
	// now is the monotonic clock at the start of the present batch.
	now int64
	// recent has the offsets since the monotonic time began, when the group's was beganAt. It replaces all once both have run for a key's life.
	all, recent offsets
	began       int64
	beganAt     uint64
}

func (w *stopwatch) offsetOf(groupTime uint64) int64 { return int64(groupTime) - w.now }

func (w *stopwatch) spread() uint64 { return uint64(max(w.all.highest-w.all.lowest, 0)) }

func (w *stopwatch) beginRecent(h *head) {
	w.recent, w.began, w.beganAt = offsets{w.offsetOf(h.time), w.offsetOf(h.time)}, w.now, h.time
}

// restart is for a state whose history the replica has not seen.
func (w *stopwatch) restart(h *head, now time.Duration) {
	w.now = int64(now)
	w.all = offsets{w.offsetOf(h.horizon), w.offsetOf(h.time)}
	w.beginRecent(h)
}

// observeTime comes before each command and tick.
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

// vouch returns the horizon for a tick, and the group's time from which one is due. An idle group takes two: the first shows it the time.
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

// unpackAgeing takes the horizon back to that of a group whose keys have come.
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
