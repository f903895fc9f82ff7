package fleet

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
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
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f, st := startChoked(t, rolled...)
				if err := f.newClient(ClientOptions{Patience: 5 * time.Second}).Back(f.ctx, Rollout{}); err != nil {
					t.Fatalf("every host is up, and status calls the way back %s, but: %v", st.WayBack.State, err)
				}
				f.expectAll("v1", "flat", "any")
			})
		})
	}
}

// One cell is dead. The other shares no group with it, and holds the directory.
func TestGoingBackIsNotHaltedByAGroupWithoutALeaderInAnotherCell(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

// expectCount fails unless group 1 serves, and has applied so many commands.
func (f *testFleet) expectCount(want uint64) {
	f.t.Helper()
	if n, err := f.count(1); err != nil || n != want {
		f.t.Fatalf("group 1 reads %d, %v; want %d", n, err, want)
	}
}

func TestGoingForwardToAMendedReleaseGetsPastTheReplicasThatHaveStopped(t *testing.T) {
	for name, rolled := range map[string][]afloat.HostID{"two hosts of five": {4, 5}, "all hosts": {1, 2, 3, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f, _ := startChoked(t, rolled...)
				mended := Rollout{To: Goal{"v2.1", "pebble"}, Soak: 10 * time.Millisecond}
				if plan, err := f.PlanForward(f.ctx, mended); err != nil || !strings.Contains(plan.String(), "(canary)") {
					t.Fatalf("the plan is %v, %v", plan, err)
				}
				f.must(f.newClient(ClientOptions{Patience: 6 * time.Second}).Forward(f.ctx, mended))
				f.expectAll("v2.1", "pebble", "flat")
				f.expectCount(1)
			})
		})
	}
}

func TestARestartGetsPastAGroupThatHasStopped(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, _ := startChoked(t, 1, 2, 3, 4, 5)
		f.must(f.newClient(ClientOptions{Patience: 6 * time.Second}).Restart(f.ctx, Rollout{}))
		f.expectAll("v2", "pebble", "flat")
		f.expectCount(1)
	})
}

// No replica ever takes over from the leader, so its drain must not wait for one.
func TestARestartGetsPastAGroupThatItDoesNotMend(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.amend = func(kind *afloat.Kind) {
			kind.New = func(afloat.GroupID) afloat.StateMachine { return new(chokingCounter) }
		}
		f.up("v2").awaitHealth()
		_, _ = f.agent(1).Host().Group(1).Propose(f.ctx, []byte("rare"))
		f.awaitStatus("status names the remedy", func(st Status) bool {
			return strings.Contains(st.Next, "stopped on its leader, and no replica can take over: group 1")
		})
		f.must(f.newClient(ClientOptions{Patience: 5 * time.Second}).Restart(f.ctx, Rollout{}))
		if n := f.restartCount(); n != 3 {
			t.Errorf("%d restarts, want three", n)
		}
	})
}

func TestAReleaseThatHasStoppedReplicasIsRolledNoFurther(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, _ := startChoked(t, 4, 5)
		before := f.restartCount()
		f.mustFail(f.newClient(ClientOptions{Patience: 3 * time.Second}).Forward(f.ctx, Rollout{}), nil, "cannot be spared", "has stopped its replica")
		if n := f.restartCount() - before; n > 0 {
			t.Errorf("%d more hosts were restarted on it", n)
		}
	})
}

// The plan was clear, since the bug strikes only once the run has begun.
func TestAReleaseThatStopsReplicasDuringItsRolloutIsRolledNoFurther(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 2, 5)
		f.amend = func(kind *afloat.Kind) {
			if f.restartCount() > 0 {
				kind.New = func(afloat.GroupID) afloat.StateMachine { return new(chokingCounter) }
			}
		}
		f.up("v1").awaitHealth()
		err := f.newClient(ClientOptions{Patience: 3 * time.Second}).Forward(f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase == PhaseWave && e.Wave == 3 {
				_, _ = f.agent(5).Host().Group(1).Propose(f.ctx, []byte("rare"))
				f.awaitStatus("the bug has struck", func(st Status) bool { return st.Hosts[0].Replicas.Stopped+st.Hosts[1].Replicas.Stopped == 2 })
			}
		}})
		if f.mustFail(err, nil, "host 3 cannot be spared", "has stopped its replica"); f.restartCount() != 2 {
			t.Errorf("%d hosts were restarted on it, want 2", f.restartCount())
		}
	})
}

// Host 1 alone serves group 1, on the votes of the four replicas that have stopped.
func TestGoingBackRestartsTheLastFitVoterOnlyOnceAnotherIsFit(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 2, 5)
		f.amend = func(kind *afloat.Kind) { // the bug is in what is started after host 1's turn
			if n := f.restartCount(); n >= 2 && n <= 5 {
				kind.New = func(afloat.GroupID) afloat.StateMachine { return new(chokingCounter) }
			}
		}
		f.up("v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.leadFrom(1)
		_, err := f.agent(1).Host().Group(1).Propose(f.ctx, []byte("rare"))
		f.must(err)
		f.awaitStatus("the bug has struck", func(st Status) bool { return st.Hosts[4].Replicas.Stopped > 0 })
		c := f.newClient(ClientOptions{Patience: 4 * time.Second})
		f.mustFail(c.Back(f.ctx, Rollout{Hosts: []afloat.HostID{1}}), nil, "host 1 cannot be spared")
		f.must(c.Back(f.ctx, Rollout{}))
		f.expectAll("v1", "flat", "any")
		f.expectCount(1)
	})
}

// hangingCounter is the counter of a release that does not return from one command, while the test runs.
type hangingCounter struct {
	counter
	hang func()
}

func (c *hangingCounter) Apply(batch []*afloat.Command) error {
	if string(batch[len(batch)-1].Data) == "rare" {
		c.hang()
	}
	return c.counter.Apply(batch)
}

// No replica says that it has stopped, and the leader, host 1, cannot hand over. Once that is back, it serves the group.
func TestGoingBackWorksWhenTheNewReleaseHangsInAGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		var hung atomic.Int32
		f.amend = func(kind *afloat.Kind) {
			if n := f.restartCount(); n >= 1 && n <= 3 { // the three starts on the way forward
				kind.New = func(afloat.GroupID) afloat.StateMachine {
					return &hangingCounter{hang: func() { hung.Add(1); <-f.ctx.Done() }}
				}
			}
		}
		f.up("v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.leadFrom(1)
		group := f.agent(1).Host().Group(1)
		f.supervised.Go(func() { _, _ = group.Propose(f.ctx, []byte("rare")) })
		f.awaitStatus("the bug has struck", func(st Status) bool { return hung.Load() == 3 && st.Groups.Degraded == 1 })
		f.must(f.newClient(ClientOptions{Patience: 6 * time.Second}).Back(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
		f.must(retry(f.ctx, forever, func() error { _, err := f.agent(1).Host().Group(1).Propose(f.ctx, []byte("+")); return err }))
	})
}
