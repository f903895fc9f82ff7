//go:build known_failures

package pebble

import (
	"path/filepath"
	"testing"
)

// The refusal tells the operator to keep the files, since they may hold the last copy of a write. And the fault
// may have been in the read, as with a bad cable, and not on the disk: then a later start should find all that was synced.
func TestAStartThatIsRefusedForDamageDestroysNothing(t *testing.T) {
	for _, refusals := range []int{1, 10} { // a supervisor tries again and again
		l, sim := simLogs(t, Driver())
		for range 100 {
			l.add(1, 1, 50)
			check(t, l.commit())
		}
		check(t, l.Close())
		log := newest(sim, ".log").Name
		check(t, sim.FlipBit(log, 600))
		for range refusals {
			if b, err := Driver().Open(l.options); err == nil {
				t.Fatalf("it opened at sequence %d (%v)", b.Sequence(), b.Close())
			}
		}
		if err := sim.FlipBit(log, 600); err != nil {
			t.Errorf("one bit of %s was wrong. After %d refused starts the file is gone, with its 97 sound commits", filepath.Base(log), refusals)
			continue
		}
		b, err := Driver().Open(l.options)
		if err != nil {
			t.Errorf("the bit reads well again, but %d refused starts have made the loss final: %v", refusals, err)
			continue
		}
		l.Backend = b
		l.readAll()
	}
}
