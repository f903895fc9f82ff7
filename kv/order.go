package kv

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"time"
)

const (
	// refusalTime is how long a slot goes on refusing a connection's commands after one has
	// failed. It runs from when the failure is reported, and only while the server waits for
	// input, so it cannot run out in the middle of a pipeline that was sent in one go.
	refusalTime = time.Second
	// maxClosedSlots is how many slots a connection closes one by one, before it closes all.
	maxClosedSlots = 1024
)

var (
	replyBehindFailure = errorReply("ERR an earlier command for this slot failed, so this attempt was not run")
	replyNowhereToGo   = errorReply("ERR this host could not run this attempt, and knows no other; send it again in a second")
)

// order keeps a stock client's retries from reordering or repeating its untagged
// commands. Its pipeline's mutex guards it.
//
// When a command fails, the client may already have sent the next one for the same slot,
// which must not overtake the retry. So the failure closes the slot for a while, and the
// commands that come meanwhile are refused too. They are all sent to the same host, because
// only then do clients send them on in order.
//
// Two replies are never given to a connection that pipelines. At TRYAGAIN or CLUSTERDOWN,
// go-redis sends the whole pipeline again, with the commands that were applied. At a MOVED
// that names this same host, ioredis drops the connection, and sends again all that it
// has no answer to. See journal/stock-clients.md.
type order struct {
	// pipelines is set for good once input follows a read or write that was not yet answered.
	pipelines bool
	closed    map[int]*closure // by slot
	all       *closure         // closes every slot, or is nil

	waited       time.Duration // how long the server has waited for input while a slot was closed
	lastReported time.Time     // when a closure's time last began to run
}

// closure is the refusal of a slot's commands.
type closure struct {
	// reply is the same for each command. If it is nil, they are redirected as choice says.
	reply  []byte
	choice int
	// redirect means that the command did not fail, but came to the wrong host. Such a closure
	// ends early if this host becomes the leader, or clients would be sent to and fro.
	redirect bool
	// ends is the value of order.waited at which the slot opens. It is 0 until the failure is reported.
	ends time.Duration
}

// refusal returns nil for a request that may go to its group.
func (o *order) refusal(r *request) []byte {
	if !o.pipelines {
		// Every earlier reply left before this command came, and the client has always waited for them.
		o.closed, o.all = nil, nil
	}
	for _, c := range [...]*closure{o.closed[r.slot], o.all} {
		switch {
		case c == nil, c.redirect && c.ends != 0 && r.conn.server.leads(r.slot):
		case c.reply != nil:
			return c.reply
		default:
			return r.movedElsewhere(c.choice)
		}
	}
	return nil
}

// close notes that r failed, and returns the reply for those behind it.
func (o *order) close(r *request, failure []byte) []byte {
	c := &closure{reply: replyBehindFailure, choice: rand.Int(), redirect: bytes.HasPrefix(failure, []byte("-MOVED "))}
	switch {
	case c.redirect:
		c.reply = failure
	case invitesRetry(failure):
		c.reply = r.movedElsewhere(c.choice)
	}
	reply := c.reply
	r.closure = c
	if len(o.closed) >= maxClosedSlots {
		c.reply = nil
		o.closeAll(r, c)
		return reply
	}
	if o.closed == nil {
		o.closed = map[int]*closure{}
	}
	o.closed[r.slot] = c
	return reply
}

// closeAll closes every slot because of r. It keeps the host that was chosen before, if any.
func (o *order) closeAll(r *request, c *closure) {
	if o.all != nil {
		c.choice = o.all.choice
		c.redirect = c.redirect && o.all.redirect
	}
	o.all, r.closure = c, c
}

// report has the last word on the reply to a request that closed a slot, since only
// now is it known whether anything was sent behind it.
func (o *order) report(r *request) {
	c := r.closure
	c.ends = o.waited + refusalTime
	o.lastReported = time.Now()
	if !o.pipelines || !invitesRetry(r.reply) {
		return
	}
	if r.reply = c.reply; r.reply == nil {
		r.reply = r.movedElsewhere(c.choice)
	}
}

// waitedSince counts a wait for input that has just ended, and opens the slots whose time is up.
func (o *order) waitedSince(began time.Time) {
	if len(o.closed) == 0 && o.all == nil {
		return
	}
	o.waited += min(time.Since(began), time.Since(o.lastReported))
	over := func(_ int, c *closure) bool { return c.ends != 0 && c.ends <= o.waited }
	maps.DeleteFunc(o.closed, over)
	if o.all != nil && over(0, o.all) {
		o.all = nil
	}
}

func invitesRetry(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("-TRYAGAIN ")) || bytes.HasPrefix(reply, []byte("-CLUSTERDOWN "))
}
