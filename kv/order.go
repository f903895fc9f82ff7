package kv

import (
	"bytes"
	"fmt"
	"time"
)

const (
	// sameReplyTime is how long, after a failure was told, its slot keeps giving one reply.
	// A client sends redirected commands on in order only if they all name the same host.
	sameReplyTime = time.Second
	// reconnectTime is how long a client that was told to connect again has to do so by itself.
	reconnectTime = 5 * time.Second
	// maxClosedSlots is how many slots a connection closes one by one, before it closes all.
	maxClosedSlots = 1024
)

var (
	replyBehindFailure = errorReply("ERR an earlier command for this slot failed, so this one was not applied")
	replyReconnect     = errorReply("ERR this command was not applied; send it again on a new connection")
)

// order keeps a stock client's retries from reordering or repeating its untagged
// commands. Its pipeline's mutex guards it.
//
// Nothing in the protocol shows whether a command was sent before or after the
// client read a failure, so on a connection that pipelines, a slot that has failed
// never runs another. The client gets MOVED, if need be to this same host, which
// makes it connect again. It never gets TRYAGAIN or CLUSTERDOWN: go-redis takes
// either as leave to send the whole pipeline again, the applied commands too.
type order struct {
	// pipelines is set for good once input follows a read or write that was not yet answered.
	pipelines bool
	closed    map[int]closure // by slot
	allClosed bool
	dismissed bool // the connection's end is arranged
}

type closure struct {
	reply []byte
	told  time.Time // zero until the failure's reply leaves
}

// refusal returns nil for a request that may go to its group.
func (o *order) refusal(r *request) []byte {
	if !o.pipelines {
		// Every earlier reply left before this command came, and the client has always waited for them.
		o.closed, o.allClosed = nil, false
	}
	switch c, closed := o.closed[r.slot]; {
	case closed && (c.told.IsZero() || time.Since(c.told) < sameReplyTime):
		return c.reply
	case closed, o.allClosed:
		return r.movedHere()
	}
	return nil
}

// close notes that r failed, and returns the reply for those behind it.
func (o *order) close(r *request, failure []byte) []byte {
	reply := replyBehindFailure
	switch {
	case bytes.HasPrefix(failure, []byte("-MOVED ")):
		reply = failure
	case invitesRetry(failure):
		reply = r.movedHere()
	}
	if o.closed == nil {
		o.closed = map[int]closure{}
	}
	if len(o.closed) < maxClosedSlots {
		o.closed[r.slot] = closure{reply: reply}
	} else {
		o.allClosed = true
	}
	return reply
}

// tell has the last word on the reply to a failed request, since only now is it
// known whether anything was sent behind it.
func (o *order) tell(r *request) {
	if !o.pipelines {
		return
	}
	if c, closed := o.closed[r.slot]; closed && c.told.IsZero() {
		o.closed[r.slot] = closure{c.reply, time.Now()}
	}
	if invitesRetry(r.reply) {
		r.reply = r.movedHere()
	}
	if !o.dismissed && bytes.Equal(r.reply, r.movedHere()) {
		o.dismissed = true
		time.AfterFunc(min(reconnectTime, r.conn.server.options.StallTimeout), r.conn.stopReading)
	}
}

func invitesRetry(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("-TRYAGAIN ")) || bytes.HasPrefix(reply, []byte("-CLUSTERDOWN "))
}

// movedHere asks for the command again, on a new connection.
func (r *request) movedHere() []byte {
	s := r.conn.server
	if t := s.options.Topology(); t != nil && t.Hosts[s.self] != "" {
		return errorReply(fmt.Sprintf("MOVED %d %s", r.slot, t.Hosts[s.self]))
	}
	return replyReconnect
}
