package scenario

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Go keeps some tens of KB of spare goroutines and waiters for each processor, so the test uses one.
// The heap still varies by a few KB, so the median of three hosts counts.
func TestADissolvedGroupKeepsOnlyAPackedTombstoneInMemory(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const allowedBytes = 64
	kept := make([]int64, 3)
	for i := range kept {
		t.Run("", func(t *testing.T) {
			testenv.Run(t, func(t *testing.T) { kept[i] = bytesKeptByADissolvedGroup(t) })
		})
	}
	slices.Sort(kept)
	if t.Logf("each dissolved group keeps %d bytes", kept); kept[1] > allowedBytes {
		t.Fail()
	}
}

func bytesKeptByADissolvedGroup(t *testing.T) int64 {
	const groups = 500
	c := startCluster(t, 1, afloattest.Build{Release: afloat.V1(flat.Driver()), Kinds: kindOf(1, tally{})})
	var id afloat.GroupID
	churn := func() (heap int64) {
		for range groups {
			id++
			g, err := c.Host(1).Create(t.Context(), id, "tally", 1)
			check(t, err)
			write(t, g, 1)
			check(t, g.Dissolve(t.Context()))
		}
		time.Sleep(time.Second) // A removed replica is let go at its next tick.
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := churn()
	return (churn() - before) / groups
}
