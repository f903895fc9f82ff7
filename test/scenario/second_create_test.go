package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Hosts 4 and 5 keep the cluster's id, and have never had the group. An application calls Create at every start.
func TestASecondCreateOnEmptyDisksFoundsNoSecondHistory(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 3, oldBuild)
		c.Create(2, "tally", 4, 5)
		write(t, c.Leader(1), 3)
		founders := ids(1, 2, 3)
		for _, id := range founders {
			c.Kill(id)
			c.Wipe(id)
		}
		for _, id := range founders {
			check(t, c.Start(id, oldBuild))
			check(t, c.Host(id).Join(c.Host(4).ClusterID()))
		}
		c.Accept(founders...)
		if g, err := c.Host(1).Create(within(t, 10*time.Second), 1, "tally", founders...); err == nil {
			wantCount(t, g, 3)
		}
	})
}

// wantNoSecondFounding gives the three founders of group 1 empty disks, and demands that only NeverServed founds it again.
func wantNoSecondFounding(t *testing.T, c *afloattest.Cluster, build afloattest.Build) {
	t.Helper()
	group, cluster := afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3)}, c.Host(1).ClusterID()
	for _, id := range group.Founders {
		c.Kill(id)
		c.Wipe(id)
	}
	for _, id := range group.Founders {
		check(t, c.Start(id, build))
		check(t, c.Host(id).Join(cluster))
	}
	c.Accept(group.Founders...)
	if _, err := c.Host(1).CreateGroup(c.Context(), group); !errors.Is(err, afloat.ErrExists) {
		t.Fatalf("the second Create ended with %v", err)
	}
	group.NeverServed = true
	_, err := c.Host(1).CreateGroup(c.Context(), group)
	check(t, err)
}

func TestAHostRemembersAFoundingAfterItsReboot(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 4, 3, oldBuild)
		c.Kill(4)
		c.Reboot(4)
		check(t, c.Start(4, oldBuild))
		wantNoSecondFounding(t, c, oldBuild)
	})
}

// The application says NeverServed while its own record lacks the group, and calls Create at every start.
func TestAFoundingThatSaysNeverServedLeavesNotesWithTheHostsThatAreUp(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 5, oldBuild)
		c.Kill(5)
		g, err := c.Host(1).CreateGroup(c.Context(), afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3), NeverServed: true})
		check(t, err)
		write(t, g, 3)
		awaitNote(c, 4)
		check(t, c.Start(5, oldBuild))
		wantNoSecondFounding(t, c, oldBuild)
	})
}

func awaitNote(c *afloattest.Cluster, host afloat.HostID) {
	c.Eventually("the host has its note of group 1", func() bool {
		_, err := os.Stat(filepath.Join(c.Dir(host), "founded", "1"))
		return err == nil
	})
}

// Host 4 loses its note, and so is as if it had missed the first call.
func TestACreateThatIsRefusedTellsTheOtherHostsOfItsGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 4, oldBuild)
		_, err := c.Host(1).CreateGroup(c.Context(), afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3), NeverServed: true})
		check(t, err)
		awaitNote(c, 4)
		c.Stop(4)
		check(t, os.Remove(filepath.Join(c.Dir(4), "founded", "1")))
		check(t, c.Start(4, oldBuild))
		if _, err := c.Host(1).Create(c.Context(), 1, "tally", 1, 2, 3); !errors.Is(err, afloat.ErrExists) {
			t.Fatalf("the second Create ended with %v", err)
		}
		awaitNote(c, 4)
		c.Restart(4, oldBuild)
		wantNoSecondFounding(t, c, oldBuild)
	})
}

func TestASecondCreateFoundsNoSecondHistoryThoughEveryHostHasLostItsDisk(t *testing.T) {
	testenv.Run(t, func(t *testing.T) { wantNoSecondFounding(t, startGroup(t, 3, 3, oldBuild), oldBuild) })
}

func replaceEveryDisk(t *testing.T, c *afloattest.Cluster) {
	cluster := c.Host(1).ClusterID()
	for _, id := range c.IDs() {
		c.Kill(id)
		c.Wipe(id)
	}
	for _, id := range c.IDs() {
		check(t, c.Start(id, with(oldBuild, func(config *afloat.Config) { config.ClusterID = cluster })))
	}
	c.Accept(c.IDs()...)
}

func TestHostsRememberAfterABlackoutThatTheyHaveAllJoinedOnNewDisks(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		replaceEveryDisk(t, c)
		blackOut(t, c)
		_, err := c.Host(1).Create(c.Context(), 1, "tally", 1, 2, 3)
		wantErr(t, err, afloat.ErrExists)
		_, err = c.Host(1).CreateGroup(c.Context(), afloat.NewGroup{ID: 2, Kind: "tally", Founders: c.IDs(), NeverServed: true})
		check(t, err)
		_, err = c.Host(1).Create(c.Context(), 3, "tally", 1, 2, 3) // the hosts cannot tell it from group 1
		wantErr(t, err, afloat.ErrExists)
	})
}

func TestASecondCreateFoundsNoSecondHistoryThoughTheNewDisksHaveAnotherGroup(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		write(t, c.Leader(1), 3)
		replaceEveryDisk(t, c)
		_, err := c.Host(1).CreateGroup(c.Context(), afloat.NewGroup{ID: 2, Kind: "tally", Founders: c.IDs(), NeverServed: true})
		check(t, err)
		if g, err := c.Host(1).Create(c.Context(), 1, "tally", 1, 2, 3); err == nil {
			wantCount(t, g, 3)
		}
	})
}
