package pebble

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// The depths of level 0, in sublevels, at which it is in the way of writes.
const (
	urgentDepth = 8
	stopDepth   = 24
)

// level0 follows the top level of Pebble's tree, where flushes pile up. It says
// when compactions may be paced, and holds writes back when they are far behind.
// Pebble's own limit is off, because a writer that waits there cannot be woken
// when compactions fail.
type level0 struct {
	depth       atomic.Int64
	compactions atomic.Int64  // those under way that read level 0
	stale       chan struct{} // depth may have changed
	measured    chan struct{} // depth was set
}

func newLevel0() *level0 {
	return &level0{stale: make(chan struct{}, 1), measured: make(chan struct{}, 1)}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (l *level0) changed() { signal(l.stale) }

func (l *level0) setDepth(depth int) {
	l.depth.Store(int64(depth))
	signal(l.measured)
}

func readsLevel0(c pebble.CompactionInfo) bool { return len(c.Input) > 0 && c.Input[0].Level == 0 }

func (l *level0) compactionBegan(c pebble.CompactionInfo) {
	if readsLevel0(c) {
		l.compactions.Add(1)
	}
}

func (l *level0) compactionEnded(c pebble.CompactionInfo) {
	if readsLevel0(c) {
		l.compactions.Add(-1)
	}
	l.changed()
}

// urgent reports whether compactions must go unpaced. It covers them all, since
// a deeper one may hold the very tables that level 0 is waiting for.
func (l *level0) urgent() bool { return l.compactions.Load() > 0 || l.depth.Load() >= urgentDepth }

// awaitRoom returns once another write may be made, or stop is closed.
func (l *level0) awaitRoom(stop <-chan struct{}) {
	for l.depth.Load() >= stopDepth {
		select {
		case <-l.measured:
		case <-stop:
			return
		}
	}
}
