package front

import (
	"hash/maphash"
	"net"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// A link may be too slow for a pipeline or for its replies, which shows only when some of its writes have run. After 5 s
// go-redis closes the connection, and sends the same pipeline on another. The front knows it by its first write, and
// answers UNKNOWN from there on in place of running it. That is safe if the front errs, and the pipeline is a new one.

const (
	// goRedisTimeout is how long go-redis waits for a pipeline to be written, and again for its replies.
	goRedisTimeout = 5 * time.Second
	// reviewAfter is when the replies to a pipeline should have arrived.
	reviewAfter = goRedisTimeout - 500*time.Millisecond
	// slowTime is how long a pipeline must have taken, for a broken connection to be put down to that timeout.
	slowTime = 2 * time.Second
	// closeTime is how long a close may be noticed after the attempt that the client sent behind it.
	closeTime = 250 * time.Millisecond
	// slowReplyBytes is the least that a link is believed to need so long for.
	slowReplyBytes = 4 << 10
	// repeatTime is how long a pipeline is expected again.
	repeatTime = 4 * goRedisTimeout
	// maxPieces bounds what a connection remembers of one pipeline.
	maxPieces = 256
)

var (
	// replyRepeated is short, since a slow link may have to carry one for each command.
	replyRepeated = resp.Error("UNKNOWN it may have run before a timeout")
	digestSeed    = maphash.MakeSeed()
)

// piece is input that began behind a short packet, or when the connection was owed no reply. It is a
// pipeline, or a later part of one whose head was answered before the link had carried the rest.
type piece struct {
	began      time.Time
	waited     time.Duration // in the middle of commands
	digest     uint64        // of its first write, or 0
	bytes      int
	replyBytes int
}

// guard follows one connection of go-redis.
type guard struct {
	pieces  []piece     // of what may be one pipeline, the latest last
	review  *time.Timer // calls reviewReplies
	waiting time.Time   // since when the reader has waited in the middle of a command; or zero
}

func (g *guard) latest() *piece { return &g.pieces[len(g.pieces)-1] }

func (g *guard) awaitInput(midCommand bool) {
	if g.waiting = (time.Time{}); midCommand && len(g.pieces) > 0 {
		g.waiting = time.Now()
	}
}

// noteReply counts a reply that the writer has taken. Once they are enough to be late, it sees to a review shortly before the client's timeout.
func (q *queue) noteReply(bytes int) {
	g := &q.guard
	if len(g.pieces) == 0 {
		return
	}
	p := g.latest()
	if p.replyBytes += bytes; p.replyBytes < slowReplyBytes || p.replyBytes-bytes >= slowReplyBytes {
		return
	}
	if left := reviewAfter - time.Since(p.began); g.review == nil {
		g.review = time.AfterFunc(left, q.reviewReplies)
	} else {
		g.review.Reset(left)
	}
}

// reviewReplies expects a pipeline again if its replies have not reached the client's machine. The next attempt may come before this connection's close does.
func (q *queue) reviewReplies() {
	tcp, ok := q.conn.socket.(*net.TCPConn)
	inKernel := ok && unacknowledged(tcp)
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case time.Since(q.guard.latest().began) < reviewAfter || q.ended:
	case inKernel || q.stuck:
		q.expectRepeat(nil)
	default: // They may be waiting in a proxy, or in that machine's kernel. Only a close would show it.
		q.expectRepeat(q.conn.readerEnded)
	}
}

// notePiece takes note of n bytes of input.
func (q *queue) notePiece(n int) {
	g, now := &q.guard, time.Now()
	if len(g.pieces) == 0 || q.resting && (!q.bulk || q.untaken == 0 && !q.stuck) {
		if len(g.pieces) > 0 && g.latest().bytes < fullPacketBytes {
			g.pieces = g.pieces[:0]
		}
		if len(g.pieces) == maxPieces {
			g.pieces = slices.Delete(g.pieces, 0, maxPieces/2)
		}
		g.pieces = append(g.pieces, piece{began: now})
	}
	p := g.latest()
	if p.bytes += n; !g.waiting.IsZero() {
		p.waited += now.Sub(g.waiting)
	}
}

// mayBeRepeat reports whether a command may have run before. It also dates the command by its pipeline.
func (q *queue) mayBeRepeat(r *request) bool {
	g := &q.guard
	if len(g.pieces) == 0 { // The command came together with the library's name.
		g.pieces = append(g.pieces, piece{began: r.arrived})
	}
	p, repeats := g.latest(), &q.conn.front.repeats
	r.arrived = p.began
	// No link is too slow for one small write. A write with a request id may come again.
	if r.Reads() || r.ID.Seq != 0 || r.alone && p.bytes < fullPacketBytes || p.digest != 0 && repeats.none() {
		return false
	}
	machine, _, _ := net.SplitHostPort(q.conn.socket.RemoteAddr().String())
	digest := maphash.String(digestSeed, machine) ^ maphash.Bytes(digestSeed, r.Entry) | 1
	if p.digest == 0 {
		p.digest = digest
	}
	e, found := repeats.lookup(digest)
	switch {
	case !found || e.ifEnded == nil:
	case e.ifEnded == q.conn.readerEnded: // A client that timed out would not use this connection again.
		found = false
	default:
		q.mu.Unlock()
		found = repeats.confirm(digest, e)
		q.mu.Lock()
	}
	return found
}

// reviewEnd is called when the client has closed the connection, or that has broken.
func (q *queue) reviewEnd(broken bool) {
	g := &q.guard
	if len(g.pieces) == 0 {
		return
	}
	waited, replyBytes := time.Duration(0), 0
	for _, p := range g.pieces {
		if time.Since(p.began) < repeatTime {
			waited, replyBytes = waited+p.waited, replyBytes+p.replyBytes
		}
	}
	if !g.waiting.IsZero() {
		waited += time.Since(g.waiting)
	}
	age := time.Since(g.latest().began)
	// A proxy may have taken the replies, and then closes the connection as if all were well.
	timedOut := replyBytes >= slowReplyBytes && answerWithin < age && age < goRedisTimeout+slowTime
	if timedOut || waited > slowTime || (broken || q.owed > 0) && slowTime < age && age < repeatTime {
		q.expectRepeat(nil)
	}
}

func (q *queue) expectRepeat(ifEnded <-chan struct{}) {
	for _, p := range q.guard.pieces {
		if p.digest != 0 && time.Since(p.began) < repeatTime {
			q.conn.front.repeats.expect(p.digest, ifEnded)
		}
	}
}
