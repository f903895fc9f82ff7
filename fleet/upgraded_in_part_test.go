package fleet

import (
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// upgradeByHand restarts hosts on a program, and checks what status then advises.
func (f *testFleet) upgradeByHand(program, advice string, hosts ...afloat.HostID) {
	f.t.Helper()
	var st Status
	for _, id := range hosts {
		f.stop(id)
		f.must(f.start(id, program))
		st = f.awaitHealth()
	}
	if !strings.Contains(st.Next, advice) {
		f.t.Errorf("the next step is %q, which lacks %q", st.Next, advice)
	}
}

func TestACommitFailsWhileOnlySomeHostsAreUpgradedByHand(t *testing.T) {
	for name, program := range map[string]string{"to another release": "v3", "to a build with a higher level": "v2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 3, 1, 3)
				f.file.FirstRollout, f.tellsNames = nil, true
				f.programs = map[string]installed{"v2": {release: "v2"}, "v3": {release: "v3"}}
				f.must(f.up("v2").Commit(f.ctx, Rollout{}))
				f.install("v2", installed{release: "v3"})
				f.upgradeByHand(program, "the fleet is mixed", 1, 2)
				const words = "what runs on hosts 1, 2 is not committed"
				plan, err := f.PlanCommit(f.ctx, Rollout{})
				f.must(err)
				f.mustFail(f.Commit(f.ctx, Rollout{}), nil, words)
				f.mustFail(plan.Blocked(), nil, words)
				f.upgradeByHand(program, "afloat rollout commit", 3)
				f.must(f.Commit(f.ctx, Rollout{}))
				f.must(f.Commit(f.ctx, Rollout{}))
				f.awaitStatus("the level is raised", func(st Status) bool { return st.Groups.MinAppLevel == 3 })
			})
		})
	}
}

func TestStatusAdvisesAFirstCommitOnceAllHostsSupportAHigherLevel(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		startFleet(t, 3, 1, 3, "v1").upgradeByHand("v2", "afloat rollout commit", 1, 2, 3)
	})
}
