package courier

import (
	"context"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

const (
	// longestSleep is the longest that an alarm waits before it checks the group's time again. It bounds how late a
	// timer fires if this host's monotonic clock stands still for a while. A check writes nothing to the log, and costs
	// one request to a few hosts, which all groups share.
	longestSleep = time.Minute
	// shortestSleep is the least that an alarm waits, so that timers with close deadlines are fired by one tick.
	shortestSleep = 10 * time.Millisecond
)

// alarm waits until a group's time has reached a deadline, and then writes a tick: an entry that makes the group run
// whatever is due.
type alarm struct {
	due   uint64
	timer *time.Timer
}

// setAlarm makes sure that the group's alarm rings no later than due. An earlier alarm is kept, since it looks up the
// group's deadline again when it rings.
func (c *Courier) setAlarm(group afloat.GroupID, due uint64) {
	if a := c.alarms[group]; due == state.Never || (a != nil && a.due <= due) {
		return
	}
	c.dropAlarm(group)
	a := &alarm{due: due}
	c.alarms[group] = a
	c.ringAfter(0, group, a)
}

// ringAfter has the alarm ring after a wait. For a wait of 0 it starts a goroutine, and no timer. On a test's fake
// clock, a timer that is due at once runs in the caller, and two of those at a time crash Go's race detector.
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
		tick.Frees = w.ForgetAt <= uint64(now.UnixNano()) // Keys must expire on a full disk too, or it would stay full.
		_, err = state.Outcome(c.fleet.Write(ctx, group, tick))
		return err
	})
	if c.alarms[group] == a {
		c.ringAfter(wait, group, a)
	}
}
