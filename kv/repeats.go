package kv

import (
	"hash/maphash"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// A link may be too slow for the values that a pipeline reads, which shows only when its writes have run.
// Or it may be too slow for the rest of a pipeline whose head was taken for all of it, and has run.
// go-redis then closes the connection, and sends the same pipeline again on another. The server knows it by
// the digest of what ran, and answers UNKNOWN in place of running it. That is safe if it errs, and the pipeline is a new one.
// Other hosts know it by a warning: see warn.

const (
	// goRedisTimeout is how long go-redis waits for a pipeline to be written, and again for its replies.
	goRedisTimeout = 5 * time.Second
	// slowReplyBytes is the least that a link is believed to need so long for.
	slowReplyBytes = 4 << 10
	// repeatTime is how long a pipeline is expected again, and maxRepeats how many are.
	repeatTime, maxRepeats = 4 * goRedisTimeout, 10_000
)

var (
	replyRepeated = errorReply("UNKNOWN it may have run before a timeout")
	digestSeed    = maphash.MakeSeed()
)

// repeats holds the digests of the pipelines that are expected again, and until when.
type repeats struct {
	mu    sync.Mutex
	until map[uint64]time.Time
	last  atomic.Int64 // the latest of those times, counted from epoch, which spares most commands the lock
}

// expectRepeat notes the writes that may be sent again by a client that has just closed its connection.
func (p *pipeline) expectRepeat() {
	b := p.batch
	if b.mayHaveTimedOut() && b.replyBytes >= slowReplyBytes {
		p.server.repeats.expect(b.digest)
	}
	if b.head == nil || !b.head.mayHaveTimedOut() {
		return
	}
	// A lone write and a later read of its value are common, and are not taken for one pipeline.
	slowReplies := b.head.commands > 1 && b.head.replyBytes+b.replyBytes >= slowReplyBytes
	if slowReplies || b.slow || b.gathering || p.input.midCommand {
		p.server.repeats.expect(b.head.digest)
	}
}

// mayHaveTimedOut reports whether b wrote, and began about as long ago as go-redis waits.
func (b *batch) mayHaveTimedOut() bool {
	age := time.Since(b.began)
	return b.wrote && age > answerWithin && age < repeatTime
}

func (r *repeats) expect(digest uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(r.until, func(_ uint64, until time.Time) bool { return until.Before(now) })
	if r.until == nil {
		r.until = map[uint64]time.Time{}
	}
	if len(r.until) < maxRepeats {
		r.until[digest] = now.Add(repeatTime)
		r.last.Store(int64(r.until[digest].Sub(epoch)))
	}
}

// expected stays true for a while, since several callers may have sent the same pipeline.
func (r *repeats) expected(digest uint64) bool {
	if last := r.last.Load(); last == 0 || time.Since(epoch) > time.Duration(last) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Now().Before(r.until[digest])
}
