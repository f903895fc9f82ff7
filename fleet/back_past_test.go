package fleet

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestGoingBackPassesOverAHostThatLacksTheOldRelease(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.programs = map[string]installed{"v2": {release: "v2"}}
		f.stop(1)
		f.must(f.start(1, "v2"))
		f.programs = nil
		f.awaitHealth()

		plan, err := f.PlanBack(f.ctx, Rollout{})
		if f.must(err); plan.Blocked() != nil || !strings.Contains(strings.Join(plan.PassedOver, ";"), "host 1 cannot restart itself") {
			t.Errorf("the plan is\n%s", plan)
		}
		f.mustFail(f.Back(f.ctx, Rollout{}), ErrRefused, "every host is back but host 1", "cannot restart itself")
		if h := f.awaitHealth().Hosts; h[0].Authority != "pebble" || h[0].Replicas.Draining || h[1].Release != "v1" || h[2].Release != "v1" {
			t.Errorf("the hosts are %+v", h)
		}
	})
}

func TestADriverWhoseEventsAreNotTakenDoesNotHoldTheFleet(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		meanwhile func(*testFleet) error
		outcome   error
		restarts  int
	}{
		"left alone": {func(*testFleet) error { return nil }, nil, 3},
		"paused":     {func(f *testFleet) error { return f.PauseRollout(f.ctx) }, ErrPaused, 1},
		"taken back": {func(f *testFleet) error { return f.Back(f.ctx, Rollout{}) }, ErrSuperseded, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 3, 2, 3, "v1")
				stuck, read, outcome := make(chan struct{}), make(chan struct{}), make(chan error, 1)
				stall := sync.OnceFunc(func() {
					close(stuck)
					select {
					case <-read:
					case <-f.ctx.Done():
					}
				})
				driver := f.newClient(ClientOptions{})
				f.supervised.Go(func() {
					outcome <- driver.Forward(f.ctx, Rollout{OnEvent: func(e Event) {
						if e.Wave == 2 && e.Phase == PhaseRestarting {
							stall()
						}
					}})
				})
				<-stuck
				f.must(retry(f.ctx, 30*time.Second, func() error {
					if claim, held, err := f.watchClaim(f.ctx); err != nil || held {
						return errors.Join(err, errors.New(claim.Driver+" still beats"))
					}
					return nil
				}))
				f.must(c.meanwhile(f))
				close(read)
				if err := <-outcome; !errors.Is(err, c.outcome) || f.restartCount() != c.restarts {
					t.Errorf("after %d restarts, the driver says %v", f.restartCount(), err)
				}
			})
		})
	}
}
