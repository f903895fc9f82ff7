//go:build known_failures

package afloat_test

import (
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Host 3's disk hangs, and then the zone of hosts 4 and 5 reboots. Four of five are sound, which is a quorum
// even after a blackout. With host 3 dead in place of hung, they elect a leader and serve.
func TestFourSoundVotersServeBesideAHungDiskAfterTwoHaveRebooted(t *testing.T) {
	for _, third := range []string{"dead", "hung"} {
		t.Run(third, func(t *testing.T) {
			var stall sync.RWMutex
			build := with(oldBuild, func(c *afloat.Config) {
				if c.ID == 3 {
					c.Events.Sync = func(time.Duration, int) { stall.RLock(); defer stall.RUnlock() }
				}
			})
			c := startGroup(t, 5, 5, build)
			check(t, transfer(c, 1))
			c.WaitHealthy(1, c.IDs()...)
			if third == "dead" {
				c.Kill(3)
			} else {
				stall.Lock()
				defer stall.Unlock()
			}
			write(t, c.Leader(1), 3)
			for _, id := range ids(4, 5) {
				c.Kill(id)
				c.Reboot(id)
			}
			for _, id := range ids(4, 5) {
				check(t, c.Start(id, build))
			}
			wantWriteWithin(t, c, 2, 30*time.Second, nil)
		})
	}
}
