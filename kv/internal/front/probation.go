package front

import "time"

// A notice of ioredis names only its latest writes, and a resend may begin ahead of those. But it goes on to them without waiting for a reply.
// So while such a notice holds, a new connection's writes are kept back until one that is named comes, which refuses all, or the client has had the time to send one.

// probation is that wait.
type probation struct {
	holds bool
	// pressed says that since the last look a packet was full, or ended within a command, so that more may be waiting for the link.
	pressed bool
	// Commands that came until failedAt are refused.
	failedAt time.Time
}

// awaitNamedWrite is called at the connection's first write.
func (q *queue) awaitNamedWrite(first time.Time) {
	q.probation.holds, q.probation.pressed = true, q.bulk
	time.AfterFunc(gatherTime, func() {
		q.mu.Lock()
		calm := !q.probation.pressed && q.untaken < maxRecent
		switch {
		case !q.probation.holds:
		case q.resting && !q.midRecord && (calm || time.Since(q.lastInput) >= closedFor):
			q.probation.holds = false
		case q.ended || time.Since(first) >= answerWithin:
			q.failProbation()
		default:
			q.awaitNamedWrite(first)
		}
		q.startReady()
	})
}

// failProbation refuses the writes that are kept back, if there are any. They are all that the connection has had, so none is left to name.
func (q *queue) failProbation() {
	if q.probation.holds {
		q.probation = probation{failedAt: time.Now()}
		q.recent.came, q.recent.unnamed = nil, time.Time{}
	}
}
