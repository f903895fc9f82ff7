package fleet

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// slowToHash returns a client to which host 3 says that its checksum is not ready, for as long as slow returns true. Each such answer takes the patience.
func (f *testFleet) slowToHash(slow func() bool) *Client {
	const patience = 5 * time.Second
	f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
	f.leadFrom(1)
	return f.clientBehind(patience, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		if !f.isFor(r, 3) || r.URL.Path != "/v1/group/checksum" || !slow() {
			return next.RoundTrip(r)
		}
		if err := sleep(r.Context(), patience); err != nil {
			return nil, err
		}
		answer := httptest.NewRecorder()
		reply(answer, nil, errSlow)
		return answer.Result(), nil
	})
}

func TestACommitWaitsBeyondItsPatienceForAReplicaThatIsStillHashing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		var asked atomic.Int32
		f.must(f.slowToHash(func() bool { return asked.Add(1) == 1 }).Commit(f.ctx, Rollout{}))
	})
}

func TestAPauseEndsTheWaitForAChecksum(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		var asked atomic.Int32
		c := f.slowToHash(func() bool {
			asked.Add(1)
			_, err := f.submit(f.ctx, command{Op: opPause})
			return err == nil
		})
		if f.mustFail(c.Commit(f.ctx, Rollout{}), ErrPaused); asked.Load() >= restlessFactor {
			t.Errorf("the commit asked %d times", asked.Load())
		}
	})
}
