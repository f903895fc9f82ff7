package console

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/fleet"
)

func TestTheFirstSampleSaysNothingAboutWrites(t *testing.T) {
	now := time.Now()
	w := &watch{now: func() time.Time { return now }}
	for i, gap := range []time.Duration{0, maxGap, 2 * maxGap, maxGap} {
		now = now.Add(gap)
		if w.see(&fleet.Status{}); w.history[len(w.history)-1].Measured != (gap == maxGap) {
			t.Errorf("after look %d, the samples are %+v", i, w.history)
		}
	}
}
