package fleet

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

func TestEachDurationFallsBetweenItsBucketsLimits(t *testing.T) {
	for i := range buckets - 1 {
		if limit := BucketLimit(i); bucketOf(limit-1) != i || bucketOf(limit) != i+1 {
			t.Errorf("%v is the limit of bucket %d, but the buckets on either side of it are %d and %d", limit, i, bucketOf(limit-1), bucketOf(limit))
		}
	}
	if bucketOf(-time.Second) != 0 || bucketOf(forever) != buckets-1 {
		t.Error("a duration out of range is not in the nearest bucket")
	}
	if BucketLimit(0) != 16384 || BucketLimit(1) != 24576 || BucketLimit(buckets-2) != 1<<34 {
		t.Error("the limits have changed, and other releases rely on them")
	}
}

func TestAQuantileCoversOnlyWhatCameSinceAnEarlierReading(t *testing.T) {
	var s stopwatch
	s.add(time.Minute)
	earlier := s.read()
	for i := range time.Duration(1000) {
		s.add(i * 10 * time.Microsecond)
	}
	h := s.read().Since(earlier)
	if p50, most := h.Quantile(0.5), h.Quantile(1); p50 < 4900*time.Microsecond || p50 > 5100*time.Microsecond || most > 13*time.Millisecond {
		t.Errorf("of 0 to 10 ms, the median is %v and the most is %v", p50, most)
	}
	if h.Count() != 1000 || h.Plus(earlier) != s.read() || (Histogram{}).Quantile(0.5) != 0 {
		t.Errorf("the histogram is %+v", h)
	}
}

func TestTheApplicationStillHearsOfWhatIsMeasured(t *testing.T) {
	var s stopwatches
	var heard time.Duration
	events := s.tap(afloat.Events{Commit: func(d time.Duration) { heard += d }, Sync: func(d time.Duration, _ int) { heard += d }})
	events.Commit(1)
	events.Sync(2, 7)
	if l := s.read(); heard != 3 || l.Commit.Sum != 1 || l.Sync.Sum != 2 || l.SyncedBytes != 7 {
		t.Errorf("the application heard %v, and the host measured %+v", heard, l)
	}
}

func BenchmarkCommitHook(b *testing.B) {
	commit := new(stopwatches).tap(afloat.Events{}).Commit
	for d := time.Duration(0); b.Loop(); d += 997 {
		commit(d & (1<<22 - 1))
	}
}
