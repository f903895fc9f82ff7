//go:build known_failures

package scenario

import "testing"

func TestAHostThatIsPutBackWithItsMemoryMakesNoQuorumThoughItsProcessRestartsFirst(t *testing.T) {
	putBackWithItsMemory(t, oldBuild, true)
}
