package fleet

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// pausedAtItsSwap returns a client whose command to take the claim is held up until somebody else's pause has succeeded.
func (f *testFleet) pausedAtItsSwap() *Client {
	pause := sync.OnceValue(func() error { return f.PauseRollout(f.ctx) })
	return f.clientBehind(30*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		body, _ := r.GetBody()
		if sent, _ := io.ReadAll(body); bytes.Contains(sent, []byte(`"op":"take"`)) {
			if err := pause(); err != nil {
				f.t.Error(err)
			}
		}
		return next.RoundTrip(r)
	})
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
