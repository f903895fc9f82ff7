package afloat

import (
	"math"
	"testing"

	"github.com/afloat-raft/afloat/internal/raft"
)

// A busy group may append all that it has been admitted in one round, and the store does not split a group's write.
func TestNoSettingLetsOneGroupWriteMoreInARoundThanFlatCanTake(t *testing.T) {
	c := Config{MaxPendingBytes: math.MaxInt, Shards: 1}
	if most := c.shardBytes()/raft.BusyParts + MaxCommandBytes; most > 1<<29 {
		t.Fatalf("it may write %d bytes, which leaves no slack below 1 GiB", most)
	}
}

func TestGarbageIsAllowedByThePointersInTheHeapWithinBounds(t *testing.T) {
	for name, c := range map[string]struct {
		liveMiB, scannedMiB uint64
		percent             int
	}{
		"no collection yet": {0, 0, 800},
		"a small host":      {32, 16, 200},
		"small values":      {4000, 400, 25},
		"1 KB values":       {4000, 100, 15},
		"large values":      {4000, 5, 2},
	} {
		if got := gcPercent(c.liveMiB<<20, c.scannedMiB<<20); got != c.percent {
			t.Errorf("%s: GOGC is %d, not %d", name, got, c.percent)
		}
	}
}
