package replica

import (
	"io"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// An election adds only one small entry, so a log would reach millions of terms before it is long enough to be cut.
func TestTheStateRecordOfAGroupThatOnlyElectsLeadersStaysSmall(t *testing.T) {
	c := newTrio(t)
	for _, h := range c.hosts {
		h.shard.config.KeepLogBytes = 64 << 20
	}
	const elections = 3 * maxTerms
	for i := range elections {
		leader := int(c.replica(1).node.Leader())
		c.await(t, "the leader is established", c.replica(leader).node.Established)
		if err := c.perform(t, leader, Transfer(0)); err != nil {
			t.Fatalf("transfer %d: %v", i, err)
		}
	}
	for host := 1; host <= 3; host++ {
		if n := c.replica(host).node; n.Last()-n.First() > maxTerms { // each entry has a term of its own
			t.Errorf("after %d elections, each write of host %d's state repeats %d terms", elections, host, n.Last()-n.First())
		}
	}
}

// A host gives up its leaderships for a migration, but not for a way back that has fallen behind, which may ask again and again.
func TestALeaderThatDropsItsLogForAMirrorKeepsWhatALiveFollowerLacks(t *testing.T) {
	for name, least := range map[string]int64{"it takes a snapshot": 1, "its last one will do": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			c := newListingTrio(t)
			r := c.replica(1)
			r.shard.host.Limits.MinKeepBytes = least
			c.hold = func(m *raft.Message) bool { return m.Type == raft.MsgAppend && m.To == 3 }
			c.writeThrough(1, "a")
			if least > 1 {
				r.requestSnapshot(need{index: r.applied})
				c.await(t, "it has taken a routine snapshot", func() bool { return r.node.Snapshot().Index == r.applied })
			}
			c.await(t, "the log is as short as it will get", r.compactForMirror)
			if lacks := c.replica(3).node.Last() + 1; r.node.First() > lacks || r.node.Snapshot().Index < lacks {
				t.Fatalf("the log begins at %d, with a snapshot at %d, and host 3 lacks entry %d", r.node.First(), r.node.Snapshot().Index, lacks)
			}
		})
	}
}

// The mirror waits for as long as other replicas take snapshots, and it may be the way back from the release that has broken this one.
func TestAMirrorDoesNotWaitForTheSnapshotOfAStateMachineThatHangsOrHasFailed(t *testing.T) {
	for name, ail := range map[string]func(*replica){
		"hangs":      func(r *replica) { r.busy, r.job.replica, r.job.startedAt = true, r, r.shard.host.Now },
		"has failed": func(r *replica) { r.broken, r.reopenAt = io.ErrShortWrite, time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrio(t)
			r := c.replica(3)
			r.shard.config.KeepLogBytes, r.shard.host.Limits.MinKeepBytes = 1<<30, 1
			c.write(1000)
			c.pass(time.Second)
			ail(r)
			c.await(t, "the mirror may go on", r.compactForMirror)
		})
	}
}
