package batching

import (
	"github.com/afloat-raft/afloat/internal/try"
	"time"
)

// On a machine whose processors are busy, each packet and each sync of a write queues for them, on every host that it
// passes. Nothing need stall. But batches leave the processors idle more often, which shortens those queues by about as
// much as the requests wait for their batch, and shortens the longest ones by more. So a host batches steadily for as long as
// it measures that. journal/design/the-core-at-rest.md has the measurements behind these numbers.

const (
	// A shard judges its load once in each judgingTime. Steady batching begins after judgementsToBegin in a row have
	// found contention, and lasts for steadyTime after the last one that has.
	judgingTime, judgementsToBegin, steadyTime = time.Second, 2, 3500 * time.Millisecond

	// beginningStarvation is the factor by which waiting for a processor must slow the process down. Batching itself
	// halves the waiting, so it goes on down to lastingStarvation.
	beginningStarvation, lastingStarvation = 3, 1.75
	// minSlowCommit is the least that a usual commit must take. Quicker ones have too little to gain.
	minSlowCommit = 3 * time.Millisecond
	// The shard's rounds must fill 1/minBusyShare of the time, or there is too little work to save.
	minBusyShare = 25
	// One write in minUnpromptedShare must arrive while no answer has been given since the last release. Otherwise the
	// clients are waiting for their answers before they send more, and would only be slowed.
	minUnpromptedShare = 8

	// The period is half as long again as a usual commit, up to maxSteadyPeriod.
	maxSteadyPeriod = 10 * time.Millisecond
)

// contention is what one shard measures in order to decide whether its host should batch steadily.
type contention struct {
	// worked, writes and unprompted are sums since judgedAt.
	judgedAt, worked   time.Duration
	writes, unprompted int
	// heldWrites is how many writes the last round has left waiting. unanswered means that writes have been released
	// since the last commit.
	heldWrites int
	unanswered bool
	// found is the number of judgements in a row that have found contention. None does before waryUntil.
	found     int
	waryUntil time.Duration
}

// noteWrites takes the number of writes that wait in a round, and whether the round releases them.
func (c *contention) noteWrites(waiting int, released bool) {
	arrived := max(waiting-c.heldWrites, 0)
	if c.writes += arrived; c.unanswered {
		c.unprompted += arrived
	}
	if c.heldWrites = waiting; released && waiting > 0 {
		c.heldWrites, c.unanswered = 0, true
	}
}

// Worked notes how long the round took that has just ended.
func (b *Batcher) Worked(took time.Duration) {
	c := &b.contention
	if c.worked += took; b.now-c.judgedAt >= judgingTime {
		b.judge()
		c.judgedAt, c.worked, c.writes, c.unprompted = b.now, 0, 0, 0
	}
}

// judge begins, prolongs or ends steady batching.
func (b *Batcher) judge() {
	c, h, steady := &b.contention, b.host, b.host.Contended()
	least := float64(beginningStarvation)
	if steady {
		least = lastingStarvation
	}
	clientsWait := c.unprompted*minUnpromptedShare < c.writes
	if steady && clientsWait {
		c.waryUntil = b.now + quietTime
	}
	busy := c.writes > 0 && b.usual >= minSlowCommit && c.worked*minBusyShare >= b.now-c.judgedAt
	if c.found++; try.Now().Old || !busy || clientsWait || b.now < c.waryUntil || h.Starvation == nil || h.Starvation() < least {
		c.found = 0
	}

	h.mu.Lock()
	defer h.unlock()
	if c.found >= judgementsToBegin || c.found > 0 && steady {
		h.steadyPeriod, h.steadyUntil = min(b.usual*3/2, maxSteadyPeriod), b.now+steadyTime
	}
	if p := try.Now().Period; p > 0 {
		h.steadyPeriod = p
	}
	if try.Now().Old {
		h.steadyUntil = 0
	}
	try.Usual.Store(int64(b.usual))
	h.contended.Store(b.now < h.steadyUntil)
}

// Contended reports whether the host's processors are so contended that it batches steadily. Any goroutine may call it.
func (h *Host) Contended() bool { return h.contended.Load() }

// steadily returns the period of steady batching, or 0. The caller holds h.mu.
func (h *Host) steadily(now time.Duration) time.Duration {
	if now >= h.steadyUntil {
		return 0
	}
	return h.steadyPeriod
}
