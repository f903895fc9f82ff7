package replica

import (
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// A write that is slow because its quorum is far away looks to a window like one that has queued. So a group whose
// writes fill a window times a question for a read index. That goes the way of a write, but has no bytes, and waits for no disk.

// trip is what a replica knows of the time that its writes spend travelling.
type trip struct {
	// took is the last answer's time, or 0 if that was too short to matter.
	took time.Duration
	// question, unless 0, has no answer yet. It was the last, and was asked at askedAt.
	question uint64
	askedAt  time.Duration
	// waited is how long it had been open at seenAt, without the time in which this shard was too busy to look.
	waited, seenAt time.Duration
	// claimed, unless 0, is what the question before it took, which is not believed yet.
	claimed time.Duration
	// mayRise means that the host was not overloaded then. On a full link even a question queues.
	mayRise bool
	// shared is the window that its last write went through.
	shared *sharedWindow
}

// timeTrip asks a question, once in a timeout at most. A new leader's answer would wait for the disks.
func (r *replica) timeTrip() {
	t, h := &r.trip, &r.shard.host
	if t.question != 0 || t.askedAt != 0 && !h.Elapsed(raft.Timeout, t.askedAt) || !r.node.KnowsLeaderEstablished() {
		return
	}
	if took, calm := r.tripTime(), h.Now >= h.OverloadedUntil; took > 0 || calm {
		*t = trip{took: took, question: r.node.AskRead(), askedAt: h.Now, seenAt: h.Now, mayRise: calm, shared: t.shared}
	}
}

// noteTrip looks for the answer, which it is given a chance to do on each tick.
func (r *replica) noteTrip() {
	t, h := &r.trip, &r.shard.host
	if t.question == 0 {
		return
	}
	t.waited, t.seenAt = t.waited+min(h.Now-t.seenAt, h.Span(2*raft.Tick)), h.Now
	if t.claimed > 0 && t.waited >= t.took+h.Span(raft.LongTrip/2) {
		r.believeTrip(t.claimed)
	}
	if answered, _ := r.node.ReadAnswer(); answered < t.question {
		return
	}
	took := r.shard.boundTrip(t.waited - r.node.AnswerDelay())
	if t.question = 0; t.mayRise && took >= t.took+h.Span(raft.LongTrip) { // a stall would not delay the next question too
		t.claimed, t.question, t.waited, t.mayRise = took, r.node.AskRead(), 0, false
	} else if t.mayRise {
		r.believeTrip(took)
	} else {
		r.believeTrip(min(took, t.took))
	}
}

func (r *replica) believeTrip(took time.Duration) {
	t, h := &r.trip, &r.shard.host
	if t.took, t.claimed = took, 0; took > 0 && t.shared != nil { // the answer may be just behind the writes
		r.window.widen(h, took)
		t.shared.widen(h, took)
	}
}

func (s *Shard) boundTrip(took time.Duration) time.Duration {
	if took < s.host.Span(raft.LongTrip) {
		return 0
	}
	return min(took, s.pace(raft.Timeout))
}

// tripTime returns how long a write takes that queues nowhere, or 0 if that is short or not known.
func (r *replica) tripTime() time.Duration {
	if r.shard.host.Elapsed(raft.QuietTime, r.trip.askedAt) {
		return 0
	}
	return r.trip.took
}

// likelyTrip is tripTime, or what a question that is still open has taken so far.
func (r *replica) likelyTrip() time.Duration {
	if t := &r.trip; t.question != 0 && t.mayRise {
		return max(t.took, r.shard.boundTrip(t.waited))
	}
	return max(r.tripTime(), r.trip.claimed)
}
