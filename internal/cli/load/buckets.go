package load

import (
	"maps"
	"math/bits"
	"time"
)

// bucketBits is how many leading bits of a latency are kept. The rest is rounded up, by a 32nd at most.
const bucketBits = 6

// Buckets is a small histogram that any program can read. It counts latencies by their upper bound, in microseconds.
type Buckets map[int64]int64

func (b *Buckets) record(latency time.Duration) {
	if *b == nil {
		*b = Buckets{}
	}
	micros := max(latency.Microseconds(), 0)
	step := int64(1) << max(bits.Len64(uint64(micros))-bucketBits, 0)
	(*b)[(micros+step-1)/step*step]++
}

// plus returns the sum of two histograms, and modifies neither.
func (b Buckets) plus(other Buckets) Buckets {
	if b == nil {
		return other
	}
	sum := maps.Clone(b)
	for bound, count := range other {
		sum[bound] += count
	}
	return sum
}
