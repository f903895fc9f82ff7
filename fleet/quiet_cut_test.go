package fleet

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// holedConn carries nothing more in either direction once it has lost some bytes, as with TCP.
type holedConn struct {
	net.Conn
	passes *atomic.Int64 // the most bytes that get through at once
	stuck  atomic.Bool
}

func (c *holedConn) loses(n int) bool {
	if int64(n) > c.passes.Load() {
		c.stuck.Store(true)
	}
	return c.stuck.Load()
}

func (c *holedConn) Write(p []byte) (int, error) {
	if c.loses(len(p)) {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *holedConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.loses(n) {
			return n, err
		}
	}
}

// startWithHole returns a fleet that host 1 leads. The link between hosts 2 and 3 has long carried no message, and now passes only so many bytes at once.
func startWithHole(t *testing.T, bytes int64) *testFleet {
	f := newFleet(t, 3, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
	f.up("v1")
	f.stop(2, 3)
	var passes atomic.Int64
	passes.Store(1 << 30)
	for id, other := range map[afloat.HostID]afloat.HostID{2: 3, 3: 2} {
		config := f.config(id, "v1")
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := testenv.Dial(ctx, address)
			if h, _ := f.file.Host(other); err == nil && address == h.Raft {
				conn = &holedConn{Conn: conn, passes: &passes}
			}
			return conn, err
		}
		a, err := Start(config, Options{Cluster: f.file})
		f.must(err)
		f.agents[id] = a
	}
	f.awaitStatus("host 1 leads", func(st Status) bool { return st.Healthy && st.Hosts[0].Replicas.Leading == 2 })
	f.must(sleep(f.ctx, 5*time.Second)) // after which the transport's watchdog no longer listens
	passes.Store(bytes)
	return f
}

func TestALinkBetweenFollowersThatDropsEverythingInSilenceIsAProblem(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithHole(t, 0)
		f.awaitStatus("the cut link is a problem", func(st Status) bool {
			return strings.Contains(strings.Join(st.Problems, ";"), "not connected to each other: hosts 2 and 3")
		})
		f.mustFail(f.SafeToStop(f.ctx, 1), nil, "host 1 cannot be spared")
	})
}

func TestSafeToStopDoesNotCountOnAnIdleLinkThatLosesLargePackets(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithHole(t, 1400)
		f.must(sleep(f.ctx, 15*time.Second))
		f.mustFail(f.SafeToStop(f.ctx, 1), nil, "host 1 cannot be spared")
	})
}

func TestStatusNoticesAnIdleLinkThatLosesLargePackets(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := startWithHole(t, 1400)
		f.must(sleep(f.ctx, 30*time.Second))
		if st, err := f.Status(f.ctx); err != nil || st.Healthy {
			t.Errorf("status calls the fleet healthy (%v)", err)
		}
	})
}

func TestSafeToStopDoesNotCountOnAPeerThatWasNotTried(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.awaitHealth()
		c := f.newClient(ClientOptions{})
		c.http.Transport = withoutProbes{c.http.Transport}
		f.mustFail(c.SafeToStop(f.ctx, 1), nil, "it was not tried")
	})
}

// withoutProbes loses the orders to try a disk and links.
type withoutProbes struct{ http.RoundTripper }

func (w withoutProbes) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/storage/probe" {
		return nil, net.ErrClosed
	}
	return w.RoundTripper.RoundTrip(r)
}

func TestAHostThatLosesALinkWhichItsGroupsNeedIsNoLongerReady(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithHole(t, 0)
		f.agent(2).readiness.countedOn.Store(new([]afloat.HostID)) // as after a probe from before the cut
		f.awaitStatus("host 2 is not ready", func(Status) bool {
			err := f.agent(2).Ready(f.ctx)
			return err != nil && strings.Contains(err.Error(), "not connected to host 3")
		})
	})
}
