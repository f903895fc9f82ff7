package fleet

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAReleasedHostIsOrderedToTakeSnapshotsOnlyIfItsLogsAreLongOrItsDiskIsShort(t *testing.T) {
	for name, c := range map[string]struct {
		logBytes, freeBytes int64
		ordered             bool
	}{
		"short logs":   {1 << 20, 1 << 30, false},
		"long logs":    {3 << 20, 1 << 30, true},
		"a short disk": {1 << 20, 1 << 20, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 3, 1, 3, "v1")
				var ordered atomic.Bool
				driver := f.newClient(ClientOptions{})
				driver.http.Transport = meddler{driver.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
					ordered.CompareAndSwap(false, r.URL.Path == "/v1/snapshot")
					return send()
				}}
				amendReplies(driver, "/v1/report", func(_ string, r *Report) {
					if r.Release == "v1" {
						r.Trust, r.Storage.DiskBytes, r.Storage.FreeBytes = nil, 20<<20, c.freeBytes
					}
				})
				amendReplies(driver, "/v1/groups", func(_ string, groups *[]afloat.GroupStatus) {
					for i := range *groups {
						(*groups)[i].SnapshotBytes, (*groups)[i].LogBytes = 16<<20, c.logBytes
					}
				})
				if f.must(driver.Forward(f.ctx, Rollout{})); ordered.Load() != c.ordered {
					t.Errorf("snapshots were ordered: %v", ordered.Load())
				}
				f.expectAll("v2", "pebble", "flat")
			})
		})
	}
}
