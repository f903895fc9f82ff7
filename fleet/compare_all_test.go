package fleet

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/rehearsal"
)

func TestASlowCellTakesNoPlacesFromTheOthersInACommitsComparison(t *testing.T) {
	t.Parallel()
	testenv.RunOnFakeClock(t, func(t *testing.T) {
		s := surveyWithSyncs(nil)
		groups := s.dir.Groups
		for _, lead := range s.leads {
			lead.SnapshotBytes = 80 << 20
		}
		var slow, quick, wanted atomic.Int64
		for _, p := range groups {
			if !p.Has(1) {
				wanted.Add(1)
			}
		}
		gate, ended := make(chan struct{}), make(chan error)
		go func() {
			ended <- s.hashAll(t.Context(), groups, func(_ context.Context, i int) error {
				if groups[i].Has(1) {
					slow.Add(1)
					<-gate
				} else {
					quick.Add(1)
				}
				return nil
			})
		}()
		if testenv.Settle(); slow.Load() != largeAtOnce || quick.Load() != wanted.Load() {
			t.Errorf("the slow host hashes %d groups, and %d of the %d others are compared", slow.Load(), quick.Load(), wanted.Load())
		}
		close(gate)
		if err := <-ended; err != nil || int(slow.Load()+quick.Load()) != len(groups) {
			t.Errorf("%d and %d of %d groups are compared: %v", slow.Load(), quick.Load(), len(groups), err)
		}
	})
}

// The hosts claim that they can make forks, and fail to only once the comparison is over.
func TestACommitComparesWhileItRehearsesAndIsNotRecordedBeforeBothHavePassed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		verify := f.write()
		f.must(f.Forward(f.ctx, Rollout{}))
		var checksums atomic.Int32
		forking, compared := make(chan struct{}), make(chan struct{})
		fork := sync.OnceFunc(func() { close(forking) })
		await := func(r *http.Request, event <-chan struct{}) {
			select {
			case <-event:
			case <-r.Context().Done():
			}
		}
		c := f.clientBehind(time.Minute, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			if r.URL.Path == "/v1/group/checksum" {
				await(r, forking)
			}
			if r.URL.Path != rehearsalPath {
				resp, err := next.RoundTrip(r)
				if r.URL.Path == "/v1/group/checksum" && checksums.Add(1) == 1+3 {
					close(compared)
				}
				return resp, err
			}
			var req rehearsal.Request
			if err := json.NewDecoder(must(r.GetBody())).Decode(&req); err != nil {
				return nil, err
			}
			if req.Start != nil {
				fork()
				await(r, compared)
			}
			resp, err := next.RoundTrip(r)
			if err != nil || req.Session != 0 {
				return resp, err
			}
			defer resp.Body.Close()
			var listed rehearsal.Reply
			err = json.NewDecoder(resp.Body).Decode(&listed)
			listed.Cannot = ""
			answer := httptest.NewRecorder()
			reply(answer, listed, err)
			return answer.Result(), nil
		})
		f.mustFail(c.Commit(f.ctx, Rollout{}), ErrRefused, "the rehearsal was cut short", "nothing was committed")
		if dir := must(f.Directory(f.ctx)); dir.Commit != nil || checksums.Load() < 1+3 {
			t.Errorf("after %d requests for checksums, the commit is %v", checksums.Load(), dir.Commit)
		}
		verify()
	})
}

// runTimed runs a test of a fleet that depends on how long things take. On the real clock it would measure the machine.
func runTimed(t *testing.T, body func(*testing.T)) {
	t.Helper()
	if testenv.RealClock {
		t.Skip("it needs the fake clock")
	}
	testenv.Run(t, body)
}

// Host 7 stands for a machine without power, which refuses nothing.
func TestAControllerWaitsOnlyOnceForADeadHostThatHoldsNothing(t *testing.T) {
	t.Parallel()
	runTimed(t, func(t *testing.T) {
		f := startCells(t, -1)
		var delay atomic.Int64
		delay.Store(int64(time.Hour))
		c := f.clientBehind(time.Minute, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			if f.isFor(r, 7) {
				if err := sleep(r.Context(), time.Duration(delay.Load())); err != nil {
					return nil, err
				}
			}
			return next.RoundTrip(r)
		})
		defer time.Sleep(wakeTime) // for the requests that are still open
		must(c.surveyCurrent(f.ctx))
		began := time.Now()
		all, some := must(c.surveyPatiently(f.ctx)), c.surveyOf(f.ctx, []afloat.HostID{6, 7})
		if took := time.Since(began); took >= c.timeout || len(all.vacant()) != 1 || some.down[7] == nil || some.reports[6] == nil {
			t.Errorf("two polls took %v, and found %v and %v down", took, all.down, some.down)
		}

		delay.Store(int64(2 * c.timeout))
		must(c.surveyPatiently(f.ctx))
		time.Sleep(3 * c.timeout)
		if s := must(c.surveyPatiently(f.ctx)); s.reports[7] == nil {
			t.Errorf("the host is back, though slow, and counts as down: %v", s.down)
		}
	})
}
