//go:build known_failures

package pebble

import "testing"

// Memory has no copy of the entries' keys, and parity makes only a few pages again. The next start is refused, for every group.
func TestALostTableOfEntriesDoesNotCostTheInstance(t *testing.T) {
	x := newTabled(t)
	check(t, x.sim.Remove(x.entries))
	x.renew()
	check(t, x.Close())
	b, err := openSim(x.sim)
	check(t, err)
	check(t, b.Close())
}
