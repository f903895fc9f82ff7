package fleet

import (
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestARepairGoesOnWithHalfOfALargeFleetDownOnceThoseHostsAreDeclaredDead(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 15, 1, 3).up("v2")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		f.must(f.Commit(f.ctx, Rollout{}))
		dead := []afloat.HostID{3, 10, 11, 12, 13, 14, 15}
		f.stop(dead...)
		f.awaitStatus("the hosts are missed", func(st Status) bool { return st.Groups.Leaderless == 0 && st.Groups.UnderReplicated == 1 })
		if _, err := f.repairAsPlanned(); err == nil || !strings.Contains(err.Error(), "afloat repair --dead") {
			t.Fatalf("a repair that names no host ends with: %v", err)
		}
		_, err := f.repairAsPlanned(dead...)
		f.must(err)
		f.awaitStatus("the fleet is healthy", func(st Status) bool { return st.Healthy })
	})
}
