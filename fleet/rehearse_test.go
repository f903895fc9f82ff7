package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/rehearsal"
)

// This program does not call replay.Main.
func TestACommitThatCanTryNothingNeedsAFlag(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.hostsCannotFork = false
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(must(f.PlanCommit(f.ctx, Rollout{})).Blocked()) // No group has had a command yet.
		must(f.add(2, afloat.RequestID{}))
		f.mustFail(must(f.PlanCommit(f.ctx, Rollout{})).Blocked(), nil, "replay.Main", "--no-rehearsal")
		f.mustFail(f.Commit(f.ctx, Rollout{}), rehearsal.ErrUntried, "nothing was committed")
		f.must(f.Commit(f.ctx, Rollout{NoRehearsal: true}))
	})
}
