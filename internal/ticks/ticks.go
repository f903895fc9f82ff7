// Package ticks measures time in fractions of the election timeout, so that every timer of the
// engine scales with that one setting. It reads no real clock, and safety rests on none of its times.
package ticks

import "time"

// Ticks is a length of time, in two-hundredths of the election timeout.
type Ticks int64

// The lengths that both the protocol and the leadership policy use. Each of those packages names its own in its timing.go.
const (
	// Tick is how often a replica that is not idle runs its timers. Beat is how often every replica runs them.
	Tick, Beat Ticks = 1, 20
	// Timeout is the election timeout: how long a silent leader or follower is waited for.
	Timeout Ticks = 200
	// Patience is how long work may wait before the delay counts against a leader or its group.
	Patience = Timeout / 2
	// Noticeable is the least delay of a write whose cause is looked for.
	Noticeable = Timeout / 50
	// StartDelay is how long a replica that has just started listens for a sitting leader.
	StartDelay = 2 * Beat
	// PrepareTime bounds the preparation of a leadership transfer. Writes go on meanwhile.
	PrepareTime = 2 * Timeout
	// Memory is how long a temporary problem, such as a slow disk or a refused write, is remembered.
	Memory = 5 * Timeout
	// LongestBackOff is the longest wait before something that keeps failing is tried again.
	LongestBackOff = 30 * Timeout
)

// Clock is a shard's time. Its owner moves Now forward at the start of each round.
type Clock struct {
	Now, ElectionTimeout time.Duration
}

// Span converts t ticks to a duration.
func (c *Clock) Span(t Ticks) time.Duration {
	return c.ElectionTimeout * time.Duration(t) / time.Duration(Timeout)
}

// In returns the time t ticks from now.
func (c *Clock) In(t Ticks) time.Duration { return c.Now + c.Span(t) }

// Elapsed reports whether at least t ticks have passed since the given time.
func (c *Clock) Elapsed(t Ticks, since time.Duration) bool { return c.Now-since >= c.Span(t) }
