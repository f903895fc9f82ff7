package fleet

import (
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The commit cannot be finished, since the group has no leader. And it shuts out the only release that can serve that group.
func TestACommitIsRefusedWhileTheNewReleaseHasStoppedAGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, _ := startChoked(t, 1, 2, 3, 4, 5)
		plan, err := f.PlanCommit(f.ctx, Rollout{})
		f.must(err)
		outcome := f.newClient(ClientOptions{Patience: 3 * time.Second}).Commit(f.ctx, Rollout{})
		dir, err := f.Directory(f.ctx)
		if f.must(err); dir.Commit != nil {
			t.Fatalf("the dry run showed the blockers %q, and the way back is now closed: %v", plan.Blockers, outcome)
		}
	})
}

// expectNoCommit fails unless a commit and its dry run both refuse, with some words, and the way back is as it was.
func (f *testFleet) expectNoCommit(words string) {
	f.t.Helper()
	c := f.newClient(ClientOptions{Patience: 2 * time.Second})
	plan, err := c.PlanCommit(f.ctx, Rollout{})
	if f.must(err); !strings.Contains(plan.String(), "blocked: "+words) {
		f.t.Errorf("the plan is:\n%s", plan)
	}
	f.mustFail(c.Commit(f.ctx, Rollout{}), ErrRefused, words, "nothing was committed")
}

// The group still serves, through the other hosts.
func TestACommitIsRefusedWhileOneReplicaHasStopped(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.amend = func(kind *afloat.Kind) {
			if f.restartCount() == 3 {
				kind.New = func(afloat.GroupID) afloat.StateMachine { return new(chokingCounter) }
			}
		}
		f.must(f.up("v1").Forward(f.ctx, Rollout{}))
		f.leadFrom(1)
		_, err := f.agent(1).Host().Group(1).Propose(f.ctx, []byte("rare"))
		f.must(err)
		f.awaitStatus("the bug has struck", func(st Status) bool { return st.Hosts[2].Replicas.Stopped > 0 })
		f.expectNoCommit("replicas have stopped on host 3")
	})
}

// Host 3 answers the operator. But it speaks only the old dialect, and its peers only the new one.
func TestACommitIsRefusedWhileAVoterIsCutOffFromItsPeers(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.deaf.Store(true)
		f.reboot(1, "v2")
		f.reboot(2, "v2")
		f.deaf.Store(false)
		f.stop(3)
		config := f.config(3, "v2")
		config.Release.Dialects = config.Release.Dialects[:1]
		cutOff, err := Start(config, Options{Cluster: f.file})
		f.must(err)
		defer cutOff.Close()
		st := f.awaitStatus("the groups serve without it", func(st Status) bool {
			return st.Groups.Leaderless == 0 && st.Groups.Degraded == 2 && st.DirectoryLeader != 0 && st.Hosts[2].Up
		})
		if st.WayBack.State == WayBackOpen {
			t.Error("status calls the way back open, though hosts 1 and 2 cannot be spared")
		}
		f.expectNoCommit("not seen to serve on every voter: groups 1, 2")
	})
}

func TestARemovedReplicaThatWaitsForRoomToBeSetAsideBlocksNoCommit(t *testing.T) {
	s := soundFleet()
	r := s.reports[3]
	r.Replicas.Stopped, r.Replicas.Removed = 1, 1
	if reasons := s.unready(Goal{"v2", "pebble"}); len(reasons) > 0 {
		t.Errorf("the commit is blocked: %q", reasons)
	}
	r.Replicas.Stopped++
	if reasons := s.unready(Goal{"v2", "pebble"}); len(reasons) == 0 {
		t.Error("another replica that has stopped beside it does not block the commit")
	}
}
