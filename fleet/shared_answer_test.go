package fleet

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestManyCallersShareOneReportAtATimeAndNoneGetsAnOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running, made atomic.Int64
		shared := newSharedAnswer(func(ctx context.Context) (time.Time, error) {
			defer running.Add(-1)
			if made.Add(1); running.Add(1) > 1 {
				t.Error("two are being made at once")
			}
			return time.Now(), sleep(ctx, time.Second)
		})
		var callers sync.WaitGroup
		for i := range 100 {
			callers.Go(func() {
				asked, patience := time.Now(), time.Minute
				if i%10 == 0 {
					patience = 300 * time.Millisecond
				}
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				answer, err := shared.serve(httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
				var began time.Time
				if data, _ := answer.(json.RawMessage); i%10 != 0 && (err != nil || json.Unmarshal(data, &began) != nil || began.Before(asked)) {
					t.Errorf("a caller of %v got %s, %v", asked, data, err)
				}
			})
			time.Sleep(33 * time.Millisecond)
		}
		if callers.Wait(); made.Load() > 15 {
			t.Errorf("%d were made", made.Load())
		}
	})
}

func TestAComparisonFindsALeaderWithoutTheReportsOfAllGroups(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithSpare(t)
		c := f.newClient(ClientOptions{})
		_, p, err := c.surveyGroup(f.ctx, 1)
		f.must(err)
		var reports atomic.Int64
		amendReplies(c, "/v1/report", func(string, *Report) { reports.Add(1) })
		sums, err := c.checksumFromLeader(f.ctx, nil, Placement{Group: p.Group, Hosts: []afloat.HostID{1, 2, 3}}, true)
		if f.must(err); !sums.Equal || reports.Load() > 0 {
			t.Fatalf("it took %d reports to find %+v", reports.Load(), sums)
		}
	})
}
