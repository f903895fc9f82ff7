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

// Host 2 reports as ea7e7c7 does. It holds the directory, and would drop the record of the recovery.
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
			resp.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(data, []byte("records_recoveries"), []byte("unknown"))))
			return resp, err
		}}
		words := []string{"host 2", "ea7e7c7", "on f88932a2 first"}
		f.mustFail(c.Recover(f.ctx, plan), ErrRefused, words...)
		if st, err := f.agent(4).Host().Group(1).Status(f.ctx); err != nil || len(st.Members) != 3 {
			t.Fatalf("host 4 has the replica %+v (%v)", st, err)
		}
		f.mustFail(c.Forward(f.ctx, Rollout{}), ErrRefused, words...)
		f.mustFail(c.AddReplica(f.ctx, DirectoryGroup, 4), ErrRefused, words...)
		f.mustFail(c.SafeToStop(f.ctx, afloat.HostID(1)), ErrRefused, words...)
		if st, err := c.Status(f.ctx); err != nil || st.Healthy || !strings.Contains(strings.Join(st.Problems, "\n"), "ea7e7c7") {
			t.Errorf("status has the problems %q (%v)", st.Problems, err)
		}
	})
}
