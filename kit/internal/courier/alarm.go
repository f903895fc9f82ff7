package courier

import (
	"context"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

const (
	// longestSleep bounds how late a timer is if this host's monotonic clock stands still for a while.
	// To wake costs a question to the voters' hosts, which all groups share, and nothing in the log.
	longestSleep = time.Minute
	// shortestSleep lets timers that are close together share a tick.
	shortestSleep = 10 * time.Millisecond
)

// alarm writes a tick to a group when the voters' clocks have reached a deadline.
type alarm struct {
	due   uint64
	timer *time.Timer
}

// setAlarm leaves an alarm that is earlier than needed, since that one looks at the group's deadline again when it rings.
func (c *Courier) setAlarm(group afloat.GroupID, due uint64) {
	if a := c.alarms[group]; due == state.Never || (a != nil && a.due <= due) {
		return
	}
	c.dropAlarm(group)
	a := &alarm{due: due}
	c.alarms[group] = a
	c.ringAfter(0, group, a)
}

// ringAfter makes no timer that is due at once. On a fake clock those run in the caller, and two at a time crash Go's race detector.
func (c *Courier) ringAfter(wait time.Duration, group afloat.GroupID, a *alarm) {
	if wait == 0 {
		c.spawn(func() { c.ring(group, a) })
		return
	}
	a.timer = time.AfterFunc(wait, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.alarms[group] == a {
			c.ringAfter(0, group, a)
		}
	})
}

func (c *Courier) dropAlarm(group afloat.GroupID) {
	if a := c.alarms[group]; a != nil && a.timer != nil {
		a.timer.Stop()
	}
	delete(c.alarms, group)
}

func (c *Courier) ring(group afloat.GroupID, a *alarm) {
	if c.alarms[group] != a {
		return
	}
	w, found := c.work[group]
	if !found || w.Due == state.Never {
		c.dropAlarm(group)
		return
	}
	a.due = w.Due
	var wait time.Duration
	tick := afloat.Request{Command: state.Tick(c.slots, w.Horizon), Timed: true}
	c.try("run timers", group, func(ctx context.Context) error {
		now, err := c.fleet.Now(ctx, group)
		if err != nil {
			return err
		}
		if left := time.Unix(0, int64(w.Due)).Sub(now); left > 0 {
			wait = min(max(left, shortestSleep), longestSleep)
			return nil
		}
		_, err = state.Outcome(c.fleet.Write(ctx, group, tick))
		return err
	})
	if c.alarms[group] == a {
		c.ringAfter(wait, group, a)
	}
}
