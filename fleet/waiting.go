package fleet

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// A copy may rightly take hours, so no command has a fixed limit. Instead each wait ends once it has got nowhere for
// some time: the client's patience if the cause can be seen, and restlessFactor times that if not.

const (
	// A wait is first spoken of after quietWait, and the client speaks of one at most every waitGap.
	quietWait, waitGap = 2 * time.Second, 5 * time.Second
)

// waiting tells the operator of the reason for a wait that began some time ago.
func (c *Client) waiting(since time.Time, why error) {
	if c.onWait == nil || why == nil || isFinal(why) || time.Since(since) < quietWait {
		return
	}
	now := time.Now()
	if last := c.spoke.Load(); (last == nil || now.Sub(*last) >= waitGap) && c.spoke.CompareAndSwap(last, &now) {
		c.callOut(func() { c.onWait(why) })
	}
}

// insist is [retry] for a wait that an operator may be watching.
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

// headway knows when some work last got further than ever before. So work that goes round in a circle makes none. It is safe for concurrent use.
type headway struct {
	began time.Time

	mu   sync.Mutex
	best map[string]int64
	at   time.Time
}

func newHeadway() *headway {
	return &headway{began: time.Now(), best: map[string]int64{}, at: time.Now()}
}

// note takes a measure that rises as the work goes on, and reports whether it has. The words of name tell it from the others.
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

// stalled returns the refusal to wait any longer for something, or nil while there is headway.
func (c *Client) stalled(h *headway, awaited error) error {
	if awaited == nil || h.idle()/restlessFactor < c.patience {
		return nil
	}
	return final(fmt.Errorf("%w, and nothing has moved for %v; see `afloat status` and the host's log, and run this again, with a longer --patience if it is only slow",
		awaited, restlessFactor*c.patience))
}
