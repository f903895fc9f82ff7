package scenario

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Nothing that runs supports the level, so the call can only be a mistake. It must not commit the next rollout,
// months later and host by host. To refuse it passes, and so does letting a call for the active level take it back.
func TestAnUpgradeToALevelThatNoHostSupportsDoesNotCloseTheNextWayBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, newBuild)
		check(t, upgrade(c, levelTwo))
		err := c.Leader(1).Upgrade(within(t, time.Second), afloat.Level{Protocol: 2, App: 3})
		if err == nil {
			t.Fatal("the level rose")
		}
		t.Log("the mistaken call says:", err)
		check(t, upgrade(c, levelTwo))

		canary := newBuild
		canary.Kinds = kindOf(3, tally{})
		c.Restart(3, canary)
		write(t, c.Leader(1), 3)
		wantCount(t, c.Host(3).Group(1), 3)
		c.Stop(3)
		if err := c.Start(3, newBuild); err != nil {
			t.Errorf("nobody has committed this rollout, and its canary cannot go back: %v", err)
		}
	})
}
