//go:build known_failures

package replica

import (
	"testing"
	"time"
)

// Nobody keeps a record. Host 2 recovers the group after host 3 is gone, and its clock is a minute behind.
func TestTheLaterOfTwoRecoveriesThatKnowNothingOfEachOtherCounts(t *testing.T) {
	c := newTrio(t)
	c.writeThrough(1, "x")
	c.pass(time.Second)
	now := time.Unix(1_800_000_000, 0)
	c.cutOff(1, 2, 3)
	c.pass(10 * time.Second)
	c.finish(t, c.start(3, Recover(5, now))).want(t, nil)
	c.finish(t, c.start(2, Recover(6, now.Add(-time.Minute)))).want(t, nil)
	if first, second := c.replica(3).node.Incarnation(), c.replica(2).node.Incarnation(); !second.Replaces(first) {
		t.Fatalf("the second recovery made incarnation %s, which does not replace %s", second, first)
	}
}
