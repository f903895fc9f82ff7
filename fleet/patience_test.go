package fleet

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// meddler stands between a client and the hosts. send passes the request on.
type meddler struct {
	http.RoundTripper
	meddle func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error)
}

func (m meddler) RoundTrip(r *http.Request) (*http.Response, error) {
	return m.meddle(r, func() (*http.Response, error) { return m.RoundTripper.RoundTrip(r) })
}

func (f *testFleet) reboot(id afloat.HostID, release string) {
	f.stop(id)
	if err := f.start(id, release); err != nil {
		f.t.Error(err)
	}
}

// Host 1 is the canary. It has not remembered the new release yet, so it comes back on the old one.
func TestAHostThatCrashesAtAnyStepIsTakenThroughAgain(t *testing.T) {
	for _, path := range []string{"/v1/drain", "/v1/restart", "/v1/storage/migrate"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 3, 2, 3, "v1")
				verify := f.write()
				c := f.newClient(ClientOptions{})
				var crash testenv.Once
				c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
					if r.URL.Path == path {
						crash.Do(func() { f.reboot(1, "v1") })
					}
					return send()
				}}
				f.must(c.Forward(f.ctx, Rollout{}))
				f.expectAll("v2", "pebble", "flat")
				verify()
			})
		})
	}
}

func TestAHostThatCrashesAtEveryOrderHaltsTheRollout(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/restart" {
				f.reboot(1, "v1")
			}
			return send()
		}}
		f.mustFail(c.Forward(f.ctx, Rollout{}), nil, "host 1", "came back on v1")
		f.expectAll("v1", "flat", "")
	})
}

// Every answer takes longer than a host may take before status counts it as down.
func TestADriverWaitsForHostsThatAnswerSlowly(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.file.Backend = "pebble"
		f.up("v2")
		c := f.newClient(ClientOptions{})
		_, err := c.Directory(f.ctx)
		f.must(err)
		c.timeout = 20 * time.Millisecond
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if err := sleep(r.Context(), 2*c.timeout); err != nil {
				return nil, err
			}
			return send()
		}}
		f.must(c.Forward(f.ctx, Rollout{From: Goal{"v2", "pebble"}, To: Goal{"v2", "flat"}}))
		f.must(c.Forward(f.ctx, Rollout{To: Goal{Backend: "pebble"}}))
		f.must(c.Commit(f.ctx, Rollout{}))
		f.expectCommitted()
	})
}

// Each look at the fleet misses one leader, as when leadership is on the move somewhere at all times.
func TestARolloutBeginsThoughNoOneLookFindsEveryLeader(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 6, 3, "v2")
		f.awaitStatus("every host leads", func(st Status) bool { return st.Healthy && st.Groups.Displaced == 0 })
		c := f.newClient(ClientOptions{})
		var begun atomic.Bool
		var looks [3]atomic.Int32
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			i := slices.IndexFunc(f.file.Hosts, func(h Host) bool { return h.Admin == r.URL.Host })
			if r.URL.Path == "/v1/report" && !begun.Load() && int(looks[i].Add(1))%len(looks) == i {
				return nil, errors.New("lost")
			}
			return send()
		}}
		f.must(c.Forward(f.ctx, Rollout{OnEvent: func(Event) { begun.Store(true) }}))
		f.expectAll("v2", "pebble", "flat")
	})
}

func TestOnlyATroubleThatLastsInOneGroupIsOverdue(t *testing.T) {
	const patience = 30 * time.Second
	groups, l, start := []Placement{{Group: 1}, {Group: 2}}, lapses{}, time.Now()
	look := func(after time.Duration, troubled afloat.GroupID) error {
		return l.overdue(start.Add(after), patience, groups, func(some []Placement) error {
			if slices.ContainsFunc(some, func(p Placement) bool { return p.Group == troubled }) {
				return errors.New(groupName(troubled))
			}
			return nil
		})
	}
	for i, troubled := range []afloat.GroupID{1, 1, 2, 2, 1, 1, 2, 2} { // never all whole at once
		if err := look(time.Duration(i)*patience/2, troubled); err != nil {
			t.Fatalf("look %d: %v", i, err)
		}
	}
	mustFail(t, look(4*patience, 2), nil, "group 2")
}

func TestACopyThatEndsDoesNotExcuseALostSpare(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v2")
		f.awaitHealth()
		c := f.newClient(ClientOptions{Patience: 2 * time.Second})
		var stopped atomic.Bool
		goOn := sync.OnceFunc(f.slow.Unlock)
		defer goOn()
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/report" && stopped.Load() {
				goOn()
			}
			return send()
		}}
		f.slow.Lock()
		f.mustFail(c.Forward(f.ctx, Rollout{OnEvent: func(e Event) {
			if e.Phase == PhaseCopying || e.Phase == PhaseVerifying {
				f.stop(3)
				stopped.Store(true)
			}
		}}), nil, "lost its spare replica", "host 3")
		if st := f.agent(2).Host().Storage().Status(); st.Authority != "flat" || st.Mirror != "" {
			t.Errorf("the rollout went on to host 2: %+v", st)
		}
	})
}
