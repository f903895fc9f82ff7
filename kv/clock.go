package kv

import (
	"sync"
	"sync/atomic"
	"time"
)

// beatTime is how often the clock looks at the time. Of a longer gap it counts two beats.
const beatTime = 100 * time.Millisecond

// clock counts the time for which the process has run. A client's silence is measured by it, since
// input that waits in the socket of a frozen host is no pause of the client's.
type clock struct {
	last atomic.Pointer[beat]

	mu    sync.Mutex
	users int
	timer *time.Timer // set while it beats
}

type beat struct {
	at  time.Time
	ran time.Duration
}

func (b *beat) ranUntil(now time.Time) time.Duration { return b.ran + min(now.Sub(b.at), 2*beatTime) }

// now may be called only between start and stop.
func (c *clock) now() time.Duration { return c.last.Load().ranUntil(time.Now()) }

// start has the clock run until a matching stop.
func (c *clock) start() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.users++; c.timer == nil {
		c.last.Store(&beat{at: time.Now()})
		c.timer = time.AfterFunc(beatTime, c.beat)
	}
}

func (c *clock) stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.users--
}

func (c *clock) beat() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.users == 0 {
		c.timer = nil
		return
	}
	now := time.Now()
	c.last.Store(&beat{now, c.last.Load().ranUntil(now)})
	c.timer.Reset(beatTime)
}
