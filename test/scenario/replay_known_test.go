//go:build known_failures

package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Both have all of the log, and need 6 s to apply it again.
func TestAGroupServesSoonThoughItsLeaderStopsWhileTheOthersReplayTheirLogs(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		check(t, transfer(c, 1))
		for range 600 {
			_, err := c.Host(1).Group(1).Propose(t.Context(), []byte{1})
			check(t, err)
		}
		proceed, pace := make(chan struct{}), time.Tick(10*time.Millisecond)
		go func() {
			defer close(proceed)
			for range pace {
				select {
				case proceed <- struct{}{}:
				case <-t.Context().Done():
					return
				}
			}
		}()
		slow := with(oldBuild, func(c *afloat.Config) {
			c.Kinds = []afloat.Kind{{Name: "tally", Level: 1, New: func(afloat.GroupID) afloat.StateMachine { return &slowApply{proceed: proceed} }}}
		})
		for _, id := range []afloat.HostID{2, 3} {
			c.Stop(id)
			check(t, c.Start(id, slow))
		}
		c.Kill(1)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := c.Host(2).Group(1).Propose(ctx, []byte{1})
		check(t, err)
	})
}
