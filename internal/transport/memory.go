package transport

import (
	"fmt"

	"github.com/afloat-raft/afloat/internal/wire"
)

// This file detects that a machine was restored from a snapshot together with its memory. Such a host cannot notice
// that by itself, and its replicas have forgotten what they acknowledged since the snapshot. But its peers have heard
// from it since.
//
// So a host counts the bytes that it reads from each peer (tally.go), and sends that count back, as an echo, with
// whatever it next writes to that peer. In each handshake, the peer returns the highest echo that it has received. A
// host that gets back a higher count than its own has been restored.
//
// Only the peer can advance the count. A restored host may write as much as it likes, or restart, but its connections
// are dead, so it reads nothing new until a handshake has passed this check. The check therefore comes before any vote.
//
// No clock is involved, and no delay, loss, pause or kill can cause a false alarm. A count is saved before it is
// echoed, and never falls within a lineage, which is the id of one set of saved counts. A host that has lost its saved
// counts, as at a reboot, takes a new lineage. It is then still covered by its peers' notes (notes.go), which are
// coarser but durable.

// checkMemory fails if a peer's handshake shows that this machine was restored with its memory. From then on it fails
// for every peer. The peer must have passed every other check.
func (t *Transport) checkMemory(theirs *wire.Hello) error {
	if t.tallies.hasForgotten(theirs) || t.hasForgottenPoint(theirs) {
		err := fmt.Errorf("host %d has forgotten what it read from host %d, so its machine was put back together with its memory", t.opts.Host, theirs.From)
		if t.putBack.CompareAndSwap(nil, &err) && t.opts.PutBack != nil {
			t.opts.PutBack(err)
		}
	}
	if err := t.putBack.Load(); err != nil {
		return *err
	}
	return nil
}

// countRead adds the size of some whole, verified frames to the count of bytes read from the peer. It also records the
// last count among them of the bytes that the peer has read from this host (an echo).
func (c *conn) countRead(frames []byte) {
	if c.tally == nil {
		return
	}
	c.tally.read.Add(uint64(len(frames)))
	echo := wire.LastEcho(frames)
	for known := c.tally.echoed.Load(); echo > known && !c.tally.echoed.CompareAndSwap(known, echo); {
		known = c.tally.echoed.Load()
	}
}

// appendEcho appends the saved count of the bytes read from the peer, if that has grown since this connection last
// carried it. The caller must have set c.writing.
func (c *conn) appendEcho(frames []byte) []byte {
	if c.tally == nil {
		return frames
	}
	saved := c.tally.saved.Load()
	if saved == c.lastEcho {
		return frames
	}
	c.lastEcho = saved
	return wire.AppendEcho(frames, saved)
}
