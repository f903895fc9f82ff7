package fleet

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// Supervisors of f88932a2 tell no names. The directory has the canary's build on record as "v2", and the driver dies before it can add "next".
func TestAKilledRolloutGoesOnToABuildThatOnceRanUnderAnotherName(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startBuilds(t, "v2", false)
		f.install("v2", installed{"v2", "ccccccc"})
		f.must(f.Forward(f.ctx, Rollout{ToBuild: "ccccccc"}))
		f.must(f.Commit(f.ctx, Rollout{}))
		f.install("next", installed{"v2", "aaaaaaa"})

		f.killForwardAtCanary("aaaaaaa")
		f.must(f.newClient(ClientOptions{Patience: 3 * time.Second}).Forward(f.ctx, Rollout{}))
		f.expectPrograms("next/aaaaaaa")
	})
}

// A failed rollback has left the hosts on build ccccccc. A host that returns as that has crashed back, and is not at the goal.
func TestABuildThatRanWhenTheGoalWasSetIsNotTakenForTheGoal(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startBuilds(t, "v2", false)
		f.must(f.Forward(f.ctx, toRelease("next")))
		f.install("v2", installed{"v2", "ccccccc"})
		f.mustFail(f.Back(f.ctx, Rollout{}), errOtherBuild)
		f.install("next", installed{"v2", "ccccccc"}) // which looks like a crash at each restart
		f.mustFail(f.Forward(f.ctx, Rollout{}), errRelapsed)
	})
}
