package fleet

import (
	"context"
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// The release has no level whose floor would upgrade them.
func TestACommitUpgradesTheStoresThatAnswer(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 1, 5)
		f.programs = map[string]installed{"v1": {release: "v1", build: "4e5f285"}, "v1.1": {release: "v1.1"}}
		goal := Goal{"v1.1", "flat"}
		f.must(f.up("v1").Forward(f.ctx, Rollout{To: goal}))
		wantFormats := func(want ...int) {
			t.Helper()
			for i, h := range f.awaitHealth().Hosts {
				if h.Storage.Format != want[i] {
					t.Errorf("the store of host %d has format %d, want %d", h.ID, h.Storage.Format, want[i])
				}
			}
		}
		wantFormats(1, 1, 1, 1, 1)

		f.stop(5)
		f.must(f.driveSince(f.ctx, f.datedOutset(f.ctx, nil, clockSlack), actionCommit, goal, nil, func(ctx context.Context, d *driver) error { return d.upgradeStores(ctx) }))
		f.must(f.start(5, "v1.1"))
		wantFormats(2, 2, 2, 2, 1)

		f.must(f.Commit(f.ctx, Rollout{}))
		wantFormats(2, 2, 2, 2, 2)
	})
}
