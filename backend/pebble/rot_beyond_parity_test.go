//go:build known_failures

package pebble

import "testing"

// A disk that is short of room holds no duplicates, and parity makes only a few pages again. The next start is refused, for every group.
func TestALostTableThatHasNoDuplicateDoesNotCostTheInstance(t *testing.T) {
	x := newTabled(t)
	check(t, x.sim.Remove(x.entries))
	x.renew()
	check(t, x.Close(), x.mend(false))
}
