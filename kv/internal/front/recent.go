package front

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/kv/internal/resend"
)

// When its connection breaks, ioredis opens another, and sends again from the first command whose reply it has not read. A door cannot
// know which that is. So the notice names each of the connection's recent writes, and a new connection is refused from the first of them on.

// A notice names a connection's latest maxRecent writes at least, and twice as many at most. A crowded board keeps fewer.
const maxRecent = 1024

// longRun is more different writes than a successor is likely to repeat with none of its own between them.
const longRun = 16

// recentWrites are the writes without a request id that a connection of ioredis has sent.
type recentWrites struct {
	came    map[resend.Head]arrival
	count   uint64
	unnamed bool // earlier ones have had to give way, or are too old
	// earlier has those that have given way, oldest first, for the record that the door keeps if the connection is lost.
	earlier []earlierWrites
	record  *lostWrites
	// overtaken says that another write may run ahead of its resend, which otherwise is the first thing on its connection.
	overtaken bool

	judged  bool
	started bool // one of them has
	// expected has the writes of the connections that were lost before this one's first, and kept has this door's records of them.
	// Once a write has run, only those of expectedLater count, or a longRun of them.
	expected, expectedLater  []resend.Head
	run                      []resend.Head // the different ones that have come since the last that was not expected
	kept                     []*lostWrites
	expectedUntil, keptUntil time.Time
	// refused has those that have come again, from the first that counted. Each is refused once, since a counter's next write looks the same.
	refused map[resend.Head]bool
}

// earlierWrites are maxRecent writes, and the time at which the last of them came.
type earlierWrites struct {
	heads []resend.Head
	at    time.Time
}

// arrival is the last time that a write came, and how many came before it.
type arrival struct {
	at     time.Time
	number uint64
}

// mayBeClusterClient reports whether the client's machine has lately asked for the slots. In cluster mode, new commands overtake those that are sent again.
func (c *conn) mayBeClusterClient() bool { return c.front.Notices.Master(c.Machine) != 0 }

// anyIORedis is the head that all claims and notices of ioredis on the client's machine have.
func (c *conn) anyIORedis() resend.Head { return resend.Head(c.Machine) &^ 1 }

// anyWrite is the head that stands for the writes that a notice does not name.
func (c *conn) anyWrite() resend.Head { return c.anyIORedis() + 2 }

// anyOrder is the head by which a notice says that its resend may be overtaken.
func (c *conn) anyOrder() resend.Head { return c.anyIORedis() + 4 }

func (c *conn) headOf(r *request) resend.Head {
	return resend.Head(c.Machine^xxhash.Sum64(r.Entry)) &^ 1
}

// noteWrite is only for writes that may run. Otherwise a client that crashes at a refusal would earn its successor the next.
func (q *queue) noteWrite(head resend.Head) {
	w := &q.recent
	if len(w.came) >= 2*maxRecent {
		q.giveWay()
	}
	if w.came == nil {
		w.came = map[resend.Head]arrival{}
	}
	w.came[head] = arrival{q.conn.arrived, w.count}
	w.count++
}

// giveWay moves the older half of the writes to the earlier ones.
func (q *queue) giveWay() {
	w := &q.recent
	heads := slices.Clone(w.inOrder()[:maxRecent])
	if len(w.earlier) == 0 {
		time.AfterFunc(longPatience, q.freeEarlierWrites)
	} else if len(w.earlier) >= maxKept/maxRecent {
		w.earlier = slices.Delete(w.earlier, 0, 1)
	}
	w.unnamed, w.earlier = true, append(w.earlier, earlierWrites{heads, w.came[heads[maxRecent-1]].at})
	for _, old := range heads {
		delete(w.came, old)
	}
}

// freeEarlierWrites keeps a connection that was once busy from holding their memory.
func (q *queue) freeEarlierWrites() {
	q.mu.Lock()
	defer q.mu.Unlock()
	w, since := &q.recent, q.readUntil()
	if w.earlier = slices.DeleteFunc(w.earlier, func(e earlierWrites) bool { return e.at.Before(since) }); len(w.earlier) > 0 && !q.guard.stopped {
		time.AfterFunc(longPatience, q.freeEarlierWrites)
	}
}

// keepWrites is called when the connection is lost.
func (q *queue) keepWrites() {
	w := &q.recent
	parts := [][]resend.Head{slices.Collect(maps.Keys(w.came))}
	for _, e := range w.earlier {
		parts = append(parts, e.heads)
	}
	life := resend.Life // A proxy may end the connection of each run of a job with a reset.
	if q.untaken > 0 || q.stuck || q.midCommand || q.conn.hasUnsent() {
		life = comesBackWithin
	}
	w.record = q.conn.front.losses.keep(w.record, q.conn.Machine, life, parts)
}

