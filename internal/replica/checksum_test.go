package replica

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/status"
)

// checksumAt returns what a host says of the marker at an index.
func (c *trio) checksumAt(t *testing.T, host int, index uint64) (*status.Checksum, error) {
	t.Helper()
	var result atomic.Pointer[status.Checksum]
	err := c.perform(t, host, AwaitChecksum(index, &result))
	return result.Load(), err
}

func (c *trio) mark(t *testing.T, leader int) uint64 {
	t.Helper()
	var marker atomic.Uint64
	must(t, c.perform(t, leader, StartChecksum(&marker)))
	return marker.Load()
}

func TestARestartHashesNothingForTheMarkersThatItReplays(t *testing.T) {
	c := newListingTrio(t)
	c.writeThrough(1, "a")
	old := c.mark(t, 1)
	c.wantListed(t, 2, "a")
	c.settle()
	c.crash(t, 2)
	if sum, err := c.checksumAt(t, 2, old); !errors.Is(err, ErrBusy) || c.replica(2).checksum != nil {
		t.Fatalf("the marker from before the restart gives %v, %v", sum, err)
	}
	fresh := c.mark(t, 1)
	leaders, leadersErr := c.checksumAt(t, 1, fresh)
	if sum, err := c.checksumAt(t, 2, fresh); err != nil || leadersErr != nil || sum.State != leaders.State {
		t.Fatalf("the next marker gives %v and %v: %v, %v", sum, leaders, err, leadersErr)
	}
}

func TestAMarkerThatReplacesAnEntryFromBeforeTheRestartIsHashed(t *testing.T) {
	c := newListingTrio(t)
	c.cutOff(1)
	for range 20 {
		c.writeThrough(1, "lost")
	}
	c.settle()
	c.crash(t, 1)
	end := c.replica(1).node.Last()
	c.await(t, "another host leads", func() bool { return c.replica(2).leader > 1 })
	c.cutOff()
	marker := c.mark(t, int(c.replica(2).leader))
	if _, err := c.checksumAt(t, 1, marker); err != nil || marker > end {
		t.Fatalf("the marker at %d, in a log that ended at %d, gives %v", marker, end, err)
	}
}

func TestEachReplicaComputesTheSumsThatAPlanAsksOfIt(t *testing.T) {
	c := newListingTrio(t)
	c.writeThrough(1, "a")
	var marker atomic.Uint64
	must(t, c.perform(t, 1, StartPlannedChecksum(status.ChecksumPlan{Quick: hosts(1), Both: hosts(2)}, &marker)))
	quick, quickErr := c.checksumAt(t, 1, marker.Load())
	both, bothErr := c.checksumAt(t, 2, marker.Load())
	must(t, errors.Join(quickErr, bothErr))
	var none status.Checksum
	if quick.Quick != both.Quick || quick.Quick == none.Quick || quick.State != none.State {
		t.Fatalf("the checksums are %v and %v", quick, both)
	}
	if sum, err := c.checksumAt(t, 3, marker.Load()); !errors.Is(err, ErrBusy) || c.replica(3).checksum != nil {
		t.Fatalf("a replica that is not in the plan gives %v, %v", sum, err)
	}
	if sum, err := c.checksumAt(t, 3, c.mark(t, 1)); err != nil || sum.State != both.State || sum.Quick != none.Quick {
		t.Fatalf("the next marker, without a plan, gives %v, %v; want the SHA-256 of %v", sum, err, both)
	}
}

func TestAPlanThatCannotBeReadAsksForASHA256(t *testing.T) {
	r := newListingTrio(t).replica(1)
	for _, rest := range []string{"\x02", "\x80", "\x01\x04", "\x02\x02\x03"} {
		if r.notePlan(&backend.Entry{Index: 7, Data: []byte(planPrefix + rest)}); r.sumsAt(8) != sumSHA256 {
			t.Errorf("the plan %q asks for %d", rest, r.sumsAt(8))
		}
	}
}
