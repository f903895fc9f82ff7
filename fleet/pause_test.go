package fleet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// pausedAtItsSwap returns a client whose command to take the claim is held up until somebody else's pause has succeeded.
func (f *testFleet) pausedAtItsSwap() *Client { return f.pausedAt(opTake) }

// pausedAt returns a client that stands still from when it sends an op, until somebody else's pause has succeeded.
func (f *testFleet) pausedAt(op string) *Client {
	var reached atomic.Bool
	var pause testenv.Once
	return f.clientBehind(30*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		if sends(r, op) || reached.Load() {
			reached.Store(true)
			pause.Do(func() {
				if err := f.PauseRollout(f.ctx); err != nil {
					f.t.Error(err)
				}
			})
		}
		return next.RoundTrip(r)
	})
}

func sends(r *http.Request, op string) bool { return bodyHas(r, `"op":"`+op+`"`) }

func bodyHas(r *http.Request, text string) bool {
	body, _ := r.GetBody()
	sent, _ := io.ReadAll(body)
	return bytes.Contains(sent, []byte(text))
}

func TestAPauseStopsARunThatHasNotTakenTheClaimYet(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		f.mustFail(f.pausedAtItsSwap().Commit(f.ctx, Rollout{}), ErrPaused)

		// The claim now has the mark of that pause.
		commit, err := f.PlanCommit(f.ctx, Rollout{CompareLater: true})
		f.must(err)
		restart, err := f.PlanRestart(f.ctx, Rollout{})
		f.must(err)
		f.must(f.PauseRollout(f.ctx))
		f.mustFail(f.Commit(f.ctx, Rollout{Planned: &commit}), ErrPaused)
		f.mustFail(f.Restart(f.ctx, Rollout{Planned: &restart}), ErrPaused)
		if dir, err := f.Directory(f.ctx); err != nil || dir.Commit != nil || f.restartCount() != 3 {
			t.Fatalf("after %d restarts, the directory is %+v (%v)", f.restartCount(), dir, err)
		}
		f.must(f.Commit(f.ctx, Rollout{}))
	})
}

func TestAPauseStopsACommitThatBeganWhileTheDirectoryDidNotAnswer(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		var answers atomic.Bool
		c := f.clientBehind(30*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			if r.URL.Path == "/v1/directory/head" && !answers.Load() {
				return nil, errors.New("no quorum")
			}
			return next.RoundTrip(r)
		})
		plan, err := c.PlanCommit(f.ctx, Rollout{CompareLater: true})
		f.must(errors.Join(err, f.PauseRollout(f.ctx)))
		answers.Store(true)
		f.mustFail(c.Commit(f.ctx, Rollout{Planned: &plan}), ErrPaused)
	})
}

func TestAPauseThatOvertakesACommitsFirstLookStopsIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		overtake := sync.OnceValue(func() error { return errors.Join(sleep(f.ctx, time.Second), f.PauseRollout(f.ctx)) })
		slow := f.clientBehind(30*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			if r.URL.Path == "/v1/directory/head" && overtake() != nil {
				t.Error(overtake())
			}
			return next.RoundTrip(r)
		})
		f.mustFail(slow.Commit(f.ctx, Rollout{}), ErrPaused)
	})
}

func TestTheFirstPauseOfASilentDriversClaimStopsACommitThatIsHeldUp(t *testing.T) {
	t.Parallel()
	for _, op := range []string{opTake, opCommit} {
		t.Run(op, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 3, 1, 3, "v1")
				f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
				_, err := f.takeClaim(f.ctx, nil, Claim{Driver: "killed", Held: true, Action: actionForward})
				f.must(err)
				outcome := f.pausedAt(op).Commit(f.ctx, Rollout{})
				if dir, err := f.Directory(f.ctx); err != nil || dir.Commit != nil || outcome == nil {
					t.Fatalf("the commit ended with %v, and the directory is %+v (%v)", outcome, dir, err)
				}
			})
		})
	}
}

func TestAnotherDriversClaimDoesNotEraseAPause(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		for _, killed := range []bool{false, true} {
			_, err := f.takeClaim(f.ctx, nil, Claim{Driver: "earlier", Held: killed, Action: actionForward})
			f.must(err)
			plan, err := f.PlanCommit(f.ctx, Rollout{CompareLater: true})
			f.must(errors.Join(err, f.PauseRollout(f.ctx)))
			f.must(f.newClient(ClientOptions{}).drive(f.ctx, "repair", Goal{}, nil, func(context.Context, *driver) error { return nil }))
			f.mustFail(f.Commit(f.ctx, Rollout{Planned: &plan}), ErrRefused, "nothing was changed")
		}
		f.must(f.Commit(f.ctx, Rollout{}))
	})
}

func TestAPauseStopsARecoveryOrARepairUntilItsPointOfNoReturn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{3, 4, 5}}, []afloat.HostID{1, 2, 3}
		f.up("v1").countTo(1)
		f.awaitHealth()
		// marked returns a client whose claim is marked, as by a pause, just after it is taken.
		marked := func() *Client {
			c := f.clientBehind(30*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
				if sends(r, opTake) {
					defer func() { _, _ = f.submit(f.ctx, command{Op: opPause}) }()
				}
				return next.RoundTrip(r)
			})
			c.lease = time.Minute // so no routine beat brings the word
			return c
		}
		f.stop(4, 5)
		recovery := f.planRecovery(1, 4, 5)
		f.must(f.PauseRollout(f.ctx))
		f.mustFail(f.Recover(f.ctx, recovery), ErrPaused)
		f.mustFail(marked().Recover(f.ctx, f.planRecovery(1, 4, 5)), ErrPaused)
		if dir, err := f.Directory(f.ctx); err != nil || len(dir.Recoveries[1]) > 0 {
			t.Fatalf("the directory is %+v (%v)", dir, err)
		}
		f.startOld(4, 5)
		f.awaitHealth()

		f.stop(6)
		repair, err := f.PlanRepair(f.ctx, []afloat.HostID{6})
		f.must(errors.Join(err, f.PauseRollout(f.ctx)))
		f.mustFail(f.Repair(f.ctx, repair, nil), ErrPaused)
		f.mustFail(marked().RemoveHost(f.ctx, 6, nil), ErrPaused)
		f.expectRetired("")
	})
}

func TestGrowthExcludesARolloutAndIsStoppedByAPause(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		other, paused := f.newClient(ClientOptions{}), make(chan error, 1)
		f.mustFail(f.Grow(f.ctx, 2, func(ctx context.Context, isPaused func() error) error {
			f.mustFail(other.Forward(ctx, Rollout{}), ErrClaimed, "grow")
			go func() { paused <- other.PauseRollout(f.ctx) }()
			return retry(ctx, forever, func() error { return cmp.Or(isPaused(), errAgain) })
		}), ErrPaused)
		if f.must(<-paused); len(must(f.Directory(f.ctx)).Groups) != 2 {
			t.Error("no group was added")
		}
	})
}
