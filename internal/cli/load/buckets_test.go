package load

import (
	"maps"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/kv"
)

func TestAMergedSecondHasEveryWriteAndNamesThePausedGroup(t *testing.T) {
	start, topology := time.Unix(1000, 0), &kv.Topology{Groups: []kv.Group{{ID: 7}, {ID: 8}}}
	reportOf := func(group int, latencies ...time.Duration) *Report {
		r := newRecorder(Options{SecondHistograms: true}, func() *kv.Topology { return topology }, start)
		for _, latency := range latencies {
			s := sample{write: true, group: group, due: start}
			r.begin(&s, start)
			r.end(s, nil, start.Add(latency))
		}
		return r.finish(start.Add(900 * time.Millisecond))
	}
	slow, quick := reportOf(1, time.Millisecond, 300*time.Millisecond), reportOf(0, time.Millisecond)

	second := Merge(slow, quick).Seconds[0]
	if want := (Buckets{1008: 2, 303104: 1}); !maps.Equal(second.Latencies, want) || second.PausedGroup != 8 {
		t.Errorf("the second has %v and names group %d; want %v and group 8", second.Latencies, second.PausedGroup, want)
	}
	if got := quick.Seconds[0].Latencies; !maps.Equal(got, Buckets{1008: 1}) {
		t.Errorf("merging has changed a report's histogram to %v", got)
	}
}
