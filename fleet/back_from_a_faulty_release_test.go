//go:build known_failures

package fleet

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// chokingCounter is the counter of a release with a bug: one command, which the old release applies, makes it fail.
type chokingCounter struct{ counter }

func (c *chokingCounter) Apply(batch []*afloat.Command) error {
	for _, cmd := range batch {
		if string(cmd.Data) == "rare" {
			return errors.New("a bug in the new release")
		}
	}
	return c.counter.Apply(batch)
}

// startChoked rolls some of five hosts to a release whose bug then stops their replicas of group 1.
func startChoked(t *testing.T, rolled ...afloat.HostID) (*testFleet, Status) {
	t.Helper()
	f := newFleet(t, 5, 2, 5)
	var faulty atomic.Bool // hosts that start now get the bug
	f.amend = func(kind *afloat.Kind) {
		if faulty.Load() {
			kind.New = func(afloat.GroupID) afloat.StateMachine { return new(chokingCounter) }
		}
	}
	f.up("v1").awaitHealth()
	faulty.Store(true)
	f.must(f.Forward(f.ctx, Rollout{Hosts: rolled}))
	faulty.Store(false)
	f.awaitHealth()
	_, _ = f.agent(1).Host().Group(1).Propose(f.ctx, []byte("rare"))
	return f, f.awaitStatus("the bug has struck", func(st Status) bool {
		stopped := 0
		for _, h := range st.Hosts {
			stopped += h.Replicas.Stopped
		}
		return stopped >= min(len(rolled), 3)
	})
}

// That is what `rollout back` is for.
func TestGoingBackWorksWhenTheNewReleaseHasStoppedReplicas(t *testing.T) {
	for name, rolled := range map[string][]afloat.HostID{"two hosts of five": {4, 5}, "all hosts": {1, 2, 3, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			f, st := startChoked(t, rolled...)
			if err := f.newClient(ClientOptions{Patience: 5 * time.Second}).Back(f.ctx, Rollout{}); err != nil {
				t.Fatalf("every host is up, and status calls the way back %s, but: %v", st.WayBack.State, err)
			}
			f.expectAll("v1", "flat", "any")
		})
	}
}

// The commit cannot be finished, since the group has no leader. And it shuts out the only release that can serve that group.
func TestACommitIsRefusedWhileTheNewReleaseHasStoppedAGroup(t *testing.T) {
	f, _ := startChoked(t, 1, 2, 3, 4, 5)
	plan, err := f.PlanCommit(f.ctx, Rollout{})
	f.must(err)
	outcome := f.newClient(ClientOptions{Patience: 3 * time.Second}).Commit(f.ctx, Rollout{})
	dir, err := f.Directory(f.ctx)
	if f.must(err); dir.Commit != nil {
		t.Fatalf("the dry run showed the blockers %q, and the way back is now closed: %v", plan.Blockers, outcome)
	}
}

// One cell is dead. The other shares no group with it, and holds the directory.
func TestGoingBackIsNotHaltedByAGroupWithoutALeaderInAnotherCell(t *testing.T) {
	f := startFleet(t, 6, 2, 3, "v1")
	f.must(f.Forward(f.ctx, Rollout{}))
	f.stop(4, 5, 6)
	f.awaitStatus("one group has no leader", func(st Status) bool { return st.Groups.Leaderless == 1 })
	outcome := f.newClient(ClientOptions{Patience: 4 * time.Second}).Back(f.ctx, Rollout{})
	st, err := f.Status(f.ctx)
	f.must(err)
	for _, h := range st.Hosts[:3] {
		if h.Release != "v1" {
			t.Fatalf("host %d and all its peers are healthy, but it still runs %s: %v", h.ID, h.Release, outcome)
		}
	}
}
