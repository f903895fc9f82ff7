package scenario

import (
	"os"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// No volume was mounted, and the application calls Init and Create at each start, as it must not.
// The hosts cannot tell that from a new cluster. But the volumes are not harmed, and the two clusters never mix.
func TestAClusterThatIsFoundedBeneathItsVolumesLeavesThemUnharmed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		write(t, c.Leader(1), 3)
		for _, id := range c.IDs() {
			c.Kill(id)
			check(t, os.Rename(c.Dir(id), c.Dir(id)+".volume"))
		}
		for _, id := range c.IDs() {
			check(t, c.Start(id, oldBuild))
			_, err := c.Host(id).Create(c.Context(), 1, "tally", id)
			wantErr(t, err, afloat.ErrNoCluster)
		}
		check(t, c.Host(1).Init(c.Context()))
		c.Create(1, "tally")
		write(t, c.Leader(1), 20)

		for _, id := range c.IDs() {
			c.Kill(id)
			c.Wipe(id)
			check(t, os.Rename(c.Dir(id)+".volume", c.Dir(id)))
			check(t, c.Start(id, oldBuild))
			if id == 1 {
				waitForStranger(t, c, 2, 1)
			}
		}
		wantCount(t, c.Leader(1), 3)
	})
}

func TestOneHostWithItsVolumeKeepsTheClusterFromBeingFoundedAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Kill(3)
		restartEmpty(t, c, 1, 2)
		check(t, c.Start(3, oldBuild))
		wantErr(t, c.Host(1).Init(c.Context()), afloat.ErrExists)
	})
}

// The host is configured as when it founded the cluster alone. The group is idle, or has just been written to.
func TestAFounderThatKnowsNoPeerAndHasLostItsDiskFoundsNoSecondCluster(t *testing.T) {
	if testenv.RealClock {
		t.Skip("the peers must call within a time limit, which on the real clock would measure the machine")
	}
	t.Parallel()
	for _, idle := range []time.Duration{0, time.Minute} {
		t.Run(idle.String(), func(t *testing.T) {
			t.Parallel()
			testenv.RunOnFakeClock(t, func(t *testing.T) {
				c := startGroup(t, 3, 3, oldBuild)
				write(t, c.Leader(1), 1)
				c.Kill(1)
				c.Reboot(1)
				c.Wipe(1)
				time.Sleep(idle)
				check(t, c.Start(1, with(oldBuild, func(c *afloat.Config) { c.Peers = nil })))
				wantErr(t, c.Host(1).Init(c.Context()), afloat.ErrExists)
			})
		})
	}
}

// If each empty host rejoined before the next one stopped, every volume would be stale.
func TestVolumesThatGoMissingAMomentApartServeWhenTheyReturn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		build := with(oldBuild, func(c *afloat.Config) { c.ElectionTimeout = 2 * time.Second })
		c := startGroup(t, 3, 3, build)
		write(t, c.Leader(1), 3)
		for _, id := range c.IDs() {
			c.Kill(id)
			check(t, os.Rename(c.Dir(id), c.Dir(id)+".volume"))
			check(t, c.Start(id, build))
			time.Sleep(500 * time.Millisecond) // the moment
		}
		for _, id := range c.IDs() {
			c.Kill(id)
			c.Wipe(id)
			check(t, os.Rename(c.Dir(id)+".volume", c.Dir(id)))
			check(t, c.Start(id, build))
		}
		wantCount(t, c.Leader(1), 3)
	})
}
