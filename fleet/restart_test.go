package fleet

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAHostThatCrashesBeforeItsOrderIsNotTakenForAFailedRelease(t *testing.T) {
	f := startFleet(t, 5, 4, 5, "v1")
	var once sync.Once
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
}
