//go:build known_failures

package fleet

import (
	"testing"
	"time"
)

// The commit cannot be finished, since the group has no leader. And it shuts out the only release that can serve that group.
func TestACommitIsRefusedWhileTheNewReleaseHasStoppedAGroup(t *testing.T) {
	f, _ := startChoked(t, 1, 2, 3, 4, 5)
	plan, err := f.PlanCommit(f.ctx, Rollout{})
	f.must(err)
	outcome := f.newClient(ClientOptions{Patience: 3 * time.Second}).Commit(f.ctx, Rollout{})
	dir, err := f.Directory(f.ctx)
	if f.must(err); dir.Commit != nil {
		t.Fatalf("the dry run showed the blockers %q, and the way back is now closed: %v", plan.Blockers, outcome)
	}
}
