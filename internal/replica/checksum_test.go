package replica

import (
	"errors"
	"sync/atomic"
	"testing"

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
