//go:build known_failures

package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAHostOnLoopbackTakesNoOrderFromACallerWithoutACredential(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.mustFail(f.Drain(f.ctx, 1), ErrDenied)
	})
}
