package fleet

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Every host has been given a build with a higher level under the committed name, which a silent host hides from the plan.
func TestACommitRaisesNoLevelThatItsPlanDidNotShow(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startBuilds(t, "v2", true)
		f.must(f.Commit(f.ctx, Rollout{}))
		f.install("v2", installed{"v3", "ccccccc"})
		f.must(f.Restart(f.ctx, Rollout{}))
		f.stop(3)
		plan, err := f.PlanCommit(f.ctx, Rollout{})
		if f.must(err); !plan.Committed || plan.Levels["counter"].App != 2 {
			t.Fatalf("the plan is\n%s", plan)
		}
		f.mustFail(plan.Blocked(), ErrRefused, "no answer from host 3")
		f.must(f.start(3, "v2"))
		f.awaitHealth()

		f.mustFail(f.Commit(f.ctx, Rollout{Planned: &plan}), ErrRefused, "since the plan was made")
		if g := f.awaitHealth().Groups; g.MaxAppLevel != 2 {
			t.Fatalf("the groups are %+v", g)
		}
		plan, err = f.PlanCommit(f.ctx, Rollout{})
		f.must(err)
		f.must(f.Commit(f.ctx, Rollout{Planned: &plan}))
		if g := f.awaitHealth().Groups; g.MinAppLevel != 3 {
			t.Fatalf("the groups are %+v", g)
		}
	})
}

func TestARolloutGoesOnlyWhereItsPlanSaid(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		plan, err := f.PlanForward(f.ctx, Rollout{})
		f.must(err)
		f.must(f.Forward(f.ctx, toRelease("v1.1")))
		f.must(f.Back(f.ctx, Rollout{}))
		f.mustFail(f.Forward(f.ctx, Rollout{Planned: &plan}), ErrRefused, "since the plan was made")
		f.expectAll("v1", "flat", "")
	})
}

func TestEveryPlanIsBlockedWhileAnotherDriverLives(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.drive(f.ctx, "repair", Goal{}, nil, func(ctx context.Context, _ *driver) error {
			c := f.newClient(ClientOptions{Lease: 20 * time.Second})
			for _, makePlan := range []func(context.Context, Rollout) (Plan, error){c.PlanForward, c.PlanBack, c.PlanRestart, c.PlanCommit} {
				if plan, err := makePlan(ctx, Rollout{}); err != nil || !strings.Contains(fmt.Sprint(plan.Blockers), `is running "repair"`) {
					t.Errorf("the plan is\n%s%v", plan, err)
				}
			}
			repair, _ := c.PlanRepair(ctx, nil)
			f.mustFail(repair.Blocked(), nil, `is running "repair"`)
			rebalance, _ := c.PlanRebalance(ctx, Rebalance{})
			f.mustFail(rebalance.Blocked(), nil, `is running "repair"`)
			return nil
		}))
	})
}

func TestARebalanceMovesOnlyWhatItsPlanShowed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 4, 3, "v2")
		plan, err := f.PlanRebalance(f.ctx, Rebalance{})
		f.must(err)
		f.join(4, "a", "v2")
		f.awaitStatus("host 4 has enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 4 })
		f.accept(4)
		f.mustFail(f.Rebalance(f.ctx, Rebalance{Planned: &plan}), ErrRefused, "since the plan was made")
	})
}

func TestARebalanceIsRefusedWhileAHostThatIsUpCanGetNoShare(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 4, 3, "v2")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.join(4, "a", "v1")
		f.awaitStatus("host 4 has enrolled", func(st Status) bool { return len(st.Hosts) == 4 && st.Hosts[3].Up })
		f.mustFail(f.Rebalance(f.ctx, Rebalance{}), ErrRefused, "host 4 would get no share")
	})
}

func TestARepairFailsIfAnotherHostWasLostSinceItsPlan(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 7, 1, 5, "v2")
		held := f.awaitHealth().Directory.Groups[0].Hosts
		lose := func(id afloat.HostID) {
			f.stop(id)
			f.must(retry(f.ctx, forever, func() error {
				if s, err := f.surveyAll(f.ctx); err != nil || len(s.leaderless()) > 0 || !slices.Contains(s.lost(), id) {
					return errAgain
				}
				return nil
			}))
		}
		lose(held[4])
		plan, err := f.PlanRepair(f.ctx, nil)
		f.must(err)
		repairer := f.newClient(ClientOptions{})
		attachCord(repairer).after = func(r *http.Request) {
			if r.Method != http.MethodPost || r.URL.Path != "/v1/directory" {
				return
			}
			if h, err := f.head(f.ctx); err == nil && h.Claim.Action == "repair" && !h.Claim.Held {
				lose(held[3])
			}
		}
		f.mustFail(repairer.Repair(f.ctx, plan, nil), nil, "went down meanwhile")
	})
}
