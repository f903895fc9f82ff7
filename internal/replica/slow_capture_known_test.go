//go:build known_failures

package replica

import "testing"

// It fails with: the snapshot was begun again
func TestACaptureThatIsSlowOnEveryVoterCostsNoHandover(t *testing.T) {
	if refillBySlowCaptures(t) {
		t.Error("the leader has handed over, and the snapshot was begun again")
	}
}
