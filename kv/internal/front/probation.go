package front

import "time"

// A notice of ioredis names only its latest writes, and a resend may begin ahead of those. But it goes on to them as fast as Node or the link can.
// So while such a notice holds, a new connection's writes are kept back until one that is named comes, which refuses all, or the client has shown that it has no backlog.

// probation is that wait.
type probation struct {
	holds bool
	began time.Time
	// calm is for how much longer the client has been between two commands than not, since its commands were last dense.
	calm      time.Duration
	heldBytes int // at the last tick
	// Commands that came until failedAt are refused.
	failedAt time.Time
}

// beginProbation is called at the connection's first write.
func (q *queue) beginProbation() {
	q.probation = probation{holds: true, began: time.Now()}
	time.AfterFunc(tick, q.watchProbation)
}

func (q *queue) watchProbation() {
	q.mu.Lock()
	p := &q.probation
	switch {
	case q.heldBytes-p.heldBytes >= denseBytes:
		p.calm = 0
	case q.resting && !q.midRecord:
		p.calm += tick
	default:
		p.calm = max(0, p.calm-tick)
	}
	switch p.heldBytes = q.heldBytes; {
	case !p.holds, p.calm >= gatherTime:
		p.holds = false
	case q.ended || time.Since(p.began) >= answerWithin:
		q.failProbation()
	default:
		time.AfterFunc(tick, q.watchProbation)
	}
	q.startReady()
}

// failProbation refuses the writes that are kept back, if there are any. They are all that the connection has had, so none is left to name.
func (q *queue) failProbation() {
	if q.probation.holds {
		q.probation = probation{failedAt: time.Now()}
		q.recent.came, q.recent.unnamed = nil, false
	}
}
