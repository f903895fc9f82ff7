package raft

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// Admission keeps a round to a beat's worth of writes, so that heartbeats leave in time where the processor is the limit. One
// write may be more than that. A round sends such an oversize entry to one follower only, and the others wait for later rounds.

// leastOversizeBytes is the size up to which no entry is oversize.
const leastOversizeBytes = 512 << 10

// oversize is a shard's state for that.
type oversize struct {
	beatBytes int
	// sent means that this round has had its send. waiting has the leaders that are due one, in order.
	sent    bool
	waiting []*Node
}

// maySend reports whether a leader may send some entries in this round. If not, it gets a turn in a later one.
func (o *oversize) maySend(n *Node, entries []backend.Entry) bool {
	if o.beatBytes == 0 || len(entries[0].Data) <= o.beatBytes {
		return true
	}
	if !o.sent {
		o.sent = true
		return true
	}
	if !slices.Contains(o.waiting, n) {
		o.waiting = append(o.waiting, n)
	}
	return false
}

// SendOversize is called once in each round, before any node is flushed, with the bytes of large writes that get through in a beat.
func (h *Host) SendOversize(beatBytes int) {
	o := &h.oversize
	for o.sent, o.beatBytes = false, max(beatBytes, leastOversizeBytes); !o.sent && len(o.waiting) > 0; {
		n := o.waiting[0]
		o.waiting = slices.Delete(o.waiting, 0, 1)
		for i := range n.peers {
			if p := &n.peers[i]; n.role == leader && !n.halted() && !n.isSelf(p) {
				n.replicate(p)
			}
		}
	}
}

// SentOversize reports whether this round has sent an oversize entry. The next round must then begin at once.
func (h *Host) SentOversize() bool { return h.oversize.sent }
