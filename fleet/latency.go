package fleet

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

// Latency is what a host has measured since it started.
type Latency struct {
	// Commit is the time from proposal to commit, of the first write in each batch that this host led.
	Commit Histogram `json:"commit"`
	// Sync is the time that each sync of the log took, and SyncedBytes is what they wrote.
	Sync        Histogram `json:"sync"`
	SyncedBytes uint64    `json:"synced_bytes"`
}

// Histogram counts durations. Counts[i] are those below [BucketLimit](i) and not
// below the limit before it. The last bucket has no limit. Hosts of different
// releases add up each other's histograms, so the limits must never change.
type Histogram struct {
	Counts [buckets]uint64 `json:"counts"`
	Sum    time.Duration   `json:"sum_ns"`
}

// There are two buckets for each doubling, from 16 µs to 17 s, so that a
// duration's leading two bits say where it belongs.
const (
	firstLimitBit = 14
	buckets       = 42
)

// BucketLimit returns the upper limit of a histogram's bucket.
func BucketLimit(i int) time.Duration { return time.Duration(2+i%2) << (firstLimitBit - 1 + i/2) }

func bucketOf(d time.Duration) int {
	if d < 1<<firstLimitBit {
		return 0
	}
	top := bits.Len64(uint64(d)) - 1
	return min(2*(top-firstLimitBit)+int(d>>(top-1)&1)+1, buckets-1)
}

// Count returns how many durations there were.
func (h Histogram) Count() (n uint64) {
	for _, count := range h.Counts {
		n += count
	}
	return n
}

// Plus returns the sum of two histograms.
func (h Histogram) Plus(other Histogram) Histogram {
	for i, count := range other.Counts {
		h.Counts[i] += count
	}
	h.Sum += other.Sum
	return h
}

// Since returns what was added to an earlier reading of the same histogram.
func (h Histogram) Since(earlier Histogram) Histogram {
	for i, count := range earlier.Counts {
		h.Counts[i] -= min(count, h.Counts[i])
	}
	h.Sum -= min(earlier.Sum, h.Sum)
	return h
}

// Quantile estimates the duration that a share q of all stayed below. It is 0 if there were none.
func (h Histogram) Quantile(q float64) time.Duration {
	rank, low := q*float64(h.Count()), time.Duration(0)
	for i, count := range h.Counts {
		if count > 0 && rank <= float64(count) {
			return low + time.Duration(float64(BucketLimit(i)-low)*rank/float64(count))
		}
		rank, low = rank-float64(count), BucketLimit(i)
	}
	return 0
}

// stopwatch is a Histogram that is cheap enough for the write path: adding a duration takes two atomic additions, and
// no lock.
type stopwatch struct {
	counts [buckets]atomic.Uint64
	sum    atomic.Int64
}

func (s *stopwatch) add(d time.Duration) {
	s.counts[bucketOf(d)].Add(1)
	s.sum.Add(int64(d))
}

func (s *stopwatch) read() Histogram {
	h := Histogram{Sum: time.Duration(s.sum.Load())}
	for i := range s.counts {
		h.Counts[i] = s.counts[i].Load()
	}
	return h
}

// stopwatches collects the measurements for a host's [Latency].
type stopwatches struct {
	commit, sync stopwatch
	syncedBytes  atomic.Uint64
	syncedAt     atomic.Int64 // in nanoseconds since processStart, or 0
}

// tap wraps events so that commits and syncs are measured before the application's callbacks run.
func (s *stopwatches) tap(events afloat.Events) afloat.Events {
	commit, sync := events.Commit, events.Sync
	events.Commit = func(took time.Duration) {
		s.commit.add(took)
		if commit != nil {
			commit(took)
		}
	}
	events.Sync = func(took time.Duration, bytes int) {
		s.sync.add(took)
		s.syncedAt.Store(int64(time.Since(processStart)))
		s.syncedBytes.Add(uint64(bytes))
		if sync != nil {
			sync(took, bytes)
		}
	}
	return events
}

func (s *stopwatches) read() Latency {
	return Latency{Commit: s.commit.read(), Sync: s.sync.read(), SyncedBytes: s.syncedBytes.Load()}
}

func (s *stopwatches) sinceSync() time.Duration {
	at := time.Duration(s.syncedAt.Load())
	if at == 0 {
		return forever
	}
	return time.Since(processStart) - at
}
