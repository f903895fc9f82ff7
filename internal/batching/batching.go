// Package batching decides when a host's requests leave: at once while CPU, disk
// operations and packets are plentiful, and in batches while they are scarce.
//
// Scarcity shows as stalls, whatever runs short: a quota serves all at once until it
// is spent, and then nothing. When stalls fill enough time to set the 99th percentile,
// requests leave only once in each period. A period is cut short when a peer's batch
// arrives, which brings hosts that share groups into step without any common clock.
// Their batches then share packets and syncs.
package batching

import "time"

const (
	// maxPeriod is the longest that a request waits.
	maxPeriod = 8 * time.Millisecond
	// fullBatch is the number of requests that need no more company.
	fullBatch = 32
	// maxPeers is the number of peers beyond which a batch has too little for each to be worth a wait.
	maxPeers = 16

	// A wait is a stall if it is longer than twice the usual one, and minStall more.
	minStall = 10 * time.Millisecond
	// Stalls add to a debt, of which each second pays off a hundredth of a second.
	payoff = 100
	// They add at most maxDebtAtOnce in each debtWindow, so that one long pause, such as an election, changes nothing.
	debtWindow, maxDebtAtOnce = 250 * time.Millisecond, 25 * time.Millisecond
	// These are the debts that begin a spell of batching, and renew one.
	beginningDebt, renewingDebt = 4 * maxDebtAtOnce, maxDebtAtOnce + minStall

	// The period is at its longest for half of a spell, and then shrinks to nothing, to find out whether
	// the scarcity is over. Each renewal is longer, since finding out that it is not costs some stalls.
	firstSpell, maxSpell, spellGrowth = 10 * time.Second, 160 * time.Second, 4

	// Waiting is in vain if fewer than one request in minLateShare arrives in the second half of a period.
	// Then batches fill by themselves, or the clients are waiting for their answers and would only be slowed.
	minLateShare, arrivalsToJudge = 8, 128
)

// Batcher belongs to one goroutine. Its times are those of any one clock. The zero value is ready.
type Batcher struct {
	now        time.Duration
	releasedAt time.Duration
	peers      int

	usual        time.Duration // about the median time of a commit
	stalledUntil time.Duration // when the last stall ended
	debt         time.Duration
	windowEnd    time.Duration
	windowDebt   time.Duration // how much has been added in this window

	spell, spellEnd time.Duration
	// quietUntil is when a spell may begin again, after waiting was in vain.
	quietUntil             time.Duration
	arrivals, lateArrivals int
}

// Advance moves the clock.
func (b *Batcher) Advance(now time.Duration) {
	b.debt = max(0, b.debt-(now/payoff-b.now/payoff))
	b.now = now
}

// SetPeers says how many hosts this one shares groups with.
func (b *Batcher) SetPeers(peers int) { b.peers = peers }

// Period is the least time between two batches, unless a peer's cuts it short. It is 0 while nothing is scarce.
func (b *Batcher) Period() time.Duration {
	left := b.spellEnd - b.now
	if left <= 0 || b.peers > maxPeers {
		return 0
	}
	return min(maxPeriod, time.Duration(float64(2*maxPeriod)*float64(left)/float64(b.spell)))
}

// Committed notes how long a commit took, from when its batch left.
func (b *Batcher) Committed(took time.Duration) {
	b.Waited(took)
	if step := b.usual/16 + time.Microsecond; took > b.usual {
		b.usual += step
	} else {
		b.usual -= step
	}
}

// Waited notes a wait that has just ended, such as that of a timer which fired late.
func (b *Batcher) Waited(took time.Duration) {
	if took < 2*b.usual+minStall || b.now < b.quietUntil {
		return
	}
	if b.now >= b.windowEnd {
		b.windowEnd, b.windowDebt = b.now+debtWindow, 0
	}
	added := min(took, b.now-b.stalledUntil, maxDebtAtOnce-b.windowDebt)
	b.stalledUntil = b.now
	b.windowDebt += added
	b.debt += added

	switch batching := b.now < b.spellEnd; {
	case batching && b.debt >= renewingDebt:
		b.beginSpell(min(spellGrowth*b.spell, maxSpell))
	case !batching && b.debt >= beginningDebt:
		b.beginSpell(firstSpell)
	}
}

func (b *Batcher) beginSpell(length time.Duration) {
	b.spell, b.spellEnd = length, b.now+length
	b.debt = 0
}

// Arrived notes new requests.
func (b *Batcher) Arrived(requests int) {
	period := b.Period()
	if period < maxPeriod {
		return
	}
	b.arrivals += requests
	if b.now-b.releasedAt >= period/2 {
		b.lateArrivals += requests
	}
	if b.arrivals < arrivalsToJudge {
		return
	}
	if b.lateArrivals*minLateShare < b.arrivals {
		b.spellEnd, b.quietUntil = b.now, b.now+firstSpell
	}
	b.arrivals, b.lateArrivals = 0, 0
}

// Release reports whether the waiting requests leave now. peerBatch says that another host's writes have just arrived.
// If a batch begins, linger is how long its sync should wait for the peers' batches that will follow.
func (b *Batcher) Release(waiting int, peerBatch bool) (release bool, linger time.Duration) {
	period, since := b.Period(), b.now-b.releasedAt
	switch {
	case waiting >= fullBatch:
	case waiting > 0 && since >= period, peerBatch && since >= period/2:
		linger = period / 8
	default:
		return false, 0
	}
	b.releasedAt = b.now
	return true, linger
}

// Deadline is when the waiting requests must leave.
func (b *Batcher) Deadline() time.Duration { return b.releasedAt + b.Period() }
