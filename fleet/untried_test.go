package fleet

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestStatusNeverPassesOverAnIdleLinkThatHasFailed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithHole(t, 1400) // its last trial is older than lately
		st, err := f.Status(f.ctx)
		f.must(err)
		if said := strings.Join(append(st.Problems, st.Unknown...), ";"); !strings.Contains(said, "hosts 2 and 3") {
			t.Fatalf("the first status after the fault says only %q", said)
		}
		f.awaitStatus("the link is known to be cut", func(st Status) bool { return !st.Healthy && len(st.Unknown) == 0 })
	})
}

// withoutLinkChecks loses the requests to try links.
type withoutLinkChecks struct{ http.RoundTripper }

func (w withoutLinkChecks) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/links" {
		return nil, net.ErrClosed
	}
	return w.RoundTripper.RoundTrip(r)
}

func TestTheWayBackIsUnknownUntilTheLinksThatItNeedsAreTried(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.awaitStatus("all is known", func(st Status) bool { return st.Healthy && st.WayBack.State == WayBackOpen && len(st.Unknown) == 0 })
		c := f.newClient(ClientOptions{})
		c.http.Transport = withoutLinkChecks{c.http.Transport}
		st, err := c.Status(f.ctx)
		f.must(err)
		needs := strings.Join(st.WayBack.Needs, ";")
		if st.WayBack.State == WayBackOpen || !strings.Contains(needs, "needs links") || !strings.Contains(needs, "the directory has not lately") || len(st.Unknown) != 2 {
			t.Errorf("the way back is %+v, and unknown is %q", st.WayBack, st.Unknown)
		}
	})
}

func TestAHostSaysAtOnceThatItDoesNotReachTheDirectory(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 2, 1, 1)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{2}}, []afloat.HostID{1}
		f.up("v1")
		f.stop(1)
		if !f.checkLinks(f.ctx, f.file.Hosts[1], nil, true).NoDirectory {
			t.Error("host 2 claims to reach the directory")
		}
		f.must(f.start(1, "v1"))
		f.awaitStatus("host 2 reaches the directory", func(Status) bool { return !f.checkLinks(f.ctx, f.file.Hosts[1], nil, true).NoDirectory })
	})
}
