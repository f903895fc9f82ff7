//go:build known_failures

package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Some cases of these tests fail, and docs/known-failures.md says why.

func TestOverloadOfFiveHostsCausesNoElectionAndFinishesWhatItAdmits(t *testing.T) {
	overloadFiveHosts(t, nil)
}

// Each group has up to three writers, who try again at once. The links carry a write for each group in about three timeouts.
func TestNoGroupStarvesUnderOverloadByLargeWrites(t *testing.T) {
	g := newLoaded(t, load{groups: 8, leaders: 3})
	g.byteTime = time.Microsecond
	var writers []*writer
	var runs []func()
	for i := range 8 {
		for range 1 + i%3 {
			w := &writer{group: backend.GroupID(i + 1), through: i/3 + 1, bytes: 900 << 10}
			writers, runs = append(writers, w), append(runs, g.every(timeout/100, w.run(g)))
		}
	}
	for period := range 3 {
		g.pass(20*timeout, runs...)
		var done [8]int
		for _, w := range writers {
			done[w.group-1], w.done = done[w.group-1]+w.done, 0
		}
		if slices.Contains(done[:], 0) {
			t.Errorf("in the 20 timeouts from %d on, the groups did so many writes: %v", 20*period, done)
		}
	}
}
