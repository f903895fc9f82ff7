package fleet

import (
	"context"
	"errors"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// hiddenFrom returns a client that cannot reach one host, which goes on serving.
func (f *testFleet) hiddenFrom(id afloat.HostID) *Client {
	c := f.newClient(ClientOptions{Patience: 2 * time.Second})
	h, _ := f.file.Host(id)
	c.http.Transport = withoutRoute{h.Admin, c.http.Transport}
	return c
}

type withoutRoute struct {
	to   string
	next http.RoundTripper
}

func (w withoutRoute) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == w.to {
		return nil, errors.New("no route")
	}
	return w.next.RoundTrip(r)
}

// leadFrom returns once one host leads all its groups, and is preferred in them.
func (f *testFleet) leadFrom(id afloat.HostID) {
	dir, err := f.Directory(f.ctx)
	f.must(err)
	for _, p := range dir.HeldBy(id) {
		f.must(retry(f.ctx, forever, func() error { return f.Transfer(f.ctx, p.Group, id) }))
	}
	f.awaitHealth()
}

// A group whose leader is out of the driver's reach must not be taken for one that has none.
func TestGoingBackRestartsNoHostThatALeaderOutOfReachNeeds(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 2, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.leadFrom(4)
		f.stop(5)
		before := f.restartCount()
		err := f.hiddenFrom(4).Back(f.ctx, Rollout{Hosts: []afloat.HostID{6}, StartTimeout: 5 * time.Second})
		if f.restartCount() > before {
			t.Fatalf("hosts 4 and 6 were serving without host 5, and host 6 was restarted: %v", err)
		}
	})
}

// If host 4 were dead, the other cell would go back. It is only out of the driver's reach, and every group has a leader.
func TestAHostThatTheDriverCannotReachKeepsNoOtherCellFromGoingBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 2, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.leadFrom(4)
		err := f.hiddenFrom(4).Back(f.ctx, Rollout{})
		for id := afloat.HostID(1); id <= 3; id++ {
			if r, _ := f.Report(f.ctx, id); r.Release != "v1" {
				t.Fatalf("host %d shares no group with host 4, and is still on %s: %v", id, r.Release, err)
			}
		}
	})
}

// Host 5 leads every group, so no report says which voters are fit. The other four are a majority with one to spare.
func TestThePeersOfALeaderThatTheDriverCannotReachGoBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 2, 5, "v1")
		verify := f.write()
		f.must(f.Forward(f.ctx, Rollout{}))
		f.leadFrom(5)
		c := f.hiddenFrom(5)
		c.patience = 5 * time.Second
		f.mustFail(c.Back(f.ctx, Rollout{}), nil, "every host is back but host 5.")
		verify()
	})
}

// Host 5 answers, but its report always comes too late for a restart to rest on the others' any more.
func TestAHostThatIsSlowToReportKeepsNoPeerFromGoingBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 1, 5, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		f.leadFrom(1)
		c := f.clientBehind(8*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			if f.isFor(r, 5) && r.URL.Path == "/v1/report" {
				if err := sleep(r.Context(), freshLook+freshLook/8); err != nil {
					return nil, err
				}
			}
			return next.RoundTrip(r)
		})
		f.must(c.Back(f.ctx, Rollout{Hosts: []afloat.HostID{4}}))
	})
}

// A move that was cut off has left hosts 7 and 8 with votes that the directory does not place. Host 7 leads, out of the driver's reach.
func TestAVoterThatTheDirectoryDoesNotPlaceIsNotSparedWhileItsLeaderIsOutOfReach(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 2, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		f.join(7, "a", "v2")
		f.join(8, "b", "v2")
		f.awaitStatus("both have enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 8 })
		f.accept(7, 8)
		atLeader := func(what string, o order) {
			f.must(retry(f.ctx, forever, func() error {
				st, err := f.leaderOf(f.ctx, 2, []afloat.HostID{4, 7, 8})
				if err != nil {
					return err
				}
				return f.order(f.ctx, st.Leader, what, o)
			}))
		}
		for _, id := range []afloat.HostID{7, 8} {
			atLeader("group/change", order{Group: 2, Add: []afloat.HostID{id}, Promote: []afloat.HostID{id}})
		}
		for _, id := range []afloat.HostID{5, 6} { // they answer the driver, and reach no peer
			f.stop(id)
			config := f.config(id, "v2")
			config.Listen = net.JoinHostPort(f.ip, "0")
			config.Dial = func(context.Context, string) (net.Conn, error) { return nil, errors.New("no route") }
			a, err := Start(config, Options{Cluster: f.file})
			f.must(err)
			f.mu.Lock()
			f.agents[id] = a
			f.mu.Unlock()
		}
		f.must(f.Drain(f.ctx, 4)) // so that leadership does not return there
		atLeader("group/transfer", order{Group: 2, To: 7})

		c := f.newClient(ClientOptions{Patience: 2 * time.Second})
		c.http.Transport = withoutRoute{f.agent(7).Self().Admin, c.http.Transport}
		if c.SafeToStop(f.ctx, 8) == nil {
			t.Error("host 8 is called safe to stop")
		}
		before := f.restartCount()
		err := c.Back(f.ctx, Rollout{Hosts: []afloat.HostID{8}, StartTimeout: 5 * time.Second})
		if f.restartCount() > before {
			t.Fatalf("hosts 4, 7 and 8 were serving without 5 and 6, and host 8 was restarted: %v", err)
		}
	})
}
