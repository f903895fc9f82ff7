//go:build known_failures

package scenario

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// It fails with: the count is 2, want 1
func TestAFallbackFindsNoStateOfACanaryThatWasAskedForASnapshot(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := runFaultyCanary(t)
		writeLogs(t, c, 1)
		check(t, c.Host(3).Group(1).Snapshot(t.Context()))
		c.Restart(3, unwaryBuild)
		wantCount(t, c.Host(3).Group(1), 1)
	})
}
