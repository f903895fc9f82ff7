//go:build known_failures

package scenario

import "testing"

// Host 2 stops in good order, but cannot know that a reboot follows: see journal/limits/impossible-reboot-with-none-to-spare.md.
func TestTwoOfThreeServeAfterOneOfThemHasRebootedInGoodOrder(t *testing.T) {
	c := startGroup(t, 3, 3, oldBuild)
	c.WaitHealthy(1, c.IDs()...)
	c.Kill(3)
	c.Stop(2)
	c.Reboot(2)
	check(t, c.Start(2, oldBuild))
	var err error
	for range 3 { // each waits for several elections
		if _, err = c.Host(1).Group(1).Propose(t.Context(), nil); err == nil {
			return
		}
	}
	t.Fatalf("with one replica down, no write succeeds: %v", err)
}
