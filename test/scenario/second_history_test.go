package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

// startOutgrownDisks grows a group to more voters, which save five writes and stop. It then starts hosts 1 to 3 on disks from before.
func startOutgrownDisks(t *testing.T, voters int) *afloattest.Cluster {
	c := startGroup(t, voters, 3, oldBuild)
	old := copyDisks(t, c, oldBuild, 1, 2, 3)
	c.WaitHealthy(1, 1, 2, 3)
	for _, id := range c.IDs()[3:] {
		check(t, change(c, afloat.Change{Add: ids(id), Promote: ids(id)}))
	}
	write(t, c.Leader(1), 5)
	c.WaitHealthy(1, c.IDs()...)
	wantCount(t, c.Host(4).Group(1), 5)
	for _, id := range c.IDs() {
		c.Stop(id)
	}
	for id, dir := range old {
		restoreDisk(t, c, id, dir)
		check(t, os.RemoveAll(filepath.Join(c.Dir(id), "PEERS"))) // as if the three were copied at one moment
		check(t, c.Start(id, oldBuild))
	}
	return c
}

func TestOldDisksWaitForTheHostsThatKnowBetterHoweverLateThoseStart(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startOutgrownDisks(t, 6)
		wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
		c.Eventually("status names the silent hosts", func() bool { return strings.Contains(statusOf(t, c.Host(1).Group(1)).Withholds, "[4 5 6]") })
		for _, id := range ids(4, 5, 6) {
			check(t, c.Start(id, oldBuild))
		}
		c.Eventually("an old disk is found out", func() bool {
			return slices.ContainsFunc(ids(1, 2, 3), func(id afloat.HostID) bool { return statusOf(t, c.Host(id).Group(1)).Standing == status.Stale })
		})
		wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
	})
}

func TestOldDisksWaitThoughTheHostsThatKnowBetterRunWithoutTheirVolumes(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startOutgrownDisks(t, 6)
		for _, id := range ids(4, 5, 6) {
			c.Wipe(id)
			c.Reboot(id)
			check(t, c.Start(id, oldBuild))
		}
		wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
	})
}

func TestAfterABlackoutAGroupNeedsNoOperatorThoughOneOtherHostIsDead(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 6, 3, oldBuild)
		write(t, c.Leader(1), 5)
		for _, id := range c.IDs() {
			c.Kill(id)
			c.Reboot(id)
		}
		for _, id := range ids(1, 2, 3, 4, 5) {
			check(t, c.Start(id, oldBuild))
		}
		c.WaitHealthy(1, 1, 2, 3)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

// The old disks are vouched for, and pass the newer log. Host 4 then returns, and they tell it that it is no member.
func TestAVoterKeepsItsWritesThoughASecondHistorySaysThatItWasRemoved(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startOutgrownDisks(t, 6)
		for _, id := range ids(1, 2, 3) {
			check(t, c.Host(id).Vouch(c.Context()))
		}
		c.WaitHealthy(1, 1, 2, 3)
		write(t, c.Leader(1), 100)
		c.WaitHealthy(1, 1, 2, 3)

		check(t, c.Start(4, oldBuild))
		c.Eventually("host 4 gives its replica up", func() bool {
			_, err := c.Host(4).Group(1).Status(t.Context())
			return errors.Is(err, afloat.ErrNoReplica)
		})
		kept, err := os.Open(filepath.Join(c.Dir(4), "set-aside", "group-1-1.backup"))
		check(t, err)
		defer kept.Close()
		for _, id := range ids(1, 2, 3, 4) {
			c.Kill(id)
		}
		c.Wipe(4)
		check(t, afloat.ImportStore(afloat.Config{ID: 4, Dir: c.Dir(4), RuntimeDir: t.TempDir(), Release: oldBuild.Release}, "", kept))
		check(t, c.Start(4, oldBuild))
		c.Accept(4)
		check(t, c.Host(4).Group(1).Recover(c.Context()))
		wantCount(t, c.Host(4).Group(1), 5)
	})
}

func TestOneRebootNeedsNoOperatorThoughTwoOtherHostsAreDead(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 3, oldBuild)
		c.Kill(4)
		c.Kill(5)
		for _, id := range ids(1, 2, 3) {
			write(t, c.Leader(1), 1)
			c.Kill(id)
			c.Reboot(id)
			check(t, c.Start(id, oldBuild))
			c.WaitHealthy(1, 1, 2, 3)
		}
		wantCount(t, c.Host(1).Group(1), 3)
	})
}
