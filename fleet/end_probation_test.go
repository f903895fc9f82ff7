package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 2 needs a snapshot, and only the canary is left to give one.
func TestAGroupWaitsForAStateOnProbationUntilItsOperatorTrustsThat(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.up("v1")
		f.leaveCanaryOnProbation()
		f.stop(2)
		_, err := f.add(1, afloat.RequestID{})
		f.must(err)
		f.awaitStatus("the canary has applied the write", func(Status) bool {
			return must(f.agent(1).Host().Group(1).Status(f.ctx)).Applied >= must(f.agent(3).Host().Group(1).Status(f.ctx)).Commit
		})
		f.must(f.agent(1).Host().Group(1).Snapshot(f.ctx))
		f.stop(3)
		f.must(f.start(2, "v1"))
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		if got, err := f.agent(2).Host().Group(1).Read(ctx, nil); err == nil {
			t.Fatalf("a read gives %v", got)
		}
		f.must(f.newClient(ClientOptions{}).EndProbation(f.ctx, 1)) // A command's client has seen no directory yet.
		f.must(retry(f.ctx, forever, func() error {
			_, err := f.agent(2).Host().Group(1).Read(f.ctx, nil)
			return err
		}))
	})
}

// leaveCanaryOnProbation starts v2 on host 1, with a driver that dies before it has compared anything.
func (f *testFleet) leaveCanaryOnProbation() {
	ctx, kill := context.WithCancel(f.ctx)
	defer kill()
	f.mustFail(f.Forward(ctx, Rollout{To: Goal{"v2", "flat"}, Hosts: []afloat.HostID{1}, OnEvent: func(e Event) {
		if e.Phase == PhaseComparing {
			kill()
		}
	}}), context.Canceled)
}
