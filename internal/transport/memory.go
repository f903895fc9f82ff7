package transport

import (
	"fmt"

	"github.com/afloat-raft/afloat/internal/wire"
)

// A machine that is put back together with its memory cannot notice that by itself, and its replicas have forgotten what they
// acknowledged since. But its peers have heard it since. So a host counts the bytes that it reads from each peer (tally.go), and echoes that count
// with whatever it next writes to that peer. Each handshake returns the highest echo. A host that is returned more than it has counted was put back.
//
// Only the peer can advance the count. A restored host may write as much as it likes, or restart, but its connections are dead,
// so it reads nothing new until a handshake has passed this check. The check therefore comes before any vote.
//
// No clock is involved, and no delay, loss, pause or kill can look the same: a count is saved before it is echoed,
// and never falls within a lineage. A host that has lost its saved counts, as at a reboot, takes a new lineage.
// It still has its notes (notes.go), which are coarser but durable.

// checkMemory fails for good once a peer returns an echo that this host does not remember. The peer must have passed every other check.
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

// countRead adds some whole, checked frames to the peer's tally, and notes any echo among them.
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

// appendEcho appends an echo if the saved count has grown since this connection last carried one. The caller has the right to write.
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
