//go:build known_failures

package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Some cases of these tests fail, and docs/known-failures.md says why.

func TestALeaderWithASlowLinkOrProcessorDoesNotSetItsGroupsPace(t *testing.T) {
	withASlowLeader(t, nil)
}

func TestAMildlySlowLeaderDoesNotSetALoneWritersPace(t *testing.T) { withAMildlySlowLeader(t, nil) }

func TestOverloadOfFiveHostsCausesNoElectionAndFinishesWhatItAdmits(t *testing.T) {
	overloadFiveHosts(t, nil)
}

func TestAnImpairedLeaderIsReplacedUnderOverloadToo(t *testing.T) { impairAnOverloadedLeader(t, nil) }

// Host 1's links carry 3 MB a second, and the others could do the 10 that are offered.
func TestALeaderWhoseSlowLinksStillCarryMegabytesDoesNotSetItsGroupsPace(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[0].linkByteTime = 333 * time.Nanosecond
	stream := func() { g.write(2, 10_000) }
	g.pass(10*timeout, stream)
	g.done = 0
	if g.pass(5*timeout, stream); g.done < 4500 {
		t.Errorf("%d of 5,000 writes were done, and host %d leads", g.done, g.node(2).Leader())
	}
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
