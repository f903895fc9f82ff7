package fleet

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAHostThatCrashesBeforeItsOrderIsNotTakenForAFailedRelease(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 4, 5, "v1")
		var once testenv.Once
		var restarted error
		f.must(f.Forward(f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase == PhaseDraining {
				once.Do(func() {
					f.stop(e.Host)
					restarted = f.start(e.Host, "v1")
				})
			}
		}}))
		f.must(restarted)
		f.expectAll("v2", "pebble", "flat")
	})
}

// losingLine loses the first order to restart, and calls meanwhile in its place.
type losingLine struct {
	http.RoundTripper
	lost      atomic.Bool
	meanwhile func()
}

func (l *losingLine) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/restart" && l.lost.CompareAndSwap(false, true) {
		l.meanwhile()
		return nil, errors.New("lost")
	}
	return l.RoundTripper.RoundTrip(r)
}

func TestAnOrderToRestartIsNotRepeatedOnceAPeerHasFailed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 2, 5, "v1")
		f.awaitHealth()
		c := f.newClient(ClientOptions{Patience: 2 * time.Second})
		c.http.Transport = &losingLine{RoundTripper: c.http.Transport, meanwhile: func() { f.stop(4) }}
		f.mustFail(c.Forward(f.ctx, Rollout{}), nil, "host 1 cannot be spared", "host 4")
		if n := f.restartCount(); n != 0 {
			t.Fatalf("%d restarts, want none", n)
		}
		f.must(f.start(4, "v1"))
		f.expectAll("v1", "flat", "") // and not drained
	})
}

func TestADriverThatStallsOverItsLastBeatRunsNoCommand(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		c := f.newClient(ClientOptions{Lease: time.Second})
		var restarting atomic.Bool
		stalled, thaw := make(chan struct{}, 16), make(chan struct{})
		attachCord(c).after = func(r *http.Request) {
			if r.Method == http.MethodPost && r.URL.Path == "/v1/directory" && restarting.Load() {
				stalled <- struct{}{}
				<-thaw
			}
		}
		ran, ended := filepath.Join(f.root, "ran"), make(chan error, 1)
		go func() {
			ended <- c.Forward(f.ctx, Rollout{RestartCommand: ": >'" + ran + "'", OnEvent: func(e Event) {
				restarting.Store(e.Phase == PhaseRestarting)
			}})
		}()
		<-stalled // the regular beat, and the one before the command, both of which the directory has accepted
		<-stalled
		f.must(f.newClient(ClientOptions{Lease: time.Second}).Back(f.ctx, Rollout{}))
		close(thaw)
		f.mustFail(<-ended, ErrSuperseded)
		if _, err := os.Stat(ran); err == nil {
			t.Error("the superseded driver ran its command")
		}
	})
}
