package fleet

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// One host of each cell has gone forward. Then a cell loses two hosts for good, and is rebuilt from the third, on spares that run the old release.
func TestARolloutGoesBackAndForwardAfterAForcedRecoveryInItsMidst(t *testing.T) {
	for name, c := range map[string]struct {
		lost      []afloat.HostID
		recovered []afloat.GroupID
	}{
		"from the new release":                    {[]afloat.HostID{5, 6}, []afloat.GroupID{2}},
		"from the old release, the directory too": {[]afloat.HostID{1, 2}, []afloat.GroupID{DirectoryGroup, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 6, 2, 3, "v1")
				f.must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1, 4}}))
				f.write()()
				for i, id := range []afloat.HostID{7, 8} {
					f.join(id, f.file.Hosts[c.lost[i]-1].Zone, "v1")
				}
				f.awaitStatus("the spares have enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 8 })
				f.accept(7, 8)
				group := c.recovered[len(c.recovered)-1]
				before, err := f.count(group)
				f.must(err)

				f.stop(c.lost...)
				for _, id := range c.recovered {
					f.must(f.Recover(f.ctx, f.planRecovery(id, c.lost...)))
				}
				plan, err := f.PlanRepair(f.ctx, c.lost)
				f.must(err)
				f.must(f.Repair(f.ctx, plan, nil))

				driver := f.newClient(ClientOptions{Patience: 10 * time.Second})
				f.must(driver.Back(f.ctx, Rollout{}))
				f.expectAll("v1", "flat", "any")
				f.must(driver.Forward(f.ctx, Rollout{}))
				f.must(driver.Commit(f.ctx, Rollout{}))
				f.expectCommitted()
				if after, err := f.count(group); err != nil || after != before || before == 0 {
					t.Errorf("the counter was %d, and is %d (%v)", before, after, err)
				}
			})
		})
	}
}
