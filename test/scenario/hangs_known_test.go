//go:build known_failures

package scenario

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// With a tenth of the default election timeout, each group is as much work as ten.
// It passes in some runs.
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
