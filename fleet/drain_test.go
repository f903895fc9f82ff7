package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// These are the steps of docs/rollout.md. They have no `host undrain`.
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
