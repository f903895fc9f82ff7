//go:build known_failures

package e2e

import "testing"

// It passes in some runs.
func TestOverloadOfLinksThatDropPacketsCausesNoElectionOrTimeout(t *testing.T) {
	runScript(t, "links/on-real-links.sh", "overload")
}
