//go:build known_failures

package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// The first host has taken the cluster's id, and has not yet accepted its store.
func TestInitFinishesAFoundingThoughEveryHostRestartedAtItsFirstStep(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.startAll()
		plan, err := f.PlanInit(f.ctx)
		f.must(err)
		const id = 7
		f.must(f.order(f.ctx, 1, "init/propose", order{ClusterID: id}))
		f.must(f.agent(1).host.Join(id))
		f.stop(1, 2, 3)
		f.startAll()
		_, err = f.Init(f.ctx, plan.Token)
		f.must(err)
	})
}
