//go:build known_failures

package afloat_test

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// A hypervisor stops all of a guest's clocks. Here host 1's timeout is so long that it notices nothing while it is away, and its
// confirmation is then made as young as it was. See journal/library-18-a-confirmation-and-a-sleep.md.
func TestAConfirmationOfLeadershipAgesWhileAllOfTheMachinesClocksStand(t *testing.T) {
	const within = 200 * time.Millisecond
	c, unaware := startGroup(t, 3, 3, oldBuild), oldBuild
	unaware.Configure = func(c *afloat.Config) { c.ElectionTimeout = 20 * time.Second }
	c.Restart(1, unaware)
	c.WaitHealthy(1, 1, 2, 3)
	check(t, transfer(c, 1))
	g := c.Host(1).Group(1)
	_, err := g.ConfirmLeadership(t.Context(), 0)
	check(t, err)

	paused := time.Now()
	c.Isolate(1)
	c.Eventually("a successor is elected", func() bool { return c.Host(2).Group(1).Leader() > 1 })
	time.Sleep(within)
	g.Pause(time.Since(paused))
	if term, err := g.ConfirmLeadership(c.Context(), within); err == nil {
		t.Fatalf("it confirms term %d, though a successor was elected over %v ago", term, within)
	}
}
