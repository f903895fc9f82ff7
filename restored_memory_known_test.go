//go:build known_failures

package afloat_test

import "testing"

func TestAHostThatIsPutBackWithItsMemoryMakesNoQuorumThoughItsProcessRestartsFirst(t *testing.T) {
	putBackWithItsMemory(t, oldBuild, true)
}
