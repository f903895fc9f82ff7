package fleet

import (
	"context"
	"strings"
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
				f.must(commitAnyway(driver, f.ctx, Rollout{}))
				f.expectCommitted()
				if after, err := f.count(group); err != nil || after != before || before == 0 {
					t.Errorf("the counter was %d, and is %d (%v)", before, after, err)
				}
			})
		})
	}
}

func TestARecoveryPrefersATrustedReplicaAndSaysIfItKeepsOneOnProbation(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, verify := startWithFlawedV2(t, 5, withFlaw(wrongAmount))
		verify()
		ctx, kill := context.WithCancel(f.ctx)
		defer kill()
		f.mustFail(f.Forward(ctx, Rollout{To: Goal{"v2", "flat"}, OnEvent: func(e Event) {
			if e.Phase == PhaseComparing {
				kill()
			}
		}}), context.Canceled)
		want, err := f.add(1, afloat.RequestID{})
		f.must(err)
		f.must(retry(f.ctx, forever, func() error {
			views, err := f.Replicas(f.ctx, 1)
			if lead := views[views[2].Leader]; err != nil || lead.Last == 0 || views[1].Last != lead.Last || views[2].Last != lead.Last {
				return errAgain
			}
			return nil
		}))
		f.stop(3, 4, 5)
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, 3, 4, 5)))
		f.must(f.Recover(f.ctx, f.planRecovery(1, 3, 4, 5)))
		if got, err := f.count(1); err != nil || got != want {
			t.Fatalf("the counter is %d (%v), want %d", got, err, want)
		}
		f.stop(2)
		if plan := f.planRecovery(2, 2, 3, 4, 5).String(); !strings.Contains(plan, "Host 1 is on probation") {
			t.Fatalf("the plan says %s", plan)
		}
	})
}
