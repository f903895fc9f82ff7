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
