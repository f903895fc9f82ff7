package batching

import "time"

const (
	// A spell begins with firstPeriod, which is doubled if the stalls go on.
	firstPeriod, maxPeriod = 4 * time.Millisecond, 8 * time.Millisecond
	// If they then still fill over direShare of the time, direPeriod is tried. That is the longest that a request waits.
	direPeriod, direShare = 16 * time.Millisecond, 0.2

	// A wait is a stall if it is longer than twice the usual one, and minStall more.
	minStall = 10 * time.Millisecond
	// Stalls add to a debt, of which each second pays off a hundredth of a second.
	payoff = 100
	// They add at most maxDebtAtOnce in each debtWindow, so that one long pause, such as an election, changes nothing.
	debtWindow, maxDebtAtOnce = 250 * time.Millisecond, 25 * time.Millisecond
	// beginningDebt begins a spell of batching, doublingDebt doubles its period, and prolongingDebt keeps it up.
	beginningDebt, doublingDebt, prolongingDebt = 4 * maxDebtAtOnce, maxDebtAtOnce + minStall, 2*maxDebtAtOnce + minStall
	// Each spell whose stalls do not return doubles the debt that begins the next, up to mostBeginningDebt.
	mostBeginningDebt = 4 * beginningDebt

	// The period is held, and then shrinks to nothing in half as long again: the slower that is, the shorter the first stall on a quota.
	// The probe is that time, and watchTime more.
	watchTime = 2 * time.Second
	// Stalls that fill relapseFactor times more of the probe than of the hold are a relapse, and only that makes the next hold longer.
	firstHold, maxHold, holdGrowth, relapseFactor = 1500 * time.Millisecond, 12 * time.Second, 4, 4

	// Stalls that go on during a hold are judged from trialTime on. Batching ends unless it has left less than curedShare of them.
	trialTime, curedShare = 3 * time.Second, 0.75
	// memory is how long the outcome of a spell bears on the next, and quietTime how long clients that wait for their answers do.
	memory, quietTime = 160 * time.Second, 10 * time.Second

	// Waiting is in vain if fewer than one request in minLateShare arrives in the second half of a period.
	// Then the clients are waiting for their answers and would only be slowed.
	minLateShare, arrivalsToJudge = 8, 128
)

// scarcity finds, from a host's stalls, the period with which it should batch.
//
// Stalls have two kinds of cause. Those of a quota stay away while the host batches, and return as soon as it stops. Those of
// a neighbour come and go whatever the host does. So a spell ends within 2.5 s of its last stall, unless a probe has shown the first kind.
type scarcity struct {
	stalledUntil time.Duration // when the last stall ended
	debt         time.Duration // as of then
	windowEnd    time.Duration
	windowDebt   time.Duration // how much has been added in this window

	// The period is fullPeriod until holdEnd, and nothing from spellEnd. The probe lasts from holdEnd to probeEnd.
	fullPeriod, hold, holdEnd, spellEnd, probeEnd time.Duration

	// unbatched is the sample of the stalls that began the spell. It starts when the debt begins to grow.
	unbatched, held, probed sample
	unbatchedShare          float64
	// Stalls filled incurableShare of the last trial that failed. That is believed until incurableUntil.
	incurableShare float64
	incurableUntil time.Duration
	// A spell needs doubtedDebt to begin until doubtedUntil, since the last has had no relapse.
	doubtedDebt, doubtedUntil time.Duration

	// quietUntil is when a spell may begin again, after the clients were found to wait for their answers.
	quietUntil             time.Duration
	arrivals, lateArrivals int
}

// sample is how long the host has stalled since some time.
type sample struct{ from, stalled time.Duration }

func (s sample) share(until time.Duration) float64 {
	return float64(s.stalled) / float64(max(until-s.from, debtWindow))
}

// period is 0 outside a spell.
func (s *scarcity) period(now time.Duration) time.Duration {
	if now >= s.spellEnd {
		return 0
	}
	return time.Duration(float64(s.fullPeriod) * min(1, float64(s.spellEnd-now)/float64(s.spellEnd-s.holdEnd)))
}

