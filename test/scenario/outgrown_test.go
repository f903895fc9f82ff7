package scenario

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The group grows to five voters while host 3 is down. Two of those are put back to disks from before,
// host 3 returns, and the three reach nobody else.
func TestOldDisksFromBeforeAGroupGrewLoseNoSavedWrite(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 3, oldBuild)
		snapshots := map[afloat.HostID]string{}
		for _, id := range ids(1, 2) {
			snapshots[id] = copyDisk(t, c, id, oldBuild)
			c.WaitHealthy(1, 1, 2, 3)
		}
		check(t, change(c, afloat.Change{Add: ids(4, 5)}))
		check(t, transfer(c, 1))
		c.WaitHealthy(1, c.IDs()...)
		c.Stop(3)
		for _, id := range ids(4, 5) {
			check(t, change(c, afloat.Change{Add: ids(id), Promote: ids(id)}))
		}
		write(t, c.Leader(1), 5)
		c.Isolate(1, 2, 3)
		for _, id := range ids(1, 2) {
			c.Kill(id)
			c.Wipe(id)
			c.Reboot(id)
			check(t, os.CopyFS(c.Dir(id), os.DirFS(snapshots[id])))
		}
		for _, id := range ids(1, 2, 3) {
			check(t, c.Start(id, oldBuild))
		}
		if got, err := c.Host(1).Group(1).Read(within(t, 5*time.Second), nil); err == nil {
			t.Errorf("a linearizable read gave %d after 5 acknowledged writes", binary.BigEndian.Uint64(got))
		}
		c.Heal()
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

// The voters' disks may be from before both learners were promoted, and the group's writes may have gone on to yet other hosts.
func TestAfterABlackoutAGroupWhoseLearnersWereErasedWaitsForAVouching(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 3, oldBuild)
		check(t, change(c, afloat.Change{Add: ids(4, 5)}))
		write(t, c.Leader(1), 5)
		c.WaitHealthy(1, c.IDs()...)
		for _, id := range c.IDs() {
			c.Kill(id)
			c.Reboot(id)
		}
		c.Wipe(4)
		c.Wipe(5)
		for _, id := range c.IDs() {
			check(t, c.Start(id, oldBuild))
		}
		c.Eventually("host 1 says whom it waits for", func() bool {
			return strings.Contains(statusOf(t, c.Host(1).Group(1)).Withholds, "learners [4 5]")
		})
		for _, id := range ids(1, 2, 3) {
			check(t, c.Host(id).Vouch(c.Context()))
		}
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

// The two have been down since they were added, so neither can have been promoted.
func TestAGroupHealsAfterABlackoutThoughItsLearnersAreEmpty(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 3, oldBuild)
		c.Kill(4)
		c.Kill(5)
		check(t, change(c, afloat.Change{Add: ids(4, 5)}))
		write(t, c.Leader(1), 5)
		for _, id := range ids(1, 2, 3) {
			c.Kill(id)
			c.Reboot(id)
		}
		c.Wipe(4)
		c.Wipe(5)
		for _, id := range c.IDs() {
			check(t, c.Start(id, oldBuild))
		}
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

func TestOldDisksLoseNoWriteThoughTheHostsThatKnowBetterHaveJoinedAgainWithoutTheirVolumes(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startOutgrownDisks(t, 6)
		for _, id := range ids(4, 5, 6) {
			c.Wipe(id)
			c.Reboot(id)
			check(t, c.Start(id, oldBuild))
			check(t, c.Host(id).Join(c.Host(1).ClusterID()))
		}
		wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
	})
}

// blackOut reboots every host at once.
func blackOut(t *testing.T, c *afloattest.Cluster) {
	for _, id := range c.IDs() {
		c.Kill(id)
		c.Reboot(id)
	}
	for _, id := range c.IDs() {
		check(t, c.Start(id, oldBuild))
	}
}

func TestAfterABlackoutAGroupWaitsForTwoNewStoresOutsideItUntilOneIsAccepted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 3, oldBuild)
		write(t, c.Leader(1), 5)
		c.Create(2, "tally") // so that the hosts are connected, and have no other cause for a handshake
		for _, id := range ids(4, 5) {
			restartEmpty(t, c, id)
			c.WaitHealthy(2, c.IDs()...)
		}
		blackOut(t, c)
		c.WaitHealthy(2, c.IDs()...) // its log knows that two of its voters are not accepted
		c.Eventually("host 1 says what it waits for", func() bool {
			return strings.Contains(statusOf(t, c.Host(1).Group(1)).Withholds, "accept those whose disks are new")
		})
		c.Accept(4)
		c.WaitHealthy(1, 1, 2, 3)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

// The new voters have no notes, so their answers show nothing, and only the roll call is left.
func TestOldDisksFromBeforeAGroupGrewWaitForTheirLearnersThoughThoseHaveAnsweredTheirHosts(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 3, oldBuild)
		check(t, change(c, afloat.Change{Add: ids(4, 5)}))
		c.WaitHealthy(1, c.IDs()...)
		old := copyDisks(t, c, oldBuild, 1, 2, 3)
		c.WaitHealthy(1, c.IDs()...)
		for _, id := range ids(4, 5) {
			check(t, change(c, afloat.Change{Promote: ids(id)}))
		}
		write(t, c.Leader(1), 5)
		c.WaitHealthy(1, c.IDs()...)
		for _, id := range c.IDs() {
			c.Stop(id)
			check(t, os.RemoveAll(filepath.Join(c.Dir(id), "PEERS")))
		}
		for _, id := range ids(4, 5) {
			check(t, c.Start(id, oldBuild))
		}
		for id, dir := range old {
			restoreDisk(t, c, id, dir)
			check(t, c.Start(id, oldBuild))
		}
		for id := range old {
			c.Eventually("the host has its answers", func() bool {
				st, err := c.Host(id).Status(t.Context())
				return err == nil && !st.AwaitsAnswers
			})
		}
		c.Isolate(1, 2, 3)
		wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
	})
}
