package fleet

import (
	"context"
	"net/http"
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

		killed := f.newClient(ClientOptions{})
		ctx, kill := context.WithCancel(f.ctx)
		defer kill()
		line := attachCord(killed)
		line.after = func(r *http.Request) {
			if r.URL.Path == "/v1/restart" {
				line.cut.Store(true)
				kill()
			}
		}
		f.mustFail(killed.Forward(ctx, toRelease("next")), nil)
		f.awaitStatus("the canary has restarted", func(st Status) bool { return st.Hosts[0].Build == "aaaaaaa" })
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