// noteStall takes in a stall that has just ended. Unless there are requests to feel it, it is taken for work that passes,
// such as creating or restarting very many groups, and makes no hold longer.
func (s *scarcity) noteStall(now, took time.Duration, felt bool) {
	if now < s.quietUntil || now < s.stalledUntil {
		return
	}
	took = min(took, now-s.stalledUntil) // Many commits report one stall.
	s.addDebt(now, took)
	if now < s.holdEnd {
		s.held.stalled += took
	} else {
		s.probed.stalled += took
	}
	heldShare := s.held.share(min(now, s.holdEnd))
	switch {
	case now < s.holdEnd && s.fullPeriod == maxPeriod && now-s.held.from >= firstHold && heldShare > direShare:
		s.fullPeriod, s.held = direPeriod, sample{from: now}
		s.prolong(now)
	case now < s.probeEnd && now-s.held.from >= trialTime && heldShare > curedShare*s.unbatchedShare:
		s.incurableShare, s.incurableUntil, s.doubtedUntil = heldShare, now+memory, 0
		s.endSpell(now)
	case now < s.holdEnd:
		s.prolong(now)
	case now < s.probeEnd && s.probed.share(now) > relapseFactor*heldShare:
		s.relapse(now, felt)
	case s.debt >= s.neededDebt(now):
		s.beginSpell(now)
	}
}

func (s *scarcity) addDebt(now, took time.Duration) {
	s.unbatched.stalled += took
	if s.debt = max(0, s.debt-(now-s.stalledUntil)/payoff); s.debt == 0 {
		s.unbatched = sample{from: now}
	}
	if now >= s.windowEnd {
		s.windowEnd, s.windowDebt = now+debtWindow, 0
	}
	added := min(took, maxDebtAtOnce-s.windowDebt)
	s.stalledUntil = now
	s.windowDebt += added
	s.debt += added
}

func (s *scarcity) neededDebt(now time.Duration) time.Duration {
	if now < s.doubtedUntil {
		return s.doubtedDebt
	}
	return beginningDebt
}

// beginSpell does nothing if the stalls are hardly more than batching has lately failed to cure.
func (s *scarcity) beginSpell(now time.Duration) {
	s.debt, s.unbatchedShare = 0, s.unbatched.share(now)
	if now < s.incurableUntil && s.incurableShare > curedShare*s.unbatchedShare {
		return
	}
	s.doubtedDebt, s.doubtedUntil = min(2*s.neededDebt(now), mostBeginningDebt), now+memory
	s.hold, s.fullPeriod, s.held = firstHold, firstPeriod, sample{from: now}
	s.holdUntil(now + firstHold)
}

// prolong follows a stall that batching has not prevented. Such stalls may be a neighbour's, so they
// keep a hold up only for its trial, unless they go on all the time.
func (s *scarcity) prolong(now time.Duration) {
	if s.debt >= doublingDebt {
		s.fullPeriod = max(s.fullPeriod, maxPeriod)
	}
	end := min(now+firstHold, s.held.from+trialTime)
	if s.debt >= prolongingDebt {
		s.debt, end = 0, now+firstHold
	}
	s.holdUntil(max(s.holdEnd, end))
}

func (s *scarcity) relapse(now time.Duration, felt bool) {
	if felt {
		s.hold = min(holdGrowth*s.hold, maxHold)
	}
	s.held, s.debt, s.doubtedUntil = sample{from: now}, 0, 0
	s.holdUntil(now + s.hold)
}

func (s *scarcity) holdUntil(end time.Duration) {
	s.holdEnd, s.spellEnd, s.probeEnd, s.probed = end, end+s.hold/2, end+s.hold/2+watchTime, sample{from: end}
}

// endSpell follows a finding that batching is in vain.
func (s *scarcity) endSpell(now time.Duration) {
	s.holdEnd, s.spellEnd, s.probeEnd, s.debt = now, now, now, 0
}

// noteArrivals takes in requests that have come so long after their period began.
func (s *scarcity) noteArrivals(now, intoPeriod time.Duration, requests int) {
	if s.period(now) < s.fullPeriod {
		return
	}
	s.arrivals += requests
	if intoPeriod >= s.fullPeriod/2 {
		s.lateArrivals += requests
	}
	if s.arrivals < arrivalsToJudge {
		return
	}
	if s.lateArrivals*minLateShare < s.arrivals {
		s.endSpell(now)
		s.quietUntil = now + quietTime
	}
	s.arrivals, s.lateArrivals = 0, 0
}
