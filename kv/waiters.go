package kv

import "iter"

// waiters finds a connection's waiters by their tags, which rise from 1. Most are answered roughly in order, so they lie
// in a ring, which is several times quicker than a map. The zero value is empty.
type waiters struct {
	ring []taggedWaiter // Its length is 0 or a power of two.
	// lapped has the waiters that were still waiting when a later tag needed their place in the ring.
	lapped map[uint64]waiter
	count  int
}

type taggedWaiter struct {
	tag    uint64
	waiter waiter
}

func (ws *waiters) place(tag uint64) *taggedWaiter { return &ws.ring[tag&uint64(len(ws.ring)-1)] }

func (ws *waiters) add(tag uint64, w waiter) {
	if ws.count++; 2*ws.count > len(ws.ring) {
		old := ws.ring
		ws.ring = make([]taggedWaiter, max(8, 2*len(old)))
		for _, t := range old {
			if t.waiter != nil {
				*ws.place(t.tag) = t
			}
		}
	}
	at := ws.place(tag)
	if at.waiter != nil {
		if ws.lapped == nil {
			ws.lapped = map[uint64]waiter{}
		}
		ws.lapped[at.tag] = at.waiter
	}
	*at = taggedWaiter{tag, w}
}

// take removes a tag's waiter, and returns it or nil.
func (ws *waiters) take(tag uint64) (w waiter) {
	if ws.count == 0 {
		return nil
	}
	if at := ws.place(tag); at.tag == tag {
		w, *at = at.waiter, taggedWaiter{}
	} else {
		w = ws.lapped[tag]
		delete(ws.lapped, tag)
	}
	if w != nil {
		ws.count--
	}
	return w
}

func (ws *waiters) all() iter.Seq2[uint64, waiter] {
	return func(yield func(uint64, waiter) bool) {
		for tag, w := range ws.lapped {
			if !yield(tag, w) {
				return
			}
		}
		for _, t := range ws.ring {
			if t.waiter != nil && !yield(t.tag, t.waiter) {
				return
			}
		}
	}
}
