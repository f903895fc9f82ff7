package fleet

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The controller is shown a switch that has much left to read, and goes on until the test ends it.
func TestASwitchBackIsHurriedOnlyWhileItsHostLeadsNothingAndCanBeSpared(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		const leads, both, needed, spare, over = 0, 1, 2, 3, 4
		var state, looks, hurried atomic.Int32
		var switching atomic.Pointer[string]
		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			resp, err := send()
			if r.URL.Path == "/v1/storage/hurry" && err == nil && resp.StatusCode == http.StatusOK {
				hurried.Add(1)
			}
			return resp, err
		}}
		amendReplies(c, "/v1/storage", func(from string, st *afloat.StorageStatus) {
			if switching.CompareAndSwap(nil, &from); state.Load() != over {
				st.Authority, st.Target, st.TotalBytes, st.DoneBytes = "pebble", "flat", 1<<30, int64(looks.Load())
			}
		})
		amendReplies(c, "/v1/report", func(from string, r *Report) {
			switch host, now := switching.Load(), state.Load(); {
			case host == nil || now == over:
			case from != *host:
				r.Replicas.Draining = now == both || now == needed
			case now <= both:
				r.Replicas.Leading = 1
				looks.Add(1)
			default:
				r.Replicas.Leading = 0
				looks.Add(1)
			}
		})
		ended := make(chan error, 1)
		go func() { ended <- c.Back(f.ctx, Rollout{}) }()
		awaitLooks := func() {
			before := looks.Load()
			f.awaitStatus("the controller has looked at the host", func(Status) bool { return looks.Load() >= before+3 })
		}
		awaitLooks()
		state.Store(both) // so that no survey has the host's report from one state, and its peers' from the other
		awaitLooks()
		state.Store(needed)
		if awaitLooks(); hurried.Load() > 0 {
			t.Error("a host that leads, or that its groups need, was hurried")
		}
		state.Store(spare)
		f.awaitStatus("the order is renewed", func(Status) bool { return hurried.Load() >= 2 })
		state.Store(over)
		f.must(<-ended)
		f.expectAll("v1", "flat", "pebble")
	})
}
