package state

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// The checksum of the rows (head.sum) shows nothing of a row that has been overwritten, has expired or has been
// delivered, although a wrong row may have done harm by then. So the head also has a trail, a hash of the group's whole
// history. The checksum is mixed into the trail after each handler and each entry that has changed it.
//
// Values, results, timers, events and the messages in the outbox are all rows. A message that runs within the entry
// that sent it never becomes a row, so it is mixed in when it is sent. The trail sees only the net effect of a handler.
// So two builds agree even if one writes its rows in another order, or writes a row twice.

// trace mixes a hash into h.trail, the running hash of the group's history. For any given hash this is a bijection, so
// two replicas whose histories differ keep differing.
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
