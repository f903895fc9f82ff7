package batching

import (
	"github.com/afloat-raft/afloat/internal/try"
	"time"
)

const (
	// When stalls make the host start batching, it releases requests once in each firstPeriod. That rises to maxPeriod
	// if the stalls go on.
	firstPeriod, maxPeriod = 4 * time.Millisecond, 8 * time.Millisecond
	// If stalls still fill over direShare of the time at the usual longest batching period (maxPeriod), direPeriod is
	// tried. That is the longest that a request waits.
	direPeriod, direShare = 16 * time.Millisecond, 0.2

	// A wait is a stall if it is longer than twice the usual one, and minStall more.
	minStall = 10 * time.Millisecond
	// The decision to batch rests on a leaky bucket, the debt. Each stall adds its length to it, and it drains by
	// 1/payoff of the time that passes.
	payoff = 100
	// At most maxDebtAtOnce of stall time is counted in each debtWindow, so that one long pause, such as an election,
	// does not start batching.
	debtWindow, maxDebtAtOnce = 250 * time.Millisecond, 25 * time.Millisecond
	// These are thresholds of accumulated stall time. beginningDebt starts batching, doublingDebt doubles the batching
	// period, and prolongingDebt keeps batching on.
	beginningDebt, doublingDebt, prolongingDebt = 4 * maxDebtAtOnce, maxDebtAtOnce + minStall, 2*maxDebtAtOnce + minStall
	// If stalls do not return when batching stops, batching may have been needless. So the stall time that it takes to
	// start batching again is doubled, up to mostBeginningDebt.
	mostBeginningDebt = 4 * beginningDebt

	// watchTime is how long the host watches for stalls to return after it has stopped batching. Batching keeps its
	// full period for a time (the hold). The period then shrinks to zero over half that time: the slower it shrinks,
	// the shorter the first stall under a quota. The host watches (the probe) during the shrinking too.
	watchTime = 2 * time.Second
	// The host batches at its full period for firstHold, and then tries to stop. If stalls then fill over relapseFactor
	// times as large a share of the time as they did while it batched, it next batches for holdGrowth times as long, up
	// to maxHold. Nothing else lengthens that time.
	firstHold, maxHold, holdGrowth, relapseFactor = 1500 * time.Millisecond, 12 * time.Second, 4, 4

	// If stalls go on while the host batches, batching is evaluated after trialTime. It ends unless it has reduced the
	// stalls to less than curedShare of what they were.
	trialTime, curedShare = 3 * time.Second, 0.75
	// memory is how long the outcome of one stretch of batching affects the next. quietTime is how long batching stays
	// off after the clients were found to wait for their answers before they send more.
	memory, quietTime = 160 * time.Second, 10 * time.Second

	// Batching is useless if fewer than one request in minLateShare, out of arrivalsToJudge, arrives in the second half
	// of a period. The clients are then waiting for their answers before they send more, and would only be slowed.
	minLateShare, arrivalsToJudge = 8, 128
)

// scarcity computes, from a host's stalls, the period with which the host should batch. A stretch of time in which it
// batches is called a spell.
//
// Stalls have two kinds of cause. Stalls from a quota stop while the host batches, and return as soon as it no longer
// does. Stalls from a noisy neighbour come and go whatever the host does. So a spell ends within 2.5 s of its last
// stall, unless an earlier attempt to end it (a probe) has shown the first kind.
type scarcity struct {
	stalledUntil time.Duration // when the last stall ended
	debt         time.Duration // as of stalledUntil
	windowEnd    time.Duration
	windowDebt   time.Duration // how much has been added in this window

	// The batching period is fullPeriod for the time hold, until holdEnd, and then shrinks to zero at spellEnd. From
	// holdEnd to probeEnd the host watches whether stalls return.
	fullPeriod, hold, holdEnd, spellEnd, probeEnd time.Duration

	// unbatched, held and probed measure the stalls before batching began, while it had its full period, and while the
	// host tries to stop it. unbatched starts when stall time begins to accumulate.
	unbatched, held, probed sample
	unbatchedShare          float64
	// incurableShare is the share of time that stalls filled the last time that batching failed to reduce them. It
	// applies until incurableUntil.
	incurableShare float64
	incurableUntil time.Duration
	// If stalls did not return when batching last stopped, it may have been needless. So until doubtedUntil, batching
	// starts only at the higher stall time doubtedDebt.
	doubtedDebt, doubtedUntil time.Duration

	// quietUntil is when batching may begin again, after the clients were found to wait for their answers before they
	// send more.
	quietUntil             time.Duration
	arrivals, lateArrivals int
}

// sample is how long the host has stalled since some time.
type sample struct{ from, stalled time.Duration }

func (s sample) share(until time.Duration) float64 {
	return float64(s.stalled) / float64(max(until-s.from, debtWindow))
}

// period returns the current batching period, which is 0 while the host is not batching.
func (s *scarcity) period(now time.Duration) time.Duration {
	if p := try.Now().Period; p > 0 {
		return p
	}
	if now >= s.spellEnd {
		return 0
	}
	return time.Duration(float64(s.fullPeriod) * min(1, float64(s.spellEnd-now)/float64(s.spellEnd-s.holdEnd)))
}

// noteStall records a stall that has just ended. felt says that there were recent requests. Otherwise the stall is put
// down to temporary work, such as creating or restarting very many groups, and does not make batching last longer.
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

// beginSpell starts batching, unless the stalls are hardly worse than those that batching has recently failed to
// reduce.
func (s *scarcity) beginSpell(now time.Duration) {
	s.debt, s.unbatchedShare = 0, s.unbatched.share(now)
	if now < s.incurableUntil && s.incurableShare > curedShare*s.unbatchedShare {
		return
	}
	s.doubtedDebt, s.doubtedUntil = min(2*s.neededDebt(now), mostBeginningDebt), now+memory
	s.hold, s.fullPeriod, s.held = firstHold, firstPeriod, sample{from: now}
	s.holdUntil(now + firstHold)
}

// prolong keeps batching on for longer, after a stall that batching has not prevented. Such stalls may come from a
// noisy neighbour, so they extend it only up to trialTime, unless they keep coming.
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

// endSpell stops batching at once, after it was found not to help.
func (s *scarcity) endSpell(now time.Duration) {
	s.holdEnd, s.spellEnd, s.probeEnd, s.debt = now, now, now, 0
}

// noteArrivals records requests that arrived intoPeriod after the current batching period began. If too few arrive late
// in their period, the clients are waiting for their answers, and it stops batching.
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
