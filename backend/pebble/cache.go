package pebble

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// blockCache is Pebble's cache, emptied whenever reading pauses. A log is read in
// bursts, and only within one is a block wanted twice. To keep it for longer would
// hide damage on the disk from the scrub, until a compaction or a restart met it.
type blockCache struct {
	*pebble.Cache
	// read says that entries have been read since the last call of emptyIfIdle, and filled that they were before it.
	read   atomic.Bool
	filled bool
}

// emptyIfIdle is called by each Reclaim.
func (c *blockCache) emptyIfIdle() {
	switch {
	case c.read.Swap(false):
		c.filled = true
	case c.filled:
		c.filled = false
		release := c.Reserve(int(c.MaxSize())) // which evicts every block to make room
		release()
	}
}
