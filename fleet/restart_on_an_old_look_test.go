//go:build known_failures

package fleet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// brokenPath stands between a driver and the hosts.
type brokenPath func(*http.Request, http.RoundTripper) (*http.Response, error)

type brokenPathTransport struct {
	path brokenPath
	next http.RoundTripper
}

func (b brokenPathTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	return b.path(r, b.next)
}

// clientBehind returns a client with the default timeouts.
func (f *testFleet) clientBehind(patience time.Duration, path brokenPath) *Client {
	c, err := NewClient(f.file, ClientOptions{Patience: patience})
	f.must(err)
	f.t.Cleanup(c.Close)
	c.http.Transport = brokenPathTransport{path, c.http.Transport}
	return c
}

func (f *testFleet) isFor(r *http.Request, id afloat.HostID) bool {
	h, _ := f.file.Host(id)
	return r.URL.Host == h.Admin
}

// A machine without power refuses nothing, so every survey of a rollback waits 5 s for it. The other reports are then 5 s old.
// Host 5 stands for that machine. Host 4 dies just after the last report that it gives.
func TestGoingBackPastASilentHostRestartsNoneOnReportsThatAreSecondsOld(t *testing.T) {
	f := startFleet(t, 5, 1, 5, "v1")
	f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
	for _, id := range []afloat.HostID{5, 1} {
		f.must(f.Drain(f.ctx, id))
	}
	f.must(f.Undrain(f.ctx, 1))
	f.awaitStatus("the groups are led", func(st Status) bool { return st.Groups.Leaderless == 0 })
	before := f.restartCount()

	var drained atomic.Bool
	var dies sync.Once
	var died atomic.Pointer[time.Time]
	c := f.clientBehind(8*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		if f.isFor(r, 5) {
			<-r.Context().Done()
			return nil, r.Context().Err()
		}
		if r.URL.Path == "/v1/restart" && died.Load() != nil {
			t.Errorf("host 5 is silent, host 4 has been down for %s, and host 1 is told to restart: that leaves two replicas of five",
				time.Since(*died.Load()).Round(100*time.Millisecond))
			return nil, final(errors.New("the test has seen enough"))
		}
		resp, err := next.RoundTrip(r)
		if err != nil {
			return nil, err
		}
		if r.URL.Path == "/v1/drain" {
			time.Sleep(time.Second) // the handovers settle
			drained.Store(true)
		}
		if r.URL.Path == "/v1/report" && f.isFor(r, 4) && drained.Load() {
			f.supervised.Go(func() {
				dies.Do(func() {
					time.Sleep(300 * time.Millisecond)
					f.stop(4)
					died.Store(new(time.Now()))
				})
			})
		}
		return resp, nil
	})
	ctx, cancel := context.WithTimeout(f.ctx, 45*time.Second)
	defer cancel()
	err := c.Back(ctx, Rollout{Hosts: []afloat.HostID{1}})
	t.Logf("%d restarts; %v", f.restartCount()-before, err)
}

// Between its last look and the command, the driver has the directory confirm its claim, and waits a whole patience for that.
func TestARestartCommandThatWaitedForTheDirectoryLooksAgainFirst(t *testing.T) {
	f := startFleet(t, 6, 2, 3, "v1")
	f.awaitHealth()
	var cutOff atomic.Bool
	c := f.clientBehind(10*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		if cutOff.Load() && (f.isFor(r, 1) || f.isFor(r, 2) || f.isFor(r, 3)) {
			return nil, errors.New("no route to the directory's cell")
		}
		return next.RoundTrip(r)
	})
	ran := filepath.Join(t.TempDir(), "ran")
	var once sync.Once
	err := c.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{4}, StartTimeout: time.Second, RestartCommand: "touch " + ran, OnEvent: func(e Event) {
		if e.Phase == PhaseRestarting {
			once.Do(func() {
				cutOff.Store(true)
				f.supervised.Go(func() {
					time.Sleep(time.Second)
					f.stop(5)
					time.Sleep(6 * time.Second)
					cutOff.Store(false)
				})
			})
		}
	}})
	if _, missing := os.Stat(ran); missing == nil {
		t.Fatalf("host 5 had been down for 6 s, and the command to restart host 4 was run, which leaves one replica of three: %v", err)
	}
}

// Host 1 comes up on the new release and serves, but the driver cannot reach it. Host 3 dies while the driver waits.
// The hosts that do answer say that the group needs host 1.
func TestAHostThatOnlyTheDriverCannotReachIsNotRestartedWhileItsGroupNeedsIt(t *testing.T) {
	f := startFleet(t, 3, 1, 3, "v1")
	f.awaitHealth()
	var cutOff atomic.Bool
	c := f.clientBehind(2*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		if cutOff.Load() && f.isFor(r, 1) {
			return nil, errors.New("no route to host 1")
		}
		resp, err := next.RoundTrip(r)
		if err == nil { // so that no reply is half read when its host stops
			body, _ := io.ReadAll(resp.Body)
			err, resp.Body = resp.Body.Close(), io.NopCloser(bytes.NewReader(body))
		}
		return resp, err
	})
	commands := t.TempDir()
	ran := func(release string) bool { _, err := os.Stat(filepath.Join(commands, release)); return err == nil }
	served := make(chan error, 1)
	f.supervised.Go(func() {
		for !ran("v2") && sleep(f.ctx, 10*time.Millisecond) == nil {
		}
		cutOff.Store(true)
		f.stop(1)
		err := f.start(1, "v2")
		time.Sleep(2 * time.Second)
		f.stop(3)
		if err == nil {
			_, err = f.add(1, afloat.RequestID{Client: 1, Seq: 1, Done: 1})
		}
		served <- err
	})
	err := c.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}, StartTimeout: 8 * time.Second, RestartCommand: "touch " + commands + "/{{.Release}}"})
	f.must(<-served)
	if ran("v1") {
		t.Fatalf("hosts 1 and 2 were serving without host 3, and the command to restart host 1 was run: %v", err)
	}
}
