//go:build known_failures

package state

import "testing"

// The fix needs a new protocol level, to which this test must then raise its machine.
//
// It fails with: a pack waits for
func TestTheTimersThatAPackWaitsForDoNotGrowWithTheirBacklog(t *testing.T) {
	const commands = 256
	few := firedBeforeCommands(t, 2000, commands, commands, midnight)[commands-1]
	many := firedBeforeCommands(t, 20000, commands, commands, midnight)[commands-1]
	if many > few {
		t.Errorf("a pack waits for %d timers of 2,000, and for %d of 20,000", few, many)
	}
}
