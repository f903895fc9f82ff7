package kv

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// maxUnanswered is how many untagged commands a connection may have under way.
	maxUnanswered = 1024
	// requestBytes is charged for each command, beyond its bytes and its reply's.
	requestBytes = 256
)

// pipeline holds a connection's commands, from when they are read until their
// replies are written.
//
// Untagged commands are answered in order. Requests in flight together may take
// effect in any order, so each waits for the one before it in its slot; those of
// different slots run at once. Tagged commands wait for nothing.
type pipeline struct {
	server *Server

	mu         sync.Mutex
	room, work sync.Cond // for the reader, and for the writer

	first, last *request // untagged, and not yet in replies
	unanswered  uint64   // the length of that list
	// added counts the untagged requests, and told those whose replies the writer has taken.
	added, told uint64
	lastInSlot  map[int]*request
	replies     []*request // ready to be written
	unblocked   []*request // ready to be started

	order     order
	lastKeyed uint64 // the number of the last untagged read or write

	heldBytes int // 0 exactly when no request is held
	ended     bool
	abandoned bool
}

func (p *pipeline) init(s *Server) {
	p.server, p.lastInSlot = s, map[int]*request{}
	p.room.L, p.work.L = &p.mu, &p.mu
}

// waitForRoom is the backpressure on a client that sends faster than it is served, or than it reads.
func (p *pipeline) waitForRoom() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.abandoned && (p.unanswered >= maxUnanswered || p.heldBytes > p.allowance()) {
		p.room.Wait()
	}
	return !p.abandoned
}

// allowance shrinks when the server is full, since even refusals take memory.
func (p *pipeline) allowance() int {
	if !p.server.hasRoom(0) {
		return smallBytes
	}
	return p.server.connectionBytes()
}

// add takes a request, with its reply if that is known already. followed says that more input has come.
func (p *pipeline) add(r *request, reply []byte, followed bool) {
	p.mu.Lock()
	// A refusal for load may come before the key is read, so it could be of any slot.
	unread := bytes.Equal(reply, replyBusy)
	keyed := !r.tagged && (reply == nil || unread)
	if keyed {
		r.alone = !followed && p.lastKeyed <= p.told
		p.order.pipelines = p.order.pipelines || followed
		if unread {
			p.order.closeAll(r, &closure{choice: rand.Int()})
		} else {
			reply = p.order.refusal(r)
		}
	}
	if reply == nil && !p.hasRoomFor(r) {
		if reply = replyBusy; keyed {
			p.order.close(r, reply)
		}
	}
	if bytes.Equal(reply, replyBusy) {
		p.server.overloaded.Add(1)
	}
	if reply != nil {
		r.command = nil
	}
	p.charge(r, requestBytes+len(r.command))
	start := reply == nil
	if !r.tagged {
		p.enqueue(r)
		start = start && p.joinSlot(r)
	}
	if keyed {
		p.lastKeyed = r.number
	}
	if reply != nil {
		p.settle(r, reply)
	}
	p.mu.Unlock()
	if start {
		r.start()
	}
}

func (p *pipeline) hasRoomFor(r *request) bool {
	// If the reader waited for room for a tagged command, one stuck group would stop all the others.
	return p.server.hasRoom(requestBytes+len(r.command)) && (!r.tagged || p.heldBytes < p.server.connectionBytes()/2)
}

// pipelines reports whether the client has ever sent a command without waiting for the last one's reply.
func (p *pipeline) pipelines() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.order.pipelines
}

// inputArrived is called before any of that input is added. The reader began to wait for it at since.
func (p *pipeline) inputArrived(since time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.order.pipelines = p.order.pipelines || p.lastKeyed > p.told
	p.order.waitedSince(since)
}

func (p *pipeline) enqueue(r *request) {
	if p.first == nil {
		p.first = r
	} else {
		p.last.next = r
	}
	p.added++
	p.unanswered++
	p.last, r.number = r, p.added
}

// joinSlot reports whether r is first in its slot.
func (p *pipeline) joinSlot(r *request) bool {
	before := p.lastInSlot[r.slot]
	p.lastInSlot[r.slot] = r
	if before != nil {
		before.nextInSlot = r
	}
	return before == nil
}

// finish takes the reply to a started request. It does not block.
func (p *pipeline) finish(r *request, reply []byte, failed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// The size of a read's reply is known only now. Dropping it undoes nothing.
	if r.read && len(reply) > requestBytes &&
		(p.heldBytes > p.server.connectionBytes() || !p.server.hasRoom(len(reply))) {
		p.server.overloaded.Add(1)
		reply, failed = replyBusy, true
	}
	p.settle(r, reply)
	if r.tagged {
		return
	}
	if failed || p.abandoned {
		reply = p.order.close(r, reply)
		for r.nextInSlot != nil {
			r = r.nextInSlot
			p.settle(r, reply)
		}
	}
	if r.nextInSlot == nil {
		delete(p.lastInSlot, r.slot)
		return
	}
	p.unblocked = append(p.unblocked, r.nextInSlot)
}

func (p *pipeline) settle(r *request, reply []byte) {
	r.reply = reply
	p.charge(r, len(reply))
	if r.tagged {
		p.replies = append(p.replies, r)
	}
	for ; p.first != nil && p.first.reply != nil; p.first = p.first.next {
		p.replies = append(p.replies, p.first)
		p.unanswered--
	}
	p.work.Signal()
}

func (p *pipeline) charge(r *request, size int) {
	r.heldBytes += size
	p.heldBytes += size
	p.server.bufferedBytes.Add(int64(size))
}

// take waits for work for the writer, and keeps the two slices that it is given.
func (p *pipeline) take(spare1, spare2 []*request) (replies, unblocked []*request, more bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.replies)+len(p.unblocked) == 0 {
		if p.ended && p.heldBytes == 0 {
			return nil, nil, false
		}
		p.work.Wait()
	}
	replies, unblocked = p.replies, p.unblocked
	for _, r := range replies {
		if r.closure != nil {
			p.order.report(r)
		}
	}
	p.replies, p.unblocked, p.told = spare1[:0], spare2[:0], p.added-p.unanswered
	return replies, unblocked, true
}

// release frees requests whose replies were written.
func (p *pipeline) release(written []*request) {
	freed := 0
	for _, r := range written {
		freed += r.heldBytes
		r.recycle()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heldBytes -= freed
	p.server.bufferedBytes.Add(int64(-freed))
	p.room.Signal()
}

// end says that no more will be added.
func (p *pipeline) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = true
	p.work.Signal()
}

// abandon says that no reply can reach the client, so that nothing more is started for it.
func (p *pipeline) abandon() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.abandoned = true
	p.room.Signal()
}
