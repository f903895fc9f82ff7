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

func TestAnUpgradeThatNamesBothPartsWithdrawsAPendingLevel(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Restart(1, newBuild)
		c.Restart(2, newBuild)
		c.Restart(3, with(newBuild, func(c *afloat.Config) { c.Kinds = oldBuild.Kinds }))
		check(t, transfer(c, 1))
		follower := c.Host(2).Group(1)
		c.Eventually("both raises are pending", func() bool {
			_ = follower.Upgrade(within(t, time.Second), afloat.Level{App: 2})
			_ = follower.Upgrade(within(t, time.Second), afloat.Level{Protocol: 2})
			return statusOf(t, follower).Pending == afloat.Level{Protocol: 2, App: 2}
		})
		check(t, follower.Upgrade(c.Context(), afloat.Level{Protocol: 2, App: 1}))
	})
}
