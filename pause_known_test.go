//go:build known_failures

package afloat

import "time"

// Pause makes a group's last confirmation what it would be if both of the machine's clocks had stood for so long.
func (g *Group) Pause(d time.Duration) {
	last := *g.confirmed.Load()
	last.at = last.at.Add(d)
	g.confirmed.Store(&last)
}
