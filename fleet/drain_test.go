package fleet

import (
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
