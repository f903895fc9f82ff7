package scenario

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestOnlyALeaderWhoseStateIsTrustedIsToldThatItLeads(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var leads [4]atomic.Bool
		c := startGroup(t, 3, 3, with(soundBuild, func(config *afloat.Config) {
			own := &leads[config.ID]
			config.Events.Leads = func(_ afloat.GroupID, now bool) { own.Store(now) }
		}))
		told := func() (hosts []afloat.HostID) {
			return slices.DeleteFunc([]afloat.HostID{1, 2, 3}, func(id afloat.HostID) bool { return !leads[id].Load() })
		}
		awaitLeader := func() {
			c.Eventually("the leader alone is told", func() bool { return slices.Equal(told(), []afloat.HostID{c.Leader(1).Leader()}) })
		}
		awaitLeader()
		for id := range afloat.HostID(3) {
			check(t, c.Host(id+1).BeginProbation(t.Context(), "tally"))
		}
		if _, err := c.Leader(1).Propose(within(t, time.Second), nil); err == nil || len(told()) > 0 {
			t.Fatalf("on probation, a write gives %v, and hosts %v are told that they lead", err, told())
		}
		for id := range afloat.HostID(3) {
			check(t, c.Host(id+1).EndProbation(t.Context()))
		}
		awaitLeader()
	})
}

// untrusted returns a build that starts on probation.
func untrusted(b afloattest.Build) afloattest.Build {
	return with(b, func(config *afloat.Config) { config.Probation = []string{"tally"} })
}

func TestAProbationHoldsInAGroupOfTwo(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 2, 2, soundBuild)
		c.Restart(2, untrusted(faultyBuild))
		write(t, c.Host(1).Group(1), 1)
		wantCount(t, c.Host(2).Group(1), 1)
	})
}

func TestALeaderOnProbationGivesNothingOutThoughItHasNoSuccessor(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, soundBuild)
		c.Restart(3, untrusted(faultyBuild))
		c.Stop(2)
		write(t, c.Leader(1), 1)
		c.Kill(1)
		var backup bytes.Buffer
		wantPartial(t, c.Host(3).Storage().BackupWith(&backup, []afloat.GroupID{1}), "on probation", &backup, 0)

		check(t, c.Start(2, untrusted(soundBuild)))
		c.Eventually("host 3 leads", func() bool { return c.Host(2).Group(1).Leader() == 3 })
		if got, err := c.Host(3).Group(1).Read(within(t, 3*time.Second), nil); err == nil {
			t.Fatalf("a read gives %v", got)
		}
		check(t, c.Host(2).EndProbation(t.Context()))
		c.Eventually("host 2 leads", func() bool { return c.Host(2).Group(1).Leader() == 2 })
		wantCount(t, c.Host(3).Group(1), 1)
	})
}

// Hosts 4 and 5 need a snapshot, which host 1 withholds. So it can commit nothing, and a transfer would wait for ever.
func TestALeaderOnProbationThatCannotCommitResignsForATrustedVoter(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		shortLog := func(c *afloat.Config) { c.KeepLogBytes = 1 }
		build := with(soundBuild, shortLog)
		c := startGroup(t, 5, 5, build)
		c.WaitHealthy(1)
		behind := statusOf(t, c.Leader(1)).Last
		c.Stop(4)
		c.Stop(5)
		count := uint64(0)
		c.Eventually("host 1 has dropped entries that hosts 4 and 5 lack", func() bool {
			write(t, c.Leader(1), 10)
			count += 10
			check(t, c.Host(1).Group(1).Snapshot(t.Context()))
			return statusOf(t, c.Host(1).Group(1)).First > behind+5
		})
		for _, id := range ids(1, 2, 3) {
			wantCount(t, c.Host(id).Group(1), count)
		}
		for _, id := range ids(2, 3, 1) {
			c.Kill(id)
		}
		check(t, c.Start(1, with(build, func(c *afloat.Config) { c.Probation = []string{"tally"} })))
		check(t, c.Start(4, build))
		check(t, c.Start(5, build))
		c.Eventually("host 1 leads", func() bool { return statusOf(t, c.Host(4).Group(1)).Leader == 1 })
		check(t, c.Start(2, build))
		waitForCount(t, c, 4, count)
		wantCount(t, c.Host(4).Group(1), count)
	})
}
