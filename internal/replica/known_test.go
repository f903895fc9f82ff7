//go:build known_failures

package replica

import "testing"

// Some cases of these tests fail, and docs/reference/known-issues.md says why.

// It fails with: neither
func TestOverloadOfFiveHostsCausesNoElectionAndFinishesWhatItAdmits(t *testing.T) {
	overloadFiveHosts(t, nil)
}
