package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

func TestNoGroupIsRecoveredFromAStateThatIsSetAsideDuringTheProbes(t *testing.T) {
	c := newTrio(t)
	c.writeThrough(1, "pay")
	c.cutOff(2)
	r := c.replica(2)
	before, recovery := r.node.Incarnation(), c.start(2, Recover(5, time.Time{}))
	c.pass(100 * time.Millisecond)
	r.createAt = r.shard.host.Now + 4*time.Second // as after a snapshot that has found no room
	c.start(2, SetStateAside("it differs"))
	if c.finish(t, recovery).want(t, ErrDiverged); r.node.Withdrawn() || r.node.Incarnation() != before {
		t.Fatalf("the replica is %+v", r.status())
	}
}

// Host 1 was asked while any peer would do. Its offer, or its snapshot, is on its way when host 3 is named as the only source.
func TestARefillTakesNothingFromAPeerThatIsNoLongerASource(t *testing.T) {
	for _, late := range []raft.Type{raft.MsgRepairReply, raft.MsgChunk} {
		t.Run(late.String(), func(t *testing.T) {
			c := newTrio(t)
			c.writeThrough(1, "pay")
			c.pass(time.Second)
			c.finish(t, c.start(2, SetStateAside("it differs"))).want(t, nil)
			fromThree := func(m *raft.Message) bool { return m.From == 3 && m.Type == raft.MsgRepairReply }
			c.hold = func(m *raft.Message) bool { return fromThree(m) || m.From == 1 && m.Type == late }
			anyPeer := c.start(2, Refill(nil))
			c.await(t, "host 1 has answered", func() bool {
				return slices.ContainsFunc(c.held, func(m raft.Message) bool { return m.From == 1 })
			})
			refill := c.start(2, Refill([]backend.HostID{3}))
			c.pass(100 * time.Millisecond)
			c.hold = fromThree
			c.deliver(slices.DeleteFunc(slices.Clone(c.held), func(m raft.Message) bool { return m.From != 1 })...)
			if c.pass(2 * time.Second); c.replica(2).diverged == nil {
				t.Fatal("host 1 has refilled the replica")
			}
			c.hold = nil
			c.finish(t, refill).want(t, nil)
			c.finish(t, anyPeer).want(t, nil)
		})
	}
}
