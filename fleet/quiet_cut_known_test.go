//go:build known_failures

package fleet

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestSafeToStopDoesNotCountOnAnIdleLinkThatLosesLargePackets(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithHole(t, 1400)
		f.must(sleep(f.ctx, 15*time.Second))
		f.mustFail(f.SafeToStop(f.ctx, 1), nil, "host 1 cannot be spared")
	})
}
