package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// ErrRefused "means that this one call had no effect. Without a RequestID that is the same as ErrNotApplied".
// ErrStopped is one of its reasons, and says "try another host".
func TestASessionDoesNotCallAWriteRefusedThatItHasApplied(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var stall testenv.RWMutex
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
			if c.ID != 3 {
				c.Events.Sync = func(time.Duration, int) { stall.RLock(); defer stall.RUnlock() }
			}
		}))
		check(t, transfer(c, 1))
		c.WaitHealthy(1, c.IDs()...)
		last, ctx := statusOf(t, c.Leader(1)).Last, c.Context()
		stall.Lock()
		outcome := make(chan error, 1)
		go func() {
			_, err := c.Host(3).Group(1).NewSession().Propose(ctx, []byte("pay"))
			outcome <- err
		}()
		c.Eventually("the leader has the write", func() bool { return statusOf(t, c.Host(1).Group(1)).Last > last })
		c.Kill(3)
		err := <-outcome
		stall.Unlock()
		c.Eventually("it is applied", func() bool { return countAt(t, c.Host(1).Group(1)) == 1 })
		if errors.Is(err, afloat.ErrRefused) {
			t.Fatalf("the one call that made the write ended with ErrRefused: %v", err)
		}
	})
}
