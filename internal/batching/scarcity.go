package batching

import "time"

const (
	// A spell begins with firstPeriod, which is doubled if the stalls go on. maxPeriod is the longest that a request waits.
	firstPeriod, maxPeriod = 4 * time.Millisecond, 8 * time.Millisecond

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

	// Batching goes on beyond its first trialTime only if it has left less than curedShare of the stalls.
	trialTime, curedShare = firstSpell / 2, 0.75

	// Waiting is in vain if fewer than one request in minLateShare arrives in the second half of a period.
	// Then the clients are waiting for their answers and would only be slowed.
	minLateShare, arrivalsToJudge = 8, 128
)

// scarcity finds, from a host's stalls, the period with which it should batch.
type scarcity struct {
	stalledUntil time.Duration // when the last stall ended
	debt         time.Duration // as of then
	windowEnd    time.Duration
	windowDebt   time.Duration // how much has been added in this window

	// The spell lasts until spellEnd. fullPeriod is the period in its first half.
	spell, spellEnd, fullPeriod time.Duration
	// Stalls that return before relapseUntil renew the spell although it has ended, since sparse ones take longer to add up than a period takes to shrink.
	relapseUntil time.Duration

	// The host has stalled for stalledTime since sampledFrom, which is when the debt began to grow, or the trial began.
	sampledFrom, stalledTime time.Duration
	// onTrial means that batching has yet to show that it helps. Before the trial, stalls filled unbatchedShare of the time.
	onTrial        bool
	unbatchedShare float64
	// Stalls filled incurableShare of the last trial that failed. That is believed until incurableUntil.
	incurableShare float64
	incurableUntil time.Duration

	// quietUntil is when a spell may begin again, after the clients were found to wait for their answers.
	quietUntil             time.Duration
	arrivals, lateArrivals int
}

// period is 0 outside a spell.
func (s *scarcity) period(now time.Duration) time.Duration {
	left := s.spellEnd - now
	if left <= 0 {
		return 0
	}
	return min(s.fullPeriod, time.Duration(float64(2*s.fullPeriod)*float64(left)/float64(s.spell)))
}

// noteStall takes in a stall that has just ended. Unless there are requests to feel it, it is taken for work that passes,
// such as creating or restarting very many groups, and makes no spell longer.
func (s *scarcity) noteStall(now, took time.Duration, felt bool) {
	if now < s.quietUntil || now < s.stalledUntil {
		return
	}
	batching := now < s.spellEnd
	s.addDebt(now, took, batching)
	if batching && s.onTrial && now-s.sampledFrom >= trialTime {
		if s.onTrial = false; s.stalledShare(now) > curedShare*s.unbatchedShare {
			s.incurableShare, s.incurableUntil = s.stalledShare(now), now+maxSpell
			s.endSpell(now)
		}
	}
	switch {
	case now < s.relapseUntil && s.debt >= renewingDebt:
		s.renewSpell(now, felt)
	case !batching && s.debt >= beginningDebt:
		s.beginTrial(now)
	}
}

func (s *scarcity) addDebt(now, took time.Duration, batching bool) {
	took = min(took, now-s.stalledUntil) // Many commits report one stall.
	s.stalledTime += took
	if s.debt = max(0, s.debt-(now-s.stalledUntil)/payoff); s.debt == 0 && !batching {
		s.sampledFrom, s.stalledTime = now, 0
	}
	if now >= s.windowEnd {
		s.windowEnd, s.windowDebt = now+debtWindow, 0
	}
	added := min(took, maxDebtAtOnce-s.windowDebt)
	s.stalledUntil = now
	s.windowDebt += added
	s.debt += added
}

func (s *scarcity) stalledShare(now time.Duration) float64 {
	return float64(s.stalledTime) / float64(now-s.sampledFrom)
}

// beginTrial begins a first spell, unless the stalls are hardly more than batching has lately failed to cure.
func (s *scarcity) beginTrial(now time.Duration) {
	s.debt, s.unbatchedShare = 0, s.stalledShare(now)
	if now < s.incurableUntil && s.incurableShare > curedShare*s.unbatchedShare {
		return
	}
	s.onTrial, s.sampledFrom, s.stalledTime = true, now, 0
	s.spell, s.fullPeriod = firstSpell, firstPeriod
	s.beginSpell(now)
}

func (s *scarcity) renewSpell(now time.Duration, longer bool) {
	if s.period(now) == s.fullPeriod {
		s.fullPeriod = min(2*s.fullPeriod, maxPeriod)
	}
	if longer {
		s.spell = min(spellGrowth*s.spell, maxSpell)
	}
	s.beginSpell(now)
}

func (s *scarcity) beginSpell(now time.Duration) {
	s.spellEnd, s.relapseUntil, s.debt = now+s.spell, now+s.spell+firstSpell, 0
}

// endSpell follows a finding that batching is in vain.
func (s *scarcity) endSpell(now time.Duration) { s.spellEnd, s.relapseUntil, s.debt = now, now, 0 }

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
		s.quietUntil = now + firstSpell
	}
	s.arrivals, s.lateArrivals = 0, 0
}
