//go:build known_failures

package store

import "testing"

// The running host has every state in memory, but Pebble cannot be made to drop a table of level 0 without reading it.
func TestRotInPebblesTableOfStatesIsMendedByTheScrub(t *testing.T) {
	r := newRig(t, 1, "pebble")
	r.open()
	r.write(r.create(1, 0, 0), r.create(2, 0, 0))
	r.stopCleanly()
	r.open() // Pebble now has a table
	r.must(r.disk.FlipBit(r.newestFile(r.current().authority.dir("/data")+"/db/*.sst"), 20))
	r.scrubFully()
	r.crash(true)
	r.open()
	r.check()
}
