package fleet

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Hosts 1 to 3 go first, and nothing is wrong with their groups. The trouble is in the cell of hosts 4 to 6.
func TestARolloutThatIsPlannedAsBlockedDoesNotRun(t *testing.T) {
	t.Parallel()
	for words, trouble := range map[string]func(*testFleet){
		"host 6 is down": func(f *testFleet) { f.stop(6) },
		"is drained":     func(f *testFleet) { f.must(f.Drain(f.ctx, 6)) },
		"not accepted":   func(f *testFleet) { f.renew(6) },
	} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 6, 2, 3)
				f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}, {4, 5, 6}}, []afloat.HostID{1, 2, 3}
				f.up("v1").awaitHealth()
				trouble(f)
				c := f.newClient(ClientOptions{Patience: 2 * time.Second})
				plan, err := c.PlanForward(f.ctx, Rollout{})
				if f.must(err); !strings.Contains(fmt.Sprint(plan.Blockers), words) {
					t.Fatalf("the plan is\n%s", plan)
				}
				f.mustFail(c.Forward(f.ctx, Rollout{}), ErrRefused, "no host was touched")
				if dir, err := f.Directory(f.ctx); err != nil || dir.Rollout != nil || f.restartCount() > 0 {
					t.Fatalf("%d hosts were restarted, and the directory is %+v (%v)", f.restartCount(), dir, err)
				}

				first := Rollout{Hosts: []afloat.HostID{1}}
				if plan, err = c.PlanForward(f.ctx, first); err != nil || len(plan.Blockers) > 0 {
					t.Fatalf("the plan for host 1 alone is\n%s%v", plan, err)
				}
				f.must(f.Forward(f.ctx, first))
			})
		})
	}
}

func TestTheApplicationsLearnersBlockNoRollout(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithLearner(t)
		if plan, err := f.PlanForward(f.ctx, Rollout{}); err != nil || len(plan.Blockers)+len(plan.Warnings) > 0 {
			t.Fatalf("the plan is\n%s%v", plan, err)
		}
		f.must(f.Forward(f.ctx, Rollout{}))
		f.expectAll("v2", "pebble", "flat")
		f.expectMembers(1, "1,2,3", "4")
	})
}

func TestADrainThatAKilledDriverLeftBlocksNoPlan(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.drive(f.ctx, actionForward, Goal{}, nil, func(ctx context.Context, d *driver) error {
			f.must(d.briefOrder(ctx, 1, "drain"))
			return d.beat(ctx, func(c *Claim) { c.Hosts = []afloat.HostID{1} })
		}))
		if plan, err := f.PlanForward(f.ctx, Rollout{}); err != nil || len(plan.Blockers) > 0 {
			t.Fatalf("the plan is\n%s%v", plan, err)
		}
	})
}

// The plan was clear, so only the check before each restart can see the trouble.
func TestARolloutThatHasBegunTakesNoSecondReplicaEither(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 3, 5, "v1")
		f.awaitHealth()
		err := f.newClient(ClientOptions{Patience: time.Second}).Forward(f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase == PhaseWave {
				f.stop(4)
			}
		}})
		if f.mustFail(err, nil, "host 1 cannot be spared", "host 4", "does not answer"); f.restartCount() > 0 {
			t.Fatalf("%d restarts, want none", f.restartCount())
		}
	})
}
