package front

import (
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resend"
)

// A client without a name that closes its side ahead of its replies may be a script that still reads, or a proxy that has dropped redis-py 4.
// Only the replies tell: they are acknowledged, or draw a reset. Until then the machine's new connections wait, and none is refused.
// A connection that sent all at once is left out, since a script that reads nothing would lose its next write unseen.

// anyClosing is the head for which they wait.
func (c *conn) anyClosing() resend.Head { return c.anyIORedis() + 6 }

// mayStillRead reports whether that is undecided, given that the client has closed its side.
func (q *queue) mayStillRead() bool {
	g := &q.guard
	return g.arrays && g.converses && g.library == unnamed && !g.GoRedis && !q.recent.judged && !g.judging && (q.owed > 0 || q.conn.hasUnsent())
}

// beginClosing posts the notice of such a connection, and reports whether it is one.
func (q *queue) beginClosing() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.guard.stopped && q.mayStillRead() {
		q.announce(halfClosed)
	}
	return q.guard.closing
}

// endClosing is called when all replies are written.
func (c *conn) endClosing() {
	for began := time.Now(); c.hasUnsent() && c.socketEnding() < broken && time.Since(began) < closeTime; {
		time.Sleep(time.Millisecond)
	}
	c.queue.endGuard(max(halfClosed, c.socketEnding()))
}
