package scenario

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

const fallbackLogBytes = 16 << 10

// unwaryBuild is like version 0.0.6 in that it serves whatever state it finds.
var unwaryBuild = afloattest.Build{
	Release: afloat.V1(flat.Driver()), Kinds: soundBuild.Kinds,
	Configure: func(c *afloat.Config) { c.KeepLogBytes = fallbackLogBytes },
}

// runFaultyCanary starts a group whose host 3 is faulty, and on probation.
func runFaultyCanary(t *testing.T) *afloattest.Cluster {
	t.Helper()
	c := startGroup(t, 3, 3, unwaryBuild)
	c.Restart(3, with(faultyBuild, func(c *afloat.Config) { c.Probation, c.KeepLogBytes = []string{"tally"}, fallbackLogBytes }))
	return c
}

// writeLogs writes n commands, each as long as the log between two snapshots, and waits until host 3 has applied them.
func writeLogs(t *testing.T, c *afloattest.Cluster, n int) {
	t.Helper()
	for range n {
		_, err := c.Host(3).Group(1).Propose(t.Context(), make([]byte, fallbackLogBytes))
		check(t, err)
	}
	last := statusOf(t, c.Leader(1)).Commit
	c.Eventually("host 3 has applied them", func() bool { return statusOf(t, c.Host(3).Group(1)).Applied >= last })
}

func TestAFallbackToABuildWithoutProbationFindsNoStateOfTheCanary(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := runFaultyCanary(t)
		first := statusOf(t, c.Host(3).Group(1)).Snapshot
		writeLogs(t, c, 16)
		c.Eventually("a peer has taken a snapshot", func() bool { return statusOf(t, c.Host(1).Group(1)).Snapshot > first+8 })
		c.Restart(3, unwaryBuild)
		wantCount(t, c.Host(3).Group(1), 16)
	})
}

func TestAReplicaOnProbationKeepsItsSnapshotAtTheNewestLevel(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		former := with(soundBuild, unwaryBuild.Configure)
		c := startGroup(t, 3, 3, former)
		newest := afloat.Level{Protocol: 3, App: 1}
		check(t, c.Leader(1).Upgrade(t.Context(), newest))
		c.Eventually("host 3 is at that level", func() bool { return c.Host(3).Group(1).Level() == newest })
		c.Restart(3, with(faultyBuild, func(c *afloat.Config) { c.Probation, c.KeepLogBytes = []string{"tally"}, fallbackLogBytes }))
		first := statusOf(t, c.Host(3).Group(1)).Snapshot
		writeLogs(t, c, 16)
		c.Eventually("a peer has taken a snapshot", func() bool { return statusOf(t, c.Host(1).Group(1)).Snapshot > first+8 })
		c.Restart(3, former)
		wantCount(t, c.Host(3).Group(1), 16)
	})
}

func TestTheLogOfAReplicaOnProbationIsBounded(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := runFaultyCanary(t)
		first := statusOf(t, c.Host(3).Group(1)).Snapshot
		writeLogs(t, c, 40)
		c.Eventually("the canary has taken a snapshot", func() bool { return statusOf(t, c.Host(3).Group(1)).Snapshot > first })
	})
}
