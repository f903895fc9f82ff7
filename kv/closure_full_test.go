package kv

import (
	"fmt"
	"slices"
	"testing"
)

func TestAFailureBeyondTheTrackedSlotsStillClosesItsOwn(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		var mistakes []string
		for i, taken := 0, map[int]bool{Slot("b"): true}; len(mistakes) < 1030; i++ {
			if slot := Slot(fmt.Sprint(i)); !taken[slot] {
				taken[slot], mistakes = true, append(mistakes, fmt.Sprint("INCRBY ", i, " x"))
			}
		}
		c := s.terminal(1).send(append(mistakes, "INCRBY b x", "INCR b")...)
		c.expect(slices.Repeat([]string{"-ERR"}, len(mistakes)+1)...).expect(behindFailure)
	})
}
