//go:build known_failures

package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat"
)

// The plan gives the only spare to the host that is merely restarting, and so drops the dead one from those that it will retire.
// By the time that it is carried out the first is back, and the spare takes the dead host's replicas after all.
func TestARepairThatSucceedsHasRetiredTheHostsThatWereDeclaredDead(t *testing.T) {
	f := startFleet(t, 5, 4, 5, "v1")
	f.join(6, "e", "v1")
	f.stop(4, 5)
	var plan Relocation
	f.awaitStatus("the plan gives both up", func(Status) bool {
		plan, _ = f.PlanRepair(f.ctx, []afloat.HostID{5}) // it is refused while leaders still hear that host
		return len(plan.Lost) == 2 && len(plan.Placements) == 5
	})
	f.must(f.start(4, "v1"))
	f.awaitStatus("host 4 is back", func(st Status) bool { return st.Hosts[3].Up })
	outcome := f.Repair(f.ctx, plan, nil)
	dir, err := f.Directory(f.ctx)
	if f.must(err); outcome == nil && !dir.isRetired(5) {
		t.Fatalf("the repair succeeded, and host 5 is not retired; it holds %v", dir.HeldBy(5))
	}
}
