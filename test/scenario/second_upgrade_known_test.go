//go:build known_failures

package scenario

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestASecondUpgradeDoesNotCancelOneThatIsPending(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		for _, id := range c.IDs() {
			c.Restart(id, newBuild)
		}
		c.Stop(3)
		for _, level := range []afloat.Level{{App: 2}, {Protocol: 2}} {
			c.Eventually("the raise is pending", func() bool {
				_ = c.Leader(1).Upgrade(within(t, time.Second), level)
				return statusOf(t, c.Leader(1)).Pending.Covers(level)
			})
		}
		check(t, c.Start(3, newBuild))
		c.Eventually("both raises have ended", func() bool { return statusOf(t, c.Leader(1)).Level == afloat.Level{Protocol: 2, App: 2} })
	})
}