func (w *recentWrites) inOrder() []resend.Head {
	type write struct {
		head   resend.Head
		number uint64
	}
	writes := make([]write, 0, len(w.came))
	for head, came := range w.came {
		writes = append(writes, write{head, came.number})
	}
	slices.SortFunc(writes, func(a, b write) int { return cmp.Compare(a.number, b.number) })
	heads := make([]resend.Head, len(writes))
	for i := range writes {
		heads[i] = writes[i].head
	}
	return heads
}

// latestWrites returns so many of the recent writes at most, the latest last, and anyWrite if there are more.
func (q *queue) latestWrites(most int) []resend.Head {
	q.forgetOldWrites()
	heads := q.recent.inOrder()
	if len(heads) > most || q.recent.unnamed {
		heads = append(heads[max(0, len(heads)-most):], q.conn.anyWrite())
	}
	return heads
}

// recentForSuccessor returns what the next door must know of the writes.
func (q *queue) recentForSuccessor() (judged, overtaken bool, heads []resend.Head) {
	q.mu.Lock()
	defer q.mu.Unlock()
	w := &q.recent
	return w.judged, w.overtaken && q.conn.mayBeIORedis(), q.latestWrites(maxRecent / 4) // A connection's state is bounded.
}

// forgetWrites is for a client that has said QUIT, and so has sent all, and will not come back.
func (q *queue) forgetWrites() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.recent.came, q.probation.holds = nil, false
}

// mayBeResent is mayBeRepeat for ioredis. It reports only the first write that may have run, and marks the later ones. It may unlock the mutex for a while.
func (q *queue) mayBeResent(r *request) bool {
	c, w := q.conn, &q.recent
	if q.claim(); !w.judged {
		w.judged = true
		q.whileJudging(func() { c.front.awaitRivals(goneAfter, c.anyIORedis()) })
		w.expected, w.expectedUntil = c.front.Notices.LostWith(c.anyIORedis())
		w.expectedLater, _ = c.front.Notices.LostWith(c.anyOrder())
		w.kept, w.keptUntil = c.front.losses.of(c.Machine), time.Now().Add(resend.Life)
		if w.overtaken = w.overtaken || c.mayBeClusterClient(); slices.Contains(w.expected, c.anyWrite()) {
			q.beginProbation()
		}
	}
	if !q.expectsResend(r.arrived) {
		return false
	}
	head := c.headOf(r)
	_, named := slices.BinarySearch(w.expected, head)
	named = named || slices.ContainsFunc(w.kept, func(l *lostWrites) bool { return l.has(head) })
	switch {
	case !named:
		w.run = nil
	case w.refused != nil:
		r.resent, w.refused[head] = !w.refused[head], true
		return false
	case w.started && slices.Contains(w.run, head):
		named = c.mayBeClusterClient()
	case w.started:
		w.run = append(w.run, head)
		q.whileJudging(func() { c.front.Backend.ShareNotices(time.Now().Add(-renewEvery)) })
		_, later := slices.BinarySearch(w.expectedLater, head)
		named = later || len(w.run) >= longRun || c.mayBeClusterClient()
	}
	if named {
		w.refused = map[resend.Head]bool{head: true}
		for _, l := range w.kept {
			if l.has(head) {
				c.front.losses.cameBack(l)
			}
		}
		q.failProbation()
	}
	return named
}

// expectsResend drops the writes that can no longer come again, and reports whether any are left.
func (q *queue) expectsResend(now time.Time) bool {
	w := &q.recent
	over := w.refused != nil && w.started
	if !now.Before(w.expectedUntil) || over {
		w.expected, w.expectedLater = nil, nil
	}
	if !now.Before(w.keptUntil) || over || w.started && w.expected == nil {
		w.kept = nil
	}
	if len(w.expected)+len(w.kept) == 0 {
		w.refused = nil
		return false
	}
	return true
}

// readUntil returns a time such that the client must have read the replies to all that came before it.
func (q *queue) readUntil() time.Time {
	since := time.Now().Add(-longPatience)
	if len(q.recent.came) > 0 && q.conn.hasUnsent() { // The link may have been cut since its last input.
		since = q.lastInput.Add(-longPatience)
	}
	if q.first != nil && q.first.arrived.Before(since) {
		return time.Time{}
	}
	return since
}

func (q *queue) forgetOldWrites() {
	w, since := &q.recent, q.readUntil()
	had := len(w.came)
	maps.DeleteFunc(w.came, func(_ resend.Head, came arrival) bool { return came.at.Before(since) })
	w.unnamed = w.unnamed || len(w.came) < had
}

// resentHeads returns what ioredis may send again, if its connection has ended so.
func (q *queue) resentHeads(end ending) []resend.Head {
	c, w := q.conn, &q.recent
	// At a reset Node drops the replies that it has not read, though its machine has acknowledged them.
	if len(w.came) == 0 || end == stillOpen || end == halfClosed && q.untaken == 0 && !q.stuck && !c.hasUnsent() {
		return nil
	}
	heads := q.latestWrites(2 * maxRecent)
	if len(w.came) == 0 {
		return nil
	}
	if w.overtaken {
		heads = append(heads, c.anyOrder())
	}
	return append(heads, c.anyIORedis())
}
