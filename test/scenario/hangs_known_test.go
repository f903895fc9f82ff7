//go:build known_failures

package scenario

import (
	"errors"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// With a tenth of the default election timeout, each group is as much work as ten.
func TestThousandsOfGroupsOnOneCoreElectLeadersAfterARestart(t *testing.T) {
	const groups = 5000
	c := afloattest.Start(t, 3, with(oldBuild, func(c *afloat.Config) { c.ElectionTimeout, c.RequestTimeout = 10*time.Second, time.Minute }))
	var founders sync.WaitGroup
	for first := afloat.GroupID(1); first <= 250; first++ {
		founders.Go(func() {
			for group := first; group <= groups; group += 250 {
				c.Create(group, "tally")
			}
		})
	}
	founders.Wait()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	restartAll(t, c, with(oldBuild, func(c *afloat.Config) { c.ElectionTimeout, c.RequestTimeout = 100*time.Millisecond, time.Minute }))
	ctx := within(t, 10*time.Second)
	for group := afloat.GroupID(1); group <= groups; group++ {
		if _, err := c.Host(1).Group(group).Read(ctx, nil); err != nil {
			t.Fatalf("group %d, after 100 election timeouts: %v", group, err)
		}
	}
}

func TestADissolvedGroupLeavesAHostWhoseReplicaHasStopped(t *testing.T) {
	c := afloattest.Start(t, 3, oldBuild)
	c.Create(1, "tally")
	write(t, c.Leader(1), 1)
	c.Stop(3)
	check(t, c.Start(3, with(newBuild, func(c *afloat.Config) {
		kind := c.Kinds[0]
		kind.MinLevel = 2
		c.Kinds = []afloat.Kind{kind}
	})))
	c.Eventually("the replica has stopped", func() bool { return statusOf(t, c.Host(3).Group(1)).Stopped != "" })
	check(t, c.Leader(1).Dissolve(c.Context()))
	ctx := within(t, 5*time.Second)
	c.Eventually("the replica is gone", func() bool {
		check(t, ctx.Err())
		_, err := c.Host(3).Group(1).Status(ctx)
		return errors.Is(err, afloat.ErrNoReplica)
	})
}
