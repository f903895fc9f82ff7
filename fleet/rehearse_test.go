package fleet

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/rehearsal"
)

// cannotFork is in the reason why this program, whose hosts share one process, can rehearse nothing.
const cannotFork = "replay.Main"

// commitAnyway does as an operator would: if the commit is refused since nothing can be rehearsed, it adds the flag.
func commitAnyway(c *Client, ctx context.Context, r Rollout) error { //nolint:revive // the form of (*Client).Commit
	err := c.Commit(ctx, r)
	if errors.Is(err, rehearsal.ErrUntried) && strings.Contains(err.Error(), cannotFork) {
		r.NoRehearsal = true
		return c.Commit(ctx, r)
	}
	return err
}

func (f *testFleet) Commit(ctx context.Context, r Rollout) error {
	return commitAnyway(f.Client, ctx, r)
}

// PlanCommit is like commitAnyway, for a plan.
func (f *testFleet) PlanCommit(ctx context.Context, r Rollout) (Plan, error) {
	p, err := f.Client.PlanCommit(ctx, r)
	if err == nil && mentions(p.Blockers, cannotFork) {
		r.NoRehearsal = true
		return f.Client.PlanCommit(ctx, r)
	}
	return p, err
}

// This program does not call replay.Main.
func TestACommitThatCanTryNothingNeedsAFlag(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(must(f.Client.PlanCommit(f.ctx, Rollout{})).Blocked()) // No group has had a command yet.
		must(f.add(2, afloat.RequestID{}))
		f.mustFail(must(f.Client.PlanCommit(f.ctx, Rollout{})).Blocked(), nil, "replay.Main", "--no-rehearsal")
		f.mustFail(f.Client.Commit(f.ctx, Rollout{}), rehearsal.ErrUntried, "nothing was committed")
		f.must(f.Client.Commit(f.ctx, Rollout{NoRehearsal: true}))
	})
}
