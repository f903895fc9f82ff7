package fleet

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The driver prints "restarting" after its last check, and before its order. That blocks for as long as its terminal or its pipe does,
// and a suspended driver stalls there too. Nobody takes the claim meanwhile, so the order is still obeyed.
func TestADriverThatStallsAfterItsLastCheckLooksAgainBeforeItRestartsAHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.awaitHealth()
		var stall testenv.Once
		err := f.newClient(ClientOptions{Patience: 2 * time.Second}).Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}, StartTimeout: 5 * time.Second,
			OnEvent: func(e Event) {
				if e.Phase == PhaseRestarting {
					stall.Do(func() {
						f.stop(3)
						time.Sleep(6 * time.Second)
					})
				}
			}})
		if f.restartCount() > 0 || err == nil || errors.Is(err, errNotUp) {
			t.Fatalf("host 3 had been down for 6 s, and host 1 was restarted %d times, which left one replica of three: %v", f.restartCount(), err)
		}
	})
}

// The order has left the driver, and waits in the network.
func TestAHostRefusesAnOrderToRestartThatWasLongOnItsWay(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.awaitHealth()
		c := f.newClient(ClientOptions{Patience: 2 * time.Second})
		var delay testenv.Once
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/restart" {
				delay.Do(func() {
					f.stop(3)
					time.Sleep(6 * time.Second)
				})
			}
			return send()
		}}
		f.mustFail(c.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}, StartTimeout: 20 * time.Second}), nil, "host 1 cannot be spared", "host 3")
		if n := f.restartCount(); n > 0 {
			t.Fatalf("host 3 had been down for 6 s, and host 1 was restarted %d times", n)
		}
	})
}

// Host 3 dies after its report, while the driver waits for that of host 2.
func TestASlowReportDoesNotLetARestartRestOnTheEarlierOnes(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.leadFrom(3)
		c := f.newClient(ClientOptions{Patience: 2 * time.Second})
		var drained atomic.Bool
		var delay testenv.Once
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			resp, err := send()
			if r.URL.Path == "/v1/drain" {
				drained.Store(true)
			}
			if r.URL.Path == "/v1/report" && f.isFor(r, 2) && drained.Load() {
				delay.Do(func() {
					time.Sleep(500 * time.Millisecond)
					f.stop(3)
					time.Sleep(4 * time.Second)
				})
			}
			return resp, err
		}}
		ran := filepath.Join(t.TempDir(), "ran")
		err := c.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}, StartTimeout: time.Second, RestartCommand: "touch " + ran})
		if _, missing := os.Stat(ran); missing == nil {
			t.Fatalf("host 3 had been down for 4 s, and the command to restart host 1 was run: %v", err)
		}
	})
}
