//go:build known_failures

package replica

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Nobody keeps a record. Host 2 recovers the group after host 3 is gone, and its clock is a minute behind.
// It fails with: which does not replace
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

// The leader removes itself, and dies when only the learner has the entry that demotes it. By that log host 2 is a majority, and by its own it is not.
// It fails with: both refuse
func TestSomeSurvivorCanRecoverAGroupWhoseLeaderDiedInAChangeOfMembers(t *testing.T) {
	c := newTrio(t)
	must(t, c.perform(t, 1, ChangeMembers(raft.Change{Demote: []backend.HostID{3}})))
	c.pass(time.Second)
	c.hold = func(m *raft.Message) bool { return m.To == 2 && len(m.Entries) > 0 }
	c.start(1, ChangeMembers(raft.Change{Remove: []backend.HostID{1}}))
	c.await(t, "the learner has the entry", func() bool {
		leader, _ := c.replica(3).node.Members().Find(1)
		return leader.Role == backend.Learner
	})
	c.cutOff(1)
	c.pass(10 * time.Second)
	if c.replica(2).node.Leader() != 0 {
		return
	}
	now := time.Unix(1_800_000_000, 0)
	if first := c.perform(t, 2, Recover(5, now)); first != nil {
		if second := c.perform(t, 3, Recover(6, now)); second != nil {
			t.Fatalf("both refuse: %v; %v", first, second)
		}
	}
}
