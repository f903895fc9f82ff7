package front

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/kv/internal/resend"
)

// When its connection breaks, ioredis opens another, and sends again from the first command whose reply it has not read. A door cannot
// know which that is. So the notice names each of the connection's recent writes, and a new connection is refused from the first of them on.

// maxRecent bounds the writes that a notice names. If there are more, it stands for any write.
const maxRecent = 1024

// recentWrites are the writes without a request id that a connection of ioredis has sent.
type recentWrites struct {
	came    map[resend.Head]time.Time
	unnamed time.Time // when writes last had to give way

	judged bool
	// expected has the writes of the connections that were lost before this one's first, until one of them has come.
	expected      []resend.Head
	expectedUntil time.Time
}

// anyIORedis is the head that all claims and notices of ioredis on the client's machine have.
func (c *conn) anyIORedis() resend.Head { return resend.Head(c.machine) &^ 1 }

// anyWrite is the head that stands for all writes of ioredis on that machine.
func (c *conn) anyWrite() resend.Head { return c.anyIORedis() + 2 }

func (c *conn) headOf(r *request) resend.Head {
	return resend.Head(c.machine^xxhash.Sum64(r.Entry)) &^ 1
}

// noteWrite is only for writes that may run. Otherwise a client that crashes at a refusal would earn its successor the next.
func (q *queue) noteWrite(head resend.Head) {
	w := &q.recent
	if len(w.came) >= maxRecent {
		if q.forgetOldWrites(); len(w.came) > maxRecent/2 {
			w.came, w.unnamed = nil, time.Now()
		}
	}
	if w.came == nil {
		w.came = map[resend.Head]time.Time{}
	}
	w.came[head] = q.conn.arrived
}

// recentForSuccessor returns what the next door must know of the writes.
func (q *queue) recentForSuccessor() (judged bool, heads []resend.Head) {
	q.mu.Lock()
	defer q.mu.Unlock()
	w := &q.recent
	if q.forgetOldWrites(); !w.unnamed.IsZero() || len(w.came) > maxRecent/4 { // A connection's state is bounded.
		return true, []resend.Head{q.conn.anyWrite()}
	}
	return w.judged, slices.Collect(maps.Keys(w.came))
}

// forgetWrites is for a client that has said QUIT, and so will not come back.
func (q *queue) forgetWrites() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.recent.came = nil
}

// mayBeResent is mayBeRepeat for ioredis. At the connection's first write it unlocks the mutex for a while.
func (q *queue) mayBeResent(r *request) bool {
	c, w := q.conn, &q.recent
	if q.claim(); !w.judged {
		w.judged = true
		q.whileJudging(func() { c.front.awaitRivals(c.anyIORedis(), goneAfter) })
		w.expected, w.expectedUntil = c.front.Notices.LostWith(c.anyIORedis())
	}
	_, named := slices.BinarySearch(w.expected, c.headOf(r))
	_, all := slices.BinarySearch(w.expected, c.anyWrite())
	if !named && !all {
		return false
	}
	w.expected = nil
	return r.arrived.Before(w.expectedUntil)
}

// forgetOldWrites drops those whose replies the client must have read by now.
func (q *queue) forgetOldWrites() {
	w, since := &q.recent, time.Now().Add(-longPatience)
	if q.first != nil && q.first.arrived.Before(since) {
		return
	}
	maps.DeleteFunc(w.came, func(_ resend.Head, came time.Time) bool { return came.Before(since) })
	if w.unnamed.Before(since) {
		w.unnamed = time.Time{}
	}
}

// resentHeads returns what ioredis may send again, if its connection has ended so.
func (q *queue) resentHeads(end ending) []resend.Head {
	c, w := q.conn, &q.recent
	// At a reset Node drops the replies that it has not read, though its machine has acknowledged them.
	if len(w.came) == 0 || end == stillOpen || end == halfClosed && q.untaken == 0 && !q.stuck && !c.hasUnsent() {
		return nil
	}
	switch q.forgetOldWrites(); {
	case len(w.came) == 0:
		return nil
	case !w.unnamed.IsZero() || c.front.Notices.IsCrowded():
		return []resend.Head{c.anyIORedis(), c.anyWrite()}
	}
	return append(slices.Collect(maps.Keys(w.came)), c.anyIORedis())
}
