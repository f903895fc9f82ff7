package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A group refuses a write as too old if it cannot tell that the id is new. That is costly. The write needs a new
// number, which it must not take while a silent host has an attempt under the old one, and which puts it behind
// all later writes. So writes are held, in order and without a number, until the group will know them for new.

const (
	// WriteWindow is how far a write's number may be ahead of the oldest call's. It is half of what a group remembers of one client.
	WriteWindow = 8192
	// A write skips a number for every so many bytes that its result can have. So the window also bounds the results that a group
	// must keep for this client to 1 MiB. A group keeps 8 MiB for all, and a retry whose result is gone cannot be answered.
	resultBytesPerNumber = 128
	// FreshFor is how long the group's index is taken for a recent one. For an older one to
	// be of no use, 4,096 other clients must have written to the group since.
	FreshFor = time.Second
)

// release starts the held writes whose turn has come. While any is left, a call is under way whose end brings us here again.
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

// servedOthersPast reports whether a held write has missed its last turn because the group was busy. A pause, as for an
// election, is no overload. So it does not count against the backlog that it leaves, for as long again as it lasted.
func (g *Group[O, R]) servedOthersPast(lastTurn time.Time) bool {
	if g.served.Before(g.backlogUntil) {
		lastTurn = lastTurn.Add(g.pause)
	}
	return g.served.After(lastTurn)
}

// noteServed says that the group has just run a request.
func (g *Group[O, R]) noteServed() {
	now := time.Now()
	if g.first != nil {
		if pause := min(now.Sub(g.served), now.Sub(g.first.began)); now.Add(pause).After(g.backlogUntil) {
			g.pause, g.backlogUntil = pause, now.Add(pause)
		}
	}
	g.served = now
}

// readIndex starts a call like any other, which so finds its way round hosts that are down or silent.
func (g *Group[O, R]) readIndex(near *O) {
	g.indexRead = &call[O, R]{group: g, ctx: context.Background(), Request: Request[O, R]{Op: g.protocol.Probe(near, true)}}
	g.indexRead.start()
}

// indexReadEnded lets the writes go even if the read failed. They then meet that failure themselves.
func (g *Group[O, R]) indexReadEnded() {
	if g.indexRead = nil; len(g.held) > 0 {
		g.indexAt = time.Now()
	}
}

// sawIndex takes the latest index, not the highest: a forced recovery takes a group's log back.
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

// SetIndex gives an index that the group had committed at some time. That spares the next write a read, if it is recent.
func (g *Group[O, R]) SetIndex(index uint64, at time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.index, g.indexAt = index, at
}

// distrustIndex notes that the group has forgotten this client, within the time for which its index was trusted.
func (g *Group[O, R]) distrustIndex(age time.Duration) {
	g.indexLife = max(FreshFor, min(g.indexLife, age/2))
}

// expireHeld ends the held writes whose time is up.
func (g *Group[O, R]) expireHeld() {
	g.held = slices.DeleteFunc(g.held, func(c *call[O, R]) bool {
		if why := c.overdue(); why != nil && !c.ended {
			c.expire(why)
		}
		return c.ended
	})
}
