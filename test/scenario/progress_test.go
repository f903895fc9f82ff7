package scenario

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// wantWriteWithin retries a write with an id until it is acknowledged.
func wantWriteWithin(t *testing.T, c *afloattest.Cluster, through afloat.HostID, limit time.Duration, command []byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	for ctx.Err() == nil {
		if _, err := c.Host(through).Group(1).Do(ctx, afloat.Request{Command: command, ID: afloat.RequestID{Client: 7, Seq: 1}}); err == nil {
			return
		}
	}
	st := statusOf(t, c.Leader(1))
	t.Fatalf("no write was acknowledged in %v; the leader says %+v", limit, st)
}

func TestALeaderWhoseStateMachineHangsIsReplaced(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		var pause testenv.RWMutex
		c.Restart(1, afloattest.Build{Release: oldBuild.Release, Kinds: kindOf(1, tally{pause: &pause})})
		check(t, transfer(c, 1))
		write(t, c.Host(2).Group(1), 1)

		pause.Lock()
		defer pause.Unlock()
		wantWriteWithin(t, c, 2, 15*time.Second, nil)
		c.Eventually("another host leads", func() bool { return c.Host(2).Group(1).Leader() > 1 })
	})
}

// These writes have no request id, and are not retried.
func TestWritesGoOnWhenOnlyTheLeadersStateMachineHangs(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var hung atomic.Uint64
		gate := t.Context().Done()
		c := startGroup(t, 3, 3, waiters(func(host afloat.HostID, _ afloat.GroupID) {
			if uint64(host) == hung.Load() {
				<-gate
			}
		}, func(*afloat.Config) {}))
		leader := c.Leader(1).Leader()
		hung.Store(uint64(leader))
		follower := c.Host(leader%3 + 1).Group(1)
		writes := uint64(0)
		c.Eventually("another host leads", func() bool {
			write(t, follower, 1)
			writes++
			return follower.Leader() != leader && follower.Leader() != 0
		})
		write(t, follower, 1)
		wantCount(t, follower, writes+1)
	})
}

// narrowConn is a path that loses full-sized packets, and so all that follows one.
type narrowConn struct {
	net.Conn
	narrow *atomic.Bool
	stuck  atomic.Bool
}

func (n *narrowConn) Write(p []byte) (int, error) {
	if n.stuck.Load() || (n.narrow.Load() && len(p) > 1400) {
		n.stuck.Store(true)
		return len(p), nil
	}
	return n.Conn.Write(p)
}

type narrowListener struct {
	net.Listener
	narrow *atomic.Bool
}

func (l narrowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &narrowConn{Conn: conn, narrow: l.narrow}, nil
}

func TestALeaderWhoseLargePacketsAreLostIsReplaced(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		var narrow atomic.Bool
		c.Restart(1, with(oldBuild, func(c *afloat.Config) {
			dial := c.Dial
			c.Listener = narrowListener{c.Listener, &narrow}
			c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := dial(ctx, addr)
				if err != nil {
					return nil, err
				}
				return &narrowConn{Conn: conn, narrow: &narrow}, nil
			}
		}))
		check(t, transfer(c, 1))
		write(t, c.Host(2).Group(1), 1)

		narrow.Store(true)
		wantWriteWithin(t, c, 2, 15*time.Second, make([]byte, 4<<10))
	})
}

// As TestALeaderThatIsStillRestoringHandsOver, but the healthy follower's host is restoring another group.
func TestALeaderThatIsStillRestoringHandsOverToAHostThatIsBusyWithAnotherGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Create(2, "tally")
		write(t, c.Host(2).Group(2), 1)
		wantCount(t, c.Host(2).Group(2), 1)
		check(t, c.Host(2).Group(2).Snapshot(t.Context()))
		check(t, transfer(c, 1))
		c.Stop(2)
		write(t, c.Host(3).Group(1), 1) // so that host 2 cannot win
		wantCount(t, c.Host(3).Group(1), 1)
		check(t, c.Host(3).Group(1).Snapshot(t.Context()))
		c.Kill(1)
		c.Kill(3)

		proceed := make(chan struct{})
		defer close(proceed)
		restoring := func(slow afloat.GroupID) afloattest.Build {
			b := with(oldBuild, func(c *afloat.Config) { c.Shards = 1 })
			b.Kinds = []afloat.Kind{{Name: "tally", Level: 1, New: func(id afloat.GroupID) afloat.StateMachine {
				if id == slow {
					return &slowRestore{proceed: proceed}
				}
				return &tally{}
			}}}
			return b
		}
		check(t, c.Start(3, restoring(1)))
		check(t, c.Start(2, restoring(2)))
		wantWriteWithin(t, c, 2, 10*time.Second, nil)
	})
}

// Group 1 has no quorum until host 3 has its snapshot. Host 3 is also pulling those of groups
// that commit without it. Every budget is so small that no paced transfer would ever end.
func TestASnapshotThatAQuorumWaitsForGoesFirst(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const others = 16
		build := with(oldBuild, func(c *afloat.Config) { c.Shards = 1 })
		build.Kinds = kindOf(1, tally{padding: 8 << 20})
		c := startCluster(t, 4, with(build, func(c *afloat.Config) { c.Shards, c.Budget.Off = 1, true }))
		for id := afloat.GroupID(others + 1); id > 1; id-- {
			c.Create(id, "tally", 1, 3, 4)
		}
		c.Create(1, "tally", 1, 2, 3)
		c.Stop(3)
		for id := afloat.GroupID(others + 1); id > 0; id-- {
			other := afloat.HostID(4)
			if id == 1 {
				other = 2
			}
			write(t, c.Host(1).Group(id), 1)
			for _, host := range ids(1, other) { // either may lead after the restart
				wantCount(t, c.Host(host).Group(id), 1)
				check(t, c.Host(host).Group(id).Snapshot(t.Context()))
			}
		}
		starved := with(build, func(c *afloat.Config) {
			c.Shards = 1
			c.Budget = disk.BudgetOptions{MinBytesPerSecond: 1024, MaxBytesPerSecond: 1024}
		})
		for _, host := range ids(1, 2, 4) {
			c.Kill(host)
			check(t, c.Start(host, starved))
		}
		for id := afloat.GroupID(others + 1); id > 0; id-- {
			write(t, c.Host(1).Group(id), 1)
			c.Leader(id)
		}
		check(t, c.Start(3, starved))
		c.Eventually("host 3 is pulling", func() bool { return statusOf(t, c.Leader(1)).Members[2].Fitness == "copying" })
		c.Kill(2)
		wantWriteWithin(t, c, 1, time.Minute, nil)
		groups, err := c.Host(3).Groups(t.Context())
		check(t, err)
		// Another group's quorum may have seemed to wait for a moment, after its leader's restart.
		if left := slices.DeleteFunc(groups, func(g afloat.GroupStatus) bool { return g.Snapshot > 1 }); len(left) < others/2 {
			t.Errorf("%d of the %d other snapshots came first", others-len(left), others)
		}
	})
}
