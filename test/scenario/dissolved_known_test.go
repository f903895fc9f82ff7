//go:build known_failures

package scenario

import (
	"runtime"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
)

func TestDissolvedGroupsLeaveNothingInMemory(t *testing.T) {
	const groups, allowedBytes = 500, 64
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
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := churn()
	if grown := (churn() - before) / groups; grown > allowedBytes {
		t.Fatalf("each dissolved group keeps %d bytes", grown)
	}
}
