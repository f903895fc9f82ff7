//go:build known_failures

package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestOldDisksLoseNoWriteThoughTheOnlyHostThatKnowsBetterIsSilent(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		wantCountOrNoAnswer(t, startOutgrownDisks(t, 4).Host(1).Group(1), 5)
	})
}

// The old disks know no other host at first, and pass the log of the group, which has moved to hosts 4 to 6.
func TestTheReplicasOfASecondHistoryLeaveOnceTheirDisksAreFoundOld(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 6, 3, oldBuild)
		old := copyDisks(t, c, oldBuild, 1, 2, 3)
		c.WaitHealthy(1, 1, 2, 3)
		for _, id := range ids(4, 5, 6) {
			check(t, change(c, afloat.Change{Add: ids(id), Promote: ids(id)}))
		}
		time.Sleep(2 * time.Second) // so that all have heard each other
		check(t, transfer(c, 4))
		for _, id := range ids(1, 2, 3) {
			check(t, change(c, afloat.Change{Remove: ids(id)}))
			c.Stop(id)
			restoreDisk(t, c, id, old[id])
			check(t, os.RemoveAll(filepath.Join(c.Dir(id), "PEERS")))
		}
		c.Isolate(1, 2, 3)
		for id := range old {
			check(t, c.Start(id, hermit))
		}
		c.WaitHealthy(1, 1, 2, 3)
		write(t, c.Host(1).Group(1), 100)
		for id := range old {
			wantCount(t, c.Host(id).Group(1), 100)
			check(t, c.Host(id).Group(1).Snapshot(c.Context()))
		}
		c.Heal()
		for id := range old {
			c.Stop(id)
			c.Reboot(id)
		}
		for id := range old {
			check(t, c.Start(id, oldBuild))
			waitFoundOld(t, c, id)
		}
		c.Eventually("host 1 gives its replica up", func() bool {
			return errors.Is(c.Host(1).Group(1).AskIfRemoved(t.Context(), ids(4, 5, 6)), afloat.ErrNoReplica)
		})
	})
}

func TestASecondCreateIsRefusedThoughNoHostThatRemainsHasHeardOfTheFirst(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 4, oldBuild)
		c.Kill(4)
		g, err := c.Host(1).CreateGroup(c.Context(), afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3), NeverServed: true})
		check(t, err)
		write(t, g, 3)
		for _, id := range ids(1, 2, 3) {
			c.Kill(id)
			c.Wipe(id)
		}
		check(t, c.Start(4, oldBuild))
		for _, id := range ids(1, 2, 3) {
			check(t, c.Start(id, oldBuild))
			check(t, c.Host(id).Join(c.Host(4).ClusterID()))
		}
		c.Accept(1, 2, 3)
		_, err = c.Host(1).Create(c.Context(), 1, "tally", 1, 2, 3)
		wantErr(t, err, afloat.ErrExists)
	})
}
