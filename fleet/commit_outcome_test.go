package fleet

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// pausedWhileComparing returns a client during whose first checksum somebody else asks for a pause.
func (f *testFleet) pausedWhileComparing() *Client {
	c := f.newClient(ClientOptions{})
	pause := sync.OnceFunc(func() {
		if _, err := f.submit(f.ctx, command{Op: opPause}); err != nil {
			f.t.Error(err)
		}
	})
	attachCord(c).after = func(r *http.Request) {
		if r.URL.Path == "/v1/group/checksum" {
			pause()
		}
	}
	return c
}

func TestAPauseDuringTheComparisonKeepsTheWayBackOpen(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		plan, err := f.pausedWhileComparing().PlanCommit(f.ctx, Rollout{})
		f.must(err)
		f.mustFail(f.Commit(f.ctx, Rollout{Planned: &plan}), ErrPaused)
		// The claim still has the mark of the first pause, so only a driver can notice the second.
		f.mustFail(f.pausedWhileComparing().Commit(f.ctx, Rollout{}), ErrPaused)
		if dir, err := f.Directory(f.ctx); err != nil || dir.Commit != nil {
			t.Fatalf("the directory is %+v (%v)", dir, err)
		}
		plan, err = f.PlanCommit(f.ctx, Rollout{})
		f.must(err)
		f.must(f.Commit(f.ctx, Rollout{Planned: &plan}))
	})
}

// The unlisted group is on a host that leads no other.
func TestACommitRaisesTheApplicationsOwnGroups(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.enrol(4, "c")
		_, err := f.agent(4).Host().Create(f.ctx, unlistedGroup, "counter", 4)
		f.must(err)
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Commit(f.ctx, Rollout{}))
		if st, err := f.agent(4).Host().Group(unlistedGroup).Status(f.ctx); err != nil || st.Level.App != 2 {
			t.Fatalf("the group is at level %s (%v)", st.Level, err)
		}
	})
}

func TestAnUpgradeByHandIsCommittedThoughAnEarlierCommitIsOnRecord(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v1.1", "flat"}}))
		f.must(f.Commit(f.ctx, Rollout{}))
		for _, id := range []afloat.HostID{1, 2, 3} {
			f.stop(id)
			f.must(f.start(id, "v2"))
			f.awaitHealth()
			if id == 3 {
				f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, "the hosts differ")
			}
			f.must(f.Migrate(f.ctx, id, "pebble", "", nil))
		}
		if st := f.awaitHealth(); !strings.Contains(st.Next, "afloat rollout commit") {
			t.Errorf("the next step is %q", st.Next)
		}
		f.must(f.Commit(f.ctx, Rollout{}))
		if st := f.expectAll("v2", "pebble", ""); st.Groups.MinAppLevel != 2 {
			t.Errorf("the groups are %+v", st.Groups)
		}
	})
}

func TestALearnerThatDiffersIsFoundAndStopsTheCommit(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.skewed = 4
		f.up("v1").enrol(4, "c")
		f.addLearner(1, 4)
		f.must(f.Forward(f.ctx, Rollout{NoCompare: true})) // so that the commit is the first to compare
		f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, "differ in group 1")
	})
}
