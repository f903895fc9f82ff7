package state

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// The sum of the rows forgets a row once it is overwritten, expired or delivered, and by then a wrong one may have done its harm.
// So the head also has a trail, which takes in that sum after each handler and each entry that has changed it, and never forgets.
//
// Values, results, timers, events and the messages in the outbox are all rows. A message that runs within its own entry is none,
// so the trail takes it in as it is sent. The trail sees only what a handler leaves behind. So two builds agree although one
// writes its rows in another order, or writes one twice.

// trace mixes a hash into the trail. For each hash that is a permutation, so two trails that differ go on differing.
func (h *head) trace(hash uint64) {
	const odd = 0x9e3779b185ebca87
	h.trail = bits.RotateLeft64(h.trail^hash, 31) * odd
}

func (m *Machine) traceRows() {
	if m.traced != m.head.sum {
		m.traced = m.head.sum
		m.head.trace(m.traced)
	}
}

func (h *head) traceLetter(l *letter) {
	h.trace(xxhash.Sum64String(l.key))
	h.trace(xxhash.Sum64String(l.name))
	h.trace(xxhash.Sum64(l.payload))
}
