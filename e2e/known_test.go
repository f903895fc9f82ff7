//go:build known_failures

package e2e

import "testing"

// This test fails, and docs/known-failures.md says why.
func TestKnownFailureUndoingAMountThatCameTooSoonNeedsNoRecovery(t *testing.T) {
	mountLate(t, true, false)
}
