package kv

import (
	"math"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A group refuses a write with TOOOLD if it cannot tell that the id is new. That is costly. The write needs a new
// number, which it must not take while a silent host has an attempt under the old one, and which puts it behind
// all later writes. So writes are held, in order and without a number, until the group will know them for new.

const (
	// writeWindow is how far a write's number may be ahead of the oldest call's. It is half of what a group remembers of one client.
	writeWindow = 8192
	// A batch skips a number for every so many bytes that its result can have. So the window also bounds the results that a group
	// must keep for this client to 1 MiB. A group keeps 8 MiB for all, and a retry whose result is gone cannot be answered.
	resultBytesPerNumber = 128
	// freshFor is how long the group's index is taken for a recent one. For an older one to
	// be of no use, 4,096 other clients must have written to the group since.
	freshFor = time.Second
	// untilRefused takes its place at a door, which would otherwise pay a read for most writes to a fleet of many groups.
	// An old index cannot make a write run twice. It can only bring TOOOLD, after which the group's index is trusted for less long.
	untilRefused = time.Duration(math.MaxInt64)
	// indexPrefix begins the key that is read for the sake of the index that comes with the answer.
	indexPrefix = "afloat-index-"
)

// release starts the held writes whose turn has come. While any is left, a call is under way whose end brings us here again.
func (r *route) release() {
	for len(r.held) > 0 {
		switch c := r.held[0]; {
		case c.ended:
		case c.overdue() != nil:
			c.expire(c.overdue())
		case r.first != nil && r.seq+1-r.first.seq >= writeWindow:
			if !c.missedTurn() || !r.servedOthersPast(c.op.lastTurn) {
				return
			}
			c.fail(afloat.ErrBusy)
		case time.Since(r.indexAt) < r.indexLife:
			c.start()
		case r.indexRead == nil:
			r.readIndex(c.op.slot)
			continue // it has ended already if the client is closed
		default:
			return
		}
		r.held[0] = nil
		if len(r.held) == 1 {
			r.held = r.held[:0] // keeps the space for the next
		} else {
			r.held = r.held[1:]
		}
	}
	if r.indexRead != nil {
		r.indexRead.end(Reply{}, nil) // no write waits for it
	}
}

// servedOthersPast reports whether a held write has missed its last turn because the group was busy. A pause, as for an
// election, is no overload. So it does not count against the backlog that it leaves, for as long again as it lasted.
func (r *route) servedOthersPast(lastTurn time.Time) bool {
	if r.served.Before(r.backlogUntil) {
		lastTurn = lastTurn.Add(r.pause)
	}
	return r.served.After(lastTurn)
}

// noteServed says that the group has just run a request.
func (r *route) noteServed() {
	now := time.Now()
	if r.first != nil {
		if pause := min(now.Sub(r.served), now.Sub(r.first.began)); now.Add(pause).After(r.backlogUntil) {
			r.pause, r.backlogUntil = pause, now.Add(pause)
		}
	}
	r.served = now
}

// readIndex starts a call like any other, which so finds its way round hosts that are down or silent.
func (r *route) readIndex(slot int) {
	if r.indexOp.entry == nil {
		r.indexOp = readNear(r.client.Topology(), slot, indexPrefix)
	}
	r.indexRead = &call{route: r, ctx: r.client.life, op: r.indexOp}
	r.indexRead.start()
}

// indexReadEnded lets the writes go even if the read failed. They then meet that failure themselves.
func (r *route) indexReadEnded() {
	if r.indexRead = nil; len(r.held) > 0 {
		r.indexAt = time.Now()
	}
}

// sawIndex takes the latest index, not the highest: a forced recovery takes a group's log back.
func (r *route) sawIndex(index uint64) {
	if index != 0 {
		r.index, r.indexAt = index, time.Now()
	}
}

// distrustIndex notes that the group has forgotten this client, within the time for which its index was trusted.
func (r *route) distrustIndex(age time.Duration) {
	r.indexLife = max(freshFor, min(r.indexLife, age/2))
}

// expireHeld ends the held writes whose time is up.
func (r *route) expireHeld() {
	r.held = slices.DeleteFunc(r.held, func(c *call) bool {
		if why := c.overdue(); why != nil && !c.ended {
			c.expire(why)
		}
		return c.ended
	})
}
