package scenario

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 3 dies, or its disk hangs, and then the zone of hosts 4 and 5 reboots. Those two may have been
// put back to old disks, so they make no quorum with hosts 1 and 2 until somebody knows better.
func TestTwoRebootedVotersOfFiveWaitForTheFifthOrAVouching(t *testing.T) {
	for _, third := range []string{"dead", "hung"} {
		for _, remedy := range []string{"it returns", "a vouching"} {
			t.Run(third+", "+remedy, func(t *testing.T) {
				t.Parallel()
				testenv.Run(t, func(t *testing.T) {
					var stall testenv.RWMutex
					build := with(oldBuild, func(c *afloat.Config) {
						if c.ID == 3 {
							c.Events.Sync = func(time.Duration, int) { stall.RLock(); defer stall.RUnlock() }
						}
					})
					c := startGroup(t, 5, 5, build)
					check(t, transfer(c, 1))
					c.WaitHealthy(1, c.IDs()...)
					returns := func() { check(t, c.Start(3, build)) }
					if third == "dead" {
						c.Kill(3)
					} else {
						stall.Lock()
						returns = sync.OnceFunc(stall.Unlock)
						defer returns()
					}
					write(t, c.Leader(1), 3)
					for _, id := range ids(4, 5) {
						c.Kill(id)
						c.Reboot(id)
					}
					for _, id := range ids(4, 5) {
						check(t, c.Start(id, build))
					}
					ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
					defer cancel()
					for ctx.Err() == nil {
						if _, err := c.Host(2).Group(1).Do(ctx, afloat.Request{ID: afloat.RequestID{Client: 7, Seq: 1}}); err == nil {
							t.Fatal("a write was acknowledged on the word of two unproven voters")
						}
					}

					if remedy == "it returns" {
						returns()
					} else {
						check(t, c.Host(4).Vouch(t.Context()))
						check(t, c.Host(5).Vouch(t.Context()))
					}
					wantWriteWithin(t, c, 2, 30*time.Second, nil)
					wantCount(t, c.Host(2).Group(1), 4)
				})
			})
		}
	}
}
