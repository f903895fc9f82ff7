package fleet

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 2 reports as 93481c62 does.
func TestAHostFromBeforeTheOldestSupportedBuildIsRefusedByName(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithoutMajority(t)
		plan := f.planRecovery(1, 5, 6)
		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			resp, err := send()
			if err != nil || r.URL.Path != "/v1/report" || !f.isFor(r, 2) {
				return resp, err
			}
			data, err := io.ReadAll(resp.Body)
			err = errors.Join(err, resp.Body.Close())
			resp.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(data, []byte(`"self"`), []byte(`"unknown"`))))
			return resp, err
		}}
		words := []string{"host 2", "before 4e5f285d", "on 4e5f285d first"}
		f.mustFail(c.Recover(f.ctx, plan), ErrRefused, words...)
		if st, err := f.agent(4).Host().Group(1).Status(f.ctx); err != nil || len(st.Members) != 3 {
			t.Fatalf("host 4 has the replica %+v (%v)", st, err)
		}
		f.mustFail(c.Forward(f.ctx, Rollout{}), ErrRefused, words...)
		f.mustFail(c.AddReplica(f.ctx, DirectoryGroup, 4), ErrRefused, words...)
		f.mustFail(c.SafeToStop(f.ctx, afloat.HostID(1)), ErrRefused, words...)
		if st, err := c.Status(f.ctx); err != nil || st.Healthy || !strings.Contains(strings.Join(st.Problems, "\n"), "before 4e5f285d") {
			t.Errorf("status has the problems %q (%v)", st.Problems, err)
		}
	})
}

func TestNoHostIsTakenBackToABuildThatItsPeersWouldRefuse(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.programs, f.tellsNames = map[string]installed{"v1": {release: "v1", build: "93481c6"}, "v2": {release: "v2", build: "abcdef0"}}, true
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		if way := f.awaitHealth().WayBack; way.State != WayBackBlocked || !strings.Contains(strings.Join(way.Needs, "; "), "before 4e5f285d") {
			t.Errorf("the way back is %v", way)
		}
		f.mustFail(f.Back(f.ctx, Rollout{}), ErrRefused, "before 4e5f285d")
		f.expectAll("v2", "flat", "")
	})
}
