//go:build known_failures

package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestLateNewsOfOldDisksDoesNotStopAGroupThatIsBetweenLeaders(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c, build := goneOnFromOldDisks(t)
		c.Stop(1)
		c.Stop(2)
		check(t, errors.Join(c.Start(3, build), c.Start(1, build), c.Start(2, build)))
		waitFoundOld(t, c, 1)
		waitFoundOld(t, c, 2)
		time.Sleep(5 * time.Second)
		_, err := c.Host(1).Group(1).Read(within(t, 5*time.Second), nil)
		check(t, err)
	})
}
