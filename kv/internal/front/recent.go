package front

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/kv/internal/resend"
)

// When its connection breaks, ioredis opens another, and sends again from the first command whose reply it has not read. A door cannot
// know which that is. So the notice names each of the connection's recent writes, and a new connection is refused from the first of them on.

// maxRecent bounds the writes that a notice names. If there are more, it also refuses one new connection whatever that sends.
const maxRecent = 256

// recentWrites are the writes without a request id that a connection of ioredis has sent.
type recentWrites struct {
	writes  []recentWrite // the latest last
	unnamed time.Time     // when the last write came that had to give way

	judged bool
	// expected has the writes of the connections that were lost before this one's first, until one of them has come.
	expected      []resend.Head
	expectedUntil time.Time
}

type recentWrite struct {
	head resend.Head
	came time.Time
}

// anyIORedis is the head that all claims and notices of ioredis on the client's machine have. The next number stands for any write.
func (c *conn) anyIORedis() resend.Head { return resend.Head(c.machine) &^ 1 }

// mayBeResent is mayBeRepeat for ioredis. At the connection's first write it unlocks the mutex for a while.
func (q *queue) mayBeResent(r *request) bool {
	c, w := q.conn, &q.recent
	q.claim()
	if len(w.writes) == maxRecent {
		w.unnamed, w.writes = w.writes[0].came, w.writes[1:]
	}
	head := resend.Head(c.machine^xxhash.Sum64(r.Entry)) &^ 1
	if w.writes = append(w.writes, recentWrite{head, r.arrived}); !w.judged {
		w.judged = true
		q.whileJudging(func() { c.front.awaitRivals(c.anyIORedis()) })
		w.expected, w.expectedUntil = c.front.Notices.LostWith(c.anyIORedis())
	}
	_, repeat := slices.BinarySearch(w.expected, head)
	repeat = repeat && r.arrived.Before(w.expectedUntil)
	if !repeat && len(w.writes) == 1 && c.front.Notices.Judge(c.anyIORedis()+1, 0, true) == resend.Lost {
		repeat, w.unnamed = true, r.arrived // That is used up now, and this connection may break too.
	}
	if repeat {
		w.expected = nil
	}
	return repeat
}

// resentHeads returns what ioredis may send again, if its connection has ended so.
func (q *queue) resentHeads(end ending) (heads []resend.Head) {
	c, w := q.conn, &q.recent
	ran := q.wrote || len(q.lanes.bySlot) > 0 || !w.unnamed.IsZero()
	// At a reset Node drops the replies that it has not read, though its machine has acknowledged them.
	if !w.judged || !ran || end == stillOpen || end == halfClosed && q.untaken == 0 && !q.stuck && !c.hasUnsent() {
		return nil
	}
	since := time.Now().Add(-longPatience)
	if q.first != nil && q.first.arrived.Before(since) {
		since = time.Time{}
	}
	for _, write := range w.writes {
		if write.came.After(since) {
			heads = append(heads, write.head, c.anyIORedis())
		}
	}
	if w.unnamed.After(since) {
		heads = append(heads, c.anyIORedis()+1)
	}
	if len(heads) > 0 && c.front.Notices.IsCrowded() {
		return []resend.Head{c.anyIORedis() + 1}
	}
	slices.Sort(heads)
	return slices.Compact(heads)
}
