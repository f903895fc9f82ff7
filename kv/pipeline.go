package kv

import (
	"bytes"
	"maps"
	"sync"
)

const (
	// maxUnanswered is how many untagged commands a connection may have under way.
	maxUnanswered = 1024
	// requestBytes is charged for each command, beyond its bytes and its reply's.
	requestBytes = 256
)

var replyBehindFailure = errorReply("TRYAGAIN an earlier command for this slot failed, so this one was not applied")

// pipeline holds a connection's commands, from when they are read until their
// replies are written.
//
// Untagged commands are answered in order. Requests in flight together may take
// effect in any order, so each waits for the one before it in its slot; those of
// different slots run at once. Tagged commands wait for nothing.
//
// A client may send a failed command again, so later ones must not overtake it:
// those of its slot are refused too, if they arrive before the failure's reply
// leaves. What arrives afterwards cannot be told from that very retry.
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

	failures map[int]failure // by slot

	heldBytes int // 0 exactly when no request is held
	ended     bool
	abandoned bool
}

// failure closes a slot, until input arrives after the failed request was told.
type failure struct {
	number uint64 // of that request
	reply  []byte // for those behind it
}

// everySlot is closed by a refusal for load, which may come before the key is read.
const everySlot = -1

func (p *pipeline) init(s *Server) {
	p.server, p.lastInSlot, p.failures = s, map[int]*request{}, map[int]failure{}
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

// add takes a request, with its reply if that is known already.
func (p *pipeline) add(r *request, reply []byte) {
	p.mu.Lock()
	if reply == nil {
		reply = p.refusal(r)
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
	if bytes.Equal(reply, replyBusy) {
		p.server.overloaded.Add(1)
		// Only the first counts, or a client that never pauses would be refused for ever.
		if _, closed := p.failures[everySlot]; !closed && !r.tagged {
			p.failures[everySlot] = failure{r.number, replyBusy}
		}
	}
	if reply != nil {
		p.settle(r, reply)
	}
	p.mu.Unlock()
	if start {
		r.start()
	}
}

// refusal returns nil for a request that may go to its group.
func (p *pipeline) refusal(r *request) []byte {
	switch {
	case !p.server.hasRoom(requestBytes + len(r.command)):
		return replyBusy
	case r.tagged && p.heldBytes >= p.server.connectionBytes()/2:
		// If the reader waited for room instead, one stuck group would stop all the others.
		return replyBusy
	case r.tagged:
		return nil
	case p.failures[everySlot].reply != nil:
		return replyBusy
	}
	return p.failures[r.slot].reply
}

// inputArrived is called before any of that input is added.
func (p *pipeline) inputArrived() {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.failures, func(_ int, f failure) bool { return f.number <= p.told })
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
		if !bytes.HasPrefix(reply, []byte("-MOVED ")) { // a redirection suits the rest as well
			reply = replyBehindFailure
		}
		p.failures[r.slot] = failure{r.number, reply}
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
