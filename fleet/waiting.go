package fleet

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// Copying a store can legitimately take hours, so no command has a fixed deadline. Instead, each wait ends once it has
// made no progress for some time: [ClientOptions.Patience] if the cause is visible, and restlessFactor times that if it
// is not.

const (
	// A wait is first reported to the operator after quietWait, and a client reports at most one wait every waitGap.
	quietWait, waitGap = 2 * time.Second, 5 * time.Second
)

// waiting passes the reason for a wait that began at since to [ClientOptions.OnWait], at a limited rate.
func (c *Client) waiting(since time.Time, why error) {
	if c.onWait == nil || why == nil || isFinal(why) || time.Since(since) < quietWait {
		return
	}
	now := time.Now()
	if last := c.spoke.Load(); (last == nil || now.Sub(*last) >= waitGap) && c.spoke.CompareAndSwap(last, &now) {
		c.callOut(func() { c.onWait(why) })
	}
}

// insist is like [retry], but also tells the operator what it is waiting for.
func (c *Client) insist(ctx context.Context, patience time.Duration, try func() error) error {
	start := time.Now()
	return retry(ctx, patience, func() error {
		err := try()
		if ctx.Err() == nil {
			c.waiting(start, err)
		}
		return err
	})
}

// headway tracks when some work last made progress. Only a new maximum of a measure counts, so work that keeps starting
// over makes no progress. It is safe for concurrent use.
type headway struct {
	began time.Time

	mu   sync.Mutex
	best map[string]int64
	at   time.Time
}

func newHeadway() *headway {
	return &headway{began: time.Now(), best: map[string]int64{}, at: time.Now()}
}

// note records the value of a measure that rises as the work proceeds, and reports whether it is a new maximum. name
// identifies the measure.
func (h *headway) note(measure int64, name ...any) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	key := fmt.Sprintln(name...)
	best, seen := h.best[key]
	if seen && measure <= best {
		return false
	}
	h.best[key], h.at = measure, time.Now()
	return seen
}

func (h *headway) idle() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.at)
}

// stalled returns a refusal, which wraps awaited, once h has made no progress for restlessFactor times
// [ClientOptions.Patience]. Until then it returns nil.
func (c *Client) stalled(h *headway, awaited error) error {
	if awaited == nil || h.idle()/restlessFactor < c.patience {
		return nil
	}
	return final(fmt.Errorf("%w, and nothing has moved for %v; see `afloat status` and the host's log, and run this again, with a longer --patience if it is only slow",
		awaited, restlessFactor*c.patience))
}
