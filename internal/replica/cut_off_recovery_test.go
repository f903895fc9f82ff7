package replica

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// crashInRecovery kills a host whose recovery has applied the whole log, and has stored nothing.
func (c *trio) crashInRecovery(t *testing.T, host int, f *folder) {
	t.Helper()
	old := c.replica(host).node.Incarnation()
	f.failing, f.failure = "Snapshot", io.ErrShortWrite
	c.start(host, Recover(5, time.Time{}))
	c.await(t, "the snapshot has begun", func() bool { return f.failing == "" })
	if c.crash(t, backend.HostID(host)); c.replica(host).node.Incarnation() != old {
		t.Fatal("the recovery has ended")
	}
}

// Two of three voters are up on their own disks, so the group must serve, and Recover refuses.
func TestAMajorityServesAfterARecoveryThatWasCutOff(t *testing.T) {
	for _, recovers := range []bool{false, true} {
		t.Run(map[bool]string{false: "control", true: "cut off"}[recovers], func(t *testing.T) {
			c, folders := foundedOnDisk(t, true)
			c.cutOff(3)
			for _, h := range c.hosts {
				h.shard.config.KeepLogBytes = 1
			}
			c.pass(time.Minute)
			c.writeThrough(1, "c")
			c.writeThrough(1, "d")
			c.finish(t, c.start(2, TakeSnapshot())).want(t, nil)
			c.pass(time.Minute)
			commit := c.replica(2).node.Commit()
			c.hold = func(m *raft.Message) bool { return m.To == 3 || m.From == 3 || m.To == 2 && m.Commit > commit }
			c.writeThrough(1, "e")
			c.cutOff(2, 3)
			c.hold = func(*raft.Message) bool { return true }
			if recovers {
				c.crashInRecovery(t, 2, folders[2])
			} else {
				c.crash(t, 2)
			}
			c.cutOff(1)
			c.pass(2 * time.Minute)
			t.Logf("host 2: %+v", c.replica(2).status())
			c.wantState(t, map[int]*folder{2: folders[2], 3: folders[3]}, "abcde")
		})
	}
}

func TestASecondRecoveryPrefersItsLogToFilesThatTheFirstOneLeft(t *testing.T) {
	thinAndFull(t, "recovery", func(t *testing.T, thin bool) {
		c, folders := foundedOnDisk(t, thin)
		c.cutOff(1)
		for range 5 {
			c.writeThrough(1, "x")
		}
		c.hold = func(m *raft.Message) bool { return m.From == 1 || m.To == 1 }
		c.crashInRecovery(t, 1, folders[1])

		// The others have a leader by now. Host 1 gets its entries, but not word of their commit.
		commit := uint64(4)
		leader := int(c.replica(2).node.Leader())
		other := backend.HostID(5 - leader)
		c.hold = func(m *raft.Message) bool {
			if m.To == 1 {
				m.Commit = min(m.Commit, commit)
			}
			return m.To == other || m.From == other || m.Type == raft.MsgReadReply
		}
		write := c.writeThrough(leader, "c")
		c.await(t, "the write is acknowledged", func() bool { return write.given })
		must(t, write.err)
		c.cutOff(1)
		t.Logf("host 1: %+v", c.replica(1).status())
		c.finish(t, c.start(1, Recover(6, time.Time{}))).want(t, nil)
		c.wantState(t, map[int]*folder{1: folders[1]}, "abc")
	})
}

// Host 2 is up, has the acknowledged write, and needs only a restart to make a majority with host 3.
func TestNoGroupIsRecoveredPastANewerReplicaWhoseOwnRecoveryWasAborted(t *testing.T) {
	c := newTrio(t)
	c.cutOff(3)
	must(t, c.writeThrough(1, "pay").err)
	c.cutOff(2, 3)
	r := c.replica(2)
	c.start(2, Recover(5, time.Time{}))
	c.await(t, "it has withdrawn", r.node.Withdrawn)
	c.deliver(c.held[slices.IndexFunc(c.held, func(m raft.Message) bool { return m.To == 2 && m.Type.FromLeader() })])
	if c.cutOff(1); r.stopped() == nil || r.node.Last() <= c.replica(3).node.Last() {
		t.Fatalf("host 2 is %+v", r.status())
	}
	c.finish(t, c.start(3, Recover(6, time.Time{}))).want(t, ErrInvalid)
}
