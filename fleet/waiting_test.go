package fleet

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// After the commit, host 3 comes back from an image of the old release. Status asks for `host accept`, and
// that waits for the host to catch up, which it cannot do on that release.
func TestAcceptingAHostThatTheCommitLeftBehindEnds(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithOneLeftBehind(t)
		f.awaitStatus("host 3 is to be accepted", func(st Status) bool { return len(st.Unaccepted) == 1 && st.Groups.Leaderless == 0 })

		ctx, cancel := context.WithTimeout(f.ctx, 25*time.Second)
		defer cancel()
		err := f.newClient(ClientOptions{Patience: 2 * time.Second}).Accept(ctx, []afloat.HostID{3}, nil)
		if ctx.Err() != nil {
			t.Fatalf("with a patience of 2s it still waits after 25s: %v", err)
		}
	})
}

// A first installation with one slip: the Raft ports of hosts 5 and 6 cannot be reached. Their admin ports answer.
func TestAnInitThatCannotFoundSomeGroupEnds(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 2, 3)
		for _, h := range f.file.Hosts {
			config := f.config(h.ID, "v1")
			if h.ID == 5 || h.ID == 6 {
				config.Listen = net.JoinHostPort(f.ip, "0")
			}
			a, err := Start(config, Options{Cluster: f.file})
			f.must(err)
			f.agents[h.ID] = a
		}
		ctx, cancel := context.WithTimeout(f.ctx, 25*time.Second)
		defer cancel()
		_, err := f.found(ctx, f.newClient(ClientOptions{Patience: 2 * time.Second}))
		if ctx.Err() != nil {
			t.Fatalf("with a patience of 2s it still waits after 25s: %v", err)
		}
	})
}

// bounded returns a context that outlasts any wait of a client with a patience of a second or less.
func (f *testFleet) bounded() context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	f.t.Cleanup(cancel)
	return ctx
}

func TestACommandSaysWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		ctx, stop := context.WithCancelCause(f.bounded())
		defer stop(nil)
		_ = f.newClient(ClientOptions{OnWait: stop}).AddHost(ctx, f.describe(4, "a"), nil)
		f.mustFail(context.Cause(ctx), nil, "host 4 does not answer")
	})
}

func TestABackupOfAHostThatFreezesEnds(t *testing.T) {
	for _, sent := range []string{"", "the beginning"} {
		t.Run(sent, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 1, 1, 1)
				l, err := testenv.Listen(f.file.Hosts[0].Admin)
				f.must(err)
				frozen := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if sent != "" {
						_, _ = io.Copy(w, strings.NewReader(sent))
						_ = http.NewResponseController(w).Flush()
					}
					<-r.Context().Done()
				})}
				go func() { _ = frozen.Serve(l) }()
				defer frozen.Close()
				f.mustFail(f.newClient(ClientOptions{Patience: 100 * time.Millisecond}).Backup(f.bounded(), 1, io.Discard), nil, "nothing has moved")
			})
		})
	}
}

func TestAMigrationOrAVerificationThatStandsStillEnds(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 1, 1, 1, "v2")
		_, err := f.add(1, afloat.RequestID{Client: 1, Seq: 1, Done: 1})
		f.must(err)
		c := f.newClient(ClientOptions{Patience: 100 * time.Millisecond})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path != "/v1/storage" {
				return send()
			}
			const hung = `{"authority": "flat", "mirror": "pebble", "target": "pebble", "stage": "verifying", "done_bytes": 1, "total_bytes": 2}`
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(hung))}, nil
		}}
		f.mustFail(c.Migrate(f.bounded(), 1, "pebble", "", nil), nil, "still verifying", "nothing has moved")
		f.mustFail(c.VerifyStorage(f.bounded(), 1, nil), nil, "still verifying", "nothing has moved")
	})
}

// The driver is blocked on its terminal, and goes on beating.
func TestAPauseThatIsNotHeededEndsAndNamesTheDriver(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		err := f.drive(f.ctx, "stuck", Goal{}, nil, func(context.Context, *driver) error {
			return f.newClient(ClientOptions{Patience: 200 * time.Millisecond}).PauseRollout(f.bounded())
		})
		if f.mustFail(err, nil, "stuck"); errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
	})
}

// hangMirror returns a driver that sees, on host 1, a mirror that gets no further.
func (f *testFleet) hangMirror(status string) *Client {
	c := f.newClient(ClientOptions{Patience: time.Second})
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		if r.URL.Path != "/v1/storage" || r.URL.Host != f.file.Hosts[0].Admin {
			return send()
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(status))}, nil
	}}
	return c
}

func TestARolloutWhoseMirrorStandsStillEnds(t *testing.T) {
	t.Parallel()
	for name, status := range map[string]string{
		"before the switch": `{"authority": "flat", "mirror": "pebble", "target": "pebble", "stage": "copying"}`,
		"after the switch":  `{"authority": "pebble", "mirror": "flat", "stage": "following"}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 3, 1, 3, "v2")
				f.awaitHealth()
				f.mustFail(f.hangMirror(status).Forward(f.bounded(), Rollout{}), nil, "host 1", "nothing has moved")
			})
		})
	}
}

func TestGoingBackPassesOverAHostWhoseMirrorStandsStill(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v2")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "pebble"}}))
		f.awaitHealth()
		var passedOver []string
		driver := f.hangMirror(`{"authority": "pebble", "mirror": "flat", "target": "flat", "stage": "verifying"}`)
		err := driver.Back(f.bounded(), Rollout{OnEvent: func(e Event) {
			if e.Phase == PhasePassedOver {
				passedOver = append(passedOver, e.Detail)
			}
		}})
		if len(passedOver) == 0 || !strings.Contains(passedOver[0], "the mirror of host 1 is still verifying") {
			t.Fatalf("passed over: %q; the outcome is %v", passedOver, err)
		}
		for _, h := range f.awaitHealth().Hosts[1:] {
			if h.Authority != "flat" {
				t.Errorf("host %d has not gone back: %v", h.ID, err)
			}
		}
	})
}

func TestACommitWhoseOldBackendIsNotDeletedEnds(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v2")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.awaitHealth()
		driver := f.hangMirror(`{"authority": "pebble", "stage": "dropping"}`)
		f.mustFail(driver.Commit(f.bounded(), Rollout{}), nil, "the commit stands", "host 1", "nothing has moved")
	})
}

// startWithOneLeftBehind returns a committed fleet whose host 3 runs the old release on an empty disk.
func startWithOneLeftBehind(t *testing.T) *testFleet {
	f := startFleet(t, 3, 1, 3, "v1")
	f.must(f.Forward(f.ctx, Rollout{}))
	f.must(f.Commit(f.ctx, Rollout{}))
	f.stop(3)
	f.wipe(3)
	f.must(f.start(3, "v1"))
	return f
}
