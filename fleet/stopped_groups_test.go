package fleet

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// strictCounter is the fix for a chokingCounter. It ignores the command that failed, and also one that used to count.
type strictCounter struct{ counter }

func (c *strictCounter) Apply(batch []*afloat.Command) error {
	return c.counter.Apply(slices.DeleteFunc(slices.Clone(batch), func(cmd *afloat.Command) bool { return string(cmd.Data) != "+" }))
}

// unsavableCounter is a chokingCounter that cannot store its state.
type unsavableCounter struct{ chokingCounter }

func (*unsavableCounter) Snapshot(afloat.Point) func(io.Writer) error {
	return func(io.Writer) error { return errors.New("another bug") }
}

// startStopped returns a fleet whose group 1 has counted 20 commands that the release v2.1 would ignore, and has then stopped.
func startStopped(t *testing.T, faulty func() afloat.StateMachine) *testFleet {
	t.Helper()
	f := newFleet(t, 3, 2, 3)
	f.amendRelease = map[string]func(*afloat.Kind){
		"v2": func(kind *afloat.Kind) { kind.New = func(afloat.GroupID) afloat.StateMachine { return faulty() } },
		"v2.1": func(kind *afloat.Kind) {
			kind.New = func(afloat.GroupID) afloat.StateMachine { return new(strictCounter) }
		},
	}
	f.up("v2").awaitHealth()
	group := f.agent(1).Host().Group(1)
	for range 20 {
		_, err := group.Propose(f.ctx, []byte("common"))
		f.must(err)
	}
	_, _ = group.Propose(f.ctx, []byte("rare"))
	f.awaitStatus("the group has stopped", func(st Status) bool {
		return !slices.ContainsFunc(st.Hosts, func(h HostStatus) bool { return h.Replicas.Stopped == 0 })
	})
	return f
}

func TestTheFixForAStoppedGroupRunsNoAnsweredCommandAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startStopped(t, func() afloat.StateMachine { return new(chokingCounter) })
		f.must(f.newClient(ClientOptions{Patience: 6 * time.Second}).Forward(f.ctx, Rollout{To: Goal{"v2.1", "flat"}}))
		f.expectCount(20)
	})
}

func TestAStoppedGroupWhoseStateIsNotStoredGetsANewBuildOnlyByAFlag(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startStopped(t, func() afloat.StateMachine { return new(unsavableCounter) })
		c, fix := f.newClient(ClientOptions{Patience: 6 * time.Second}), Rollout{To: Goal{"v2.1", "flat"}}
		if f.mustFail(c.Forward(f.ctx, fix), nil, "group 1 has stopped or hangs", "--no-compare"); f.restartCount() > 0 {
			t.Fatalf("%d hosts were restarted", f.restartCount())
		}
		s, restart := must(f.surveyAll(f.ctx)), course{action: actionRestart}
		if found := s.uncheckedReplays(restart, Rollout{}); len(found) > 0 {
			t.Fatalf("a restart on the same build meets %v", found)
		}
		if s.reports[1].Replaced = []string{"v2"}; len(s.uncheckedReplays(restart, Rollout{})) != 1 {
			t.Fatal("nothing stops a restart on a file that was replaced")
		}
		fix.NoCompare = true
		f.must(c.Forward(f.ctx, fix))
		f.expectCount(0)
	})
}

func TestAGroupThatHangsGetsANewBuildOnlyByAFlag(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": func(kind *afloat.Kind) {
			kind.New = func(afloat.GroupID) afloat.StateMachine { return &hangingCounter{hang: func() { <-f.ctx.Done() }} }
		}}
		f.up("v2").awaitHealth()
		group := f.agent(1).Host().Group(1)
		f.supervised.Go(func() { _, _ = group.Propose(f.ctx, []byte("rare")) })
		f.must(retry(f.ctx, forever, func() error {
			if s, err := f.surveyAll(f.ctx); err != nil || s.leads[1] == nil || len(s.leads[1].Unhealthy) < 3 {
				return errors.New("some replica still counts as healthy")
			}
			return nil
		}))
		err := f.newClient(ClientOptions{Patience: 4 * time.Second}).Forward(f.ctx, Rollout{To: Goal{"v2.1", "flat"}})
		f.mustFail(err, nil, "group 1 has stopped or hangs", "--no-compare")
	})
}
