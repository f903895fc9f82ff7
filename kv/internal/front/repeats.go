package front

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// maxRepeats bounds the writes that are expected again.
const maxRepeats = 10_000

// repeats holds the digests of the writes that go-redis is expected to send again.
type repeats struct {
	mu       sync.Mutex
	byDigest map[uint64]repeat
	last     atomic.Pointer[time.Time] // when the last of them expires, which spares most commands the lock
}

type repeat struct {
	until time.Time
	// ifEnded, unless nil, makes it a mere suspicion. It is closed when the first attempt's connection has ended, and has been judged.
	ifEnded <-chan struct{}
}

func (r *repeats) none() bool {
	last := r.last.Load()
	return last == nil || time.Now().After(*last)
}

func (r *repeats) expect(digest uint64, ifEnded <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.none() {
		r.byDigest = map[uint64]repeat{}
	} else if len(r.byDigest) >= maxRepeats {
		maps.DeleteFunc(r.byDigest, func(_ uint64, e repeat) bool { return e.until.Before(now) })
	}
	e, old := repeat{now.Add(repeatTime), ifEnded}, r.byDigest[digest]
	if ifEnded != nil {
		e.until = now.Add(slowTime)
	}
	if len(r.byDigest) >= maxRepeats || old.until.After(e.until) || ifEnded != nil && old.ifEnded == nil && old.until.After(now) {
		return
	}
	if r.byDigest[digest] = e; r.none() || e.until.After(*r.last.Load()) {
		r.last.Store(&e.until)
	}
}

// lookup finds a write for a while, however often it comes, since several callers may have sent the same pipeline.
func (r *repeats) lookup(digest uint64) (e repeat, found bool) {
	if r.none() {
		return e, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	e = r.byDigest[digest]
	return e, time.Now().Before(e.until)
}

// confirm waits a moment for the end of a suspected connection, and reports whether its write is now expected. If not, the suspicion is dropped.
func (r *repeats) confirm(digest uint64, suspicion repeat) bool {
	select {
	case <-suspicion.ifEnded:
	case <-time.After(closeTime):
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.byDigest[digest]
	if e == suspicion {
		delete(r.byDigest, digest)
	}
	return e.ifEnded == nil && time.Now().Before(e.until)
}
