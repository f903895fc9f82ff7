//go:build known_failures

package pebble

import (
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

// Memory has no copy of the entries' keys, and parity makes only one page again. The next start is refused, for every group.
func TestTwoDamagedPagesInATableOfEntriesDoNotCostTheInstance(t *testing.T) {
	x := newTabled(t)
	check(t, x.sim.FlipBit(x.entries, 100), x.sim.FlipBit(x.entries, disk.PageBytes))
	x.renew()
	check(t, x.Close())
	b, err := openSim(x.sim)
	check(t, err)
	check(t, b.Close())
}
