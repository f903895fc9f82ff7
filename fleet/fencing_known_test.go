//go:build known_failures

package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestOldHostsThatBootAfterARestoreAcknowledgeNothing(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		old := startFleet(t, 1, 1, 1, "v2")
		saved := old.backUpFleet(t.TempDir())
		old.stop(1)
		next := startEmpty(t, 1, 1, "v2")
		next.must(next.Restore(next.ctx, saved, nil))
		_ = next.FenceFormer(next.ctx, saved) // No old host answers.
		old.must(old.start(1, "v2"))
		old.expectFenced(1)
	})
}
