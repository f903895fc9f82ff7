package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A group refuses a write as too old if it cannot tell that the request id is new. That is costly. The write then needs
// a new sequence number, which it must not take while a silent host has an attempt under the old one, and which puts it
// behind all later writes. So the client holds writes back, in order and without a number, until the group is sure to
// recognise their ids as new. That takes a recent index for After, and a number within WriteWindow.

const (
	// WriteWindow is how far a write's sequence number may be ahead of that of the oldest call under way. It is half of
	// what a group remembers of one client.
	WriteWindow = 8192
	// resultBytesPerNumber makes writes with large results use up more of the window: a write skips one sequence number
	// for each resultBytesPerNumber of its [Request.ResultBytes]. So the window also limits the results that a group
	// must keep for this client to 1 MiB. A group keeps 8 MiB for all clients, and cannot answer a retry whose result
	// is gone.
	resultBytesPerNumber = 128
	// FreshFor is how long, by default, a log index of the group counts as recent enough for a new request id
	// ([afloat.RequestID].After). An older index fails only if 4,096 other clients have written to the group since.
	FreshFor = time.Second
)

// release starts the writes that were held back until the group could recognise their request ids as new. If any stays
// held, some call is under way, and release runs again when that call ends.
func (g *Group[O, R]) release() {
	for len(g.held) > 0 {
		switch c := g.held[0]; {
		case c.ended:
		case c.overdue() != nil:
			c.expire(c.overdue())
		case g.first != nil && g.seq+1-g.first.seq >= WriteWindow:
			if !c.missedTurn() || !g.servedOthersPast(c.LastTurn) {
				return
			}
			c.fail(afloat.ErrBusy)
		case time.Since(g.indexAt) < g.indexLife:
			c.start()
		case g.indexRead == nil:
			g.readIndex(&c.Op)
			continue // it has ended already if the client is closed
		default:
			return
		}
		g.held[0] = nil
		if len(g.held) == 1 {
			g.held = g.held[:0] // keeps the space for the next
		} else {
			g.held = g.held[1:]
		}
	}
	if g.indexRead != nil {
		g.indexRead.end(nil) // no write waits for it
	}
}

// servedOthersPast reports whether the group was serving other requests after a held-back write's deadline (lastTurn),
// which shows that the write missed it because of overload. A stall, as for an election, is not overload. So while the
// backlog from a stall drains, for as long again as the stall lasted, the deadline is extended by the stall's length.
func (g *Group[O, R]) servedOthersPast(lastTurn time.Time) bool {
	if g.served.Before(g.backlogUntil) {
		lastTurn = lastTurn.Add(g.pause)
	}
	return g.served.After(lastTurn)
}

// noteServed records that the group has just run a request. If that ends a stall, it also records the stall's length.
func (g *Group[O, R]) noteServed() {
	now := time.Now()
	if g.first != nil {
		if pause := min(now.Sub(g.served), now.Sub(g.first.began)); now.Add(pause).After(g.backlogUntil) {
			g.pause, g.backlogUntil = pause, now.Add(pause)
		}
	}
	g.served = now
}

// readIndex fetches a recent log index of the group, which the waiting writes need for their request ids. The read is
// an ordinary call, so it too finds its way around hosts that are down or silent.
func (g *Group[O, R]) readIndex(near *O) {
	g.indexRead = &call[O, R]{group: g, ctx: context.Background(), Request: Request[O, R]{Op: g.protocol.Probe(near, true)}}
	g.indexRead.start()
}

// indexReadEnded lets the writes that waited for a recent log index start, even if reading the index has failed. They
// then meet that failure themselves.
func (g *Group[O, R]) indexReadEnded() {
	if g.indexRead = nil; len(g.held) > 0 {
		g.indexAt = time.Now()
	}
}

// sawIndex records a committed index. It keeps the latest one seen, and not the highest, because a forced recovery can
// shorten a group's log.
func (g *Group[O, R]) sawIndex(index uint64) {
	if index != 0 {
		g.index, g.indexAt = index, time.Now()
	}
}

// Index returns the last index that the group was heard to have committed.
func (g *Group[O, R]) Index() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.index
}

// SetIndex records an index that the group had committed at the given time. If that time is recent, the next write need
// not read an index first.
func (g *Group[O, R]) SetIndex(index uint64, at time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.index, g.indexAt = index, at
}

// distrustIndex shortens the time for which an index counts as recent, after the group has refused a write as too old.
// age is how old that write's index was.
func (g *Group[O, R]) distrustIndex(age time.Duration) {
	g.indexLife = max(FreshFor, min(g.indexLife, age/2))
}

// expireHeld ends the writes whose time has run out while they were held back.
func (g *Group[O, R]) expireHeld() {
	g.held = slices.DeleteFunc(g.held, func(c *call[O, R]) bool {
		if why := c.overdue(); why != nil && !c.ended {
			c.expire(why)
		}
		return c.ended
	})
}
