package dispatch

import (
	"slices"
	"time"
)

// roundPatiences is how many times [Options.Patience] a round waits for a member that answers, but cannot serve yet.
// silentPatiences is the same for a member that does not even answer a ping.
const roundPatiences, silentPatiences = 8, 2

// round is a call's visit to every member of its group, after one has failed it with [FailedHere]. It also visits the
// members that are suspected of being down, since such a suspicion may be old, and that member the only one that can
// answer.
type round[O, R any] struct {
	err   error
	began time.Time
	tried []*Host[O, R]
}

// nextInRound returns a member that the call's round has yet to try, or nil.
func (c *call[O, R]) nextInRound() (next *Host[O, R]) {
	members := c.group.members
	for i := range members {
		// The search begins elsewhere each time, so that no member that keeps refusing hides another.
		host := members[(i+c.failures+c.moves)%len(members)].Host
		if !slices.Contains(c.round.tried, host) && (next == nil || next.Suspect() && !host.Suspect()) {
			next = host
		}
	}
	return next
}

// isSilentInRound reports whether the member that has the call's round has given no sign of life for too long.
func (c *call[O, R]) isSilentInRound(now time.Time) bool {
	return c.round != nil && now.Sub(c.sent) > silentPatiences*c.group.options.Patience && c.latest.silentSince(c.sent)
}

// noteInRound records that an attempt has failed, and fails the call once every member has been tried. Unless the
// failure is final, the member is tried again for a while.
func (c *call[O, R]) noteInRound(from *Host[O, R], final bool) {
	r := c.round
	if !slices.Contains(r.tried, from) && (final || time.Since(r.began) > roundPatiences*c.group.options.Patience) {
		r.tried = append(r.tried, from)
	}
	if c.nextInRound() == nil {
		c.fail(r.err)
	}
}
