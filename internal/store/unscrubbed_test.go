//go:build known_failures

package store

import (
	"testing"
	"time"
)

// scrubFully lets the scrub make two whole passes.
func (r *rig) scrubFully() {
	for passes := r.Status().ScrubPasses; r.Status().ScrubPasses < passes+2; r.drain() {
		r.pass(time.Hour)
	}
}

// The running host has all of these bytes in memory, and days in which to notice. After a kill, it has lost every replica.
func TestRotInWhatAStartReadsIsMendedByTheScrub(t *testing.T) {
	t.Run("the log of pebble", func(t *testing.T) {
		r := newRig(t, 1, "pebble")
		r.open()
		u := r.create(1, 3, 64)
		r.write(u)
		r.churnOthers()
		r.rot(r.current().authority, u.Entries[1].Data)
		r.scrubFully()
		r.crash(false)
		r.open()
		r.check()
	})
	t.Run("STORE", func(t *testing.T) {
		r := started(t)
		r.must(r.disk.FlipBit("/data/STORE", 12))
		r.scrubFully()
		r.crash(false)
		r.open()
		r.check()
	})
}
