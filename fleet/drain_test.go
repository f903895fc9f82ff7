package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// These are the steps of docs/operating/rollout.md. They have no `host undrain`.
func TestAnUpgradeByHandLeavesNoHostDrained(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		verify := f.write()
		for _, id := range []afloat.HostID{1, 2, 3} {
			f.must(f.Drain(f.ctx, id))
			f.must(retry(f.ctx, forever, func() error {
				if f.SafeToStop(f.ctx, id) != nil {
					return errAgain
				}
				return nil
			}))
			f.stop(id)
			f.must(f.start(id, "v2"))
			f.awaitReady(id)
		}
		f.expectAll("v2", "flat", "")
		verify()
	})
}

func TestALastingDrainOutlastsARestartAndBlocksARolloutUntilItIsEnded(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.DrainLastingly(f.ctx, 3))
		f.stop(3)
		f.must(f.start(3, "v1"))
		f.awaitHealth()
		f.mustFail(f.newClient(ClientOptions{Patience: time.Second}).Forward(f.ctx, Rollout{}), nil, "host 3", "drained")
		f.must(f.Undrain(f.ctx, 3))
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
	})
}

// The canary is still in hand when the rollout stops, and host 2 is done.
func TestAResumedRolloutLeavesAnOperatorsDrainAlone(t *testing.T) {
	t.Parallel()
	for name, drained := range map[string]afloat.HostID{"of the canary": 1, "of a host that is done": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 3, 1, 3, "v1")
				if drained == 2 {
					f.must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
				}
				f.mustFail(f.Forward(f.ctx, Rollout{Soak: time.Hour, OnEvent: func(e Event) {
					if e.Phase == PhaseSoaking {
						must(f.submit(f.ctx, command{Op: opPause}))
					}
				}}), ErrPaused)
				if claimed := must(f.head(f.ctx)).Claim.Hosts; slices.Contains(claimed, 2) {
					t.Errorf("the claim has hosts %v", claimed)
				}
				f.must(f.Drain(f.ctx, drained))
				f.mustFail(f.hasty().Forward(f.ctx, Rollout{}), nil, fmt.Sprint("host ", drained), "drained")
				if f.restartCount() != int(drained) {
					t.Errorf("%d hosts were restarted", f.restartCount())
				}
				f.must(f.Undrain(f.ctx, drained))
				f.must(f.Forward(f.ctx, Rollout{}))
				f.expectAll("v2", "pebble", "flat")
			})
		})
	}
}
