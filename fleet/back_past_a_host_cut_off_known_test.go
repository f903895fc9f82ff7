//go:build known_failures

package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat"
)

// If host 4 were dead, the other cell would go back. It is only out of the driver's reach, and every group has a leader.
func TestAHostThatTheDriverCannotReachKeepsNoOtherCellFromGoingBack(t *testing.T) {
	f := startFleet(t, 6, 2, 3, "v1")
	f.must(f.Forward(f.ctx, Rollout{}))
	f.leadFrom(4)
	err := f.hiddenFrom(4).Back(f.ctx, Rollout{})
	for id := afloat.HostID(1); id <= 3; id++ {
		if r, _ := f.Report(f.ctx, id); r.Release != "v1" {
			t.Fatalf("host %d shares no group with host 4, and is still on %s: %v", id, r.Release, err)
		}
	}
}
