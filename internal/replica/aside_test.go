package replica

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/raft"
)

func TestAReplacedReplicaIsDeletedOnlyOnceItsCopyIsMade(t *testing.T) {
	c := newTrio(t)
	news := raft.Message{Type: raft.MsgHeartbeat, Group: 1, From: 2, To: 3, Term: 9, Incarnation: c.replica(3).node.Incarnation().Recovered(5)}
	failed := false
	c.hosts[2].disk.SetFault(func(op disk.Op) error {
		if strings.Contains(op.Path, "aside") {
			failed = true
			return syscall.EIO
		}
		return nil
	})
	if c.deliver(news); !failed || c.replica(3) == nil {
		t.Fatalf("the copy failed: %v; the replica is deleted: %v", failed, c.replica(3) == nil)
	}
	c.hosts[2].disk.SetFault(nil)
	c.pass(1500 * time.Millisecond) // the wait after a failure
	if c.deliver(news); c.replica(3) != nil {
		t.Fatal("it was not tried again")
	}
}

func TestAHostCountsItsReplicasThatAreBehindAndThoseThatWaitToBeSetAside(t *testing.T) {
	c := newTrio(t)
	counts := func() (n Counts) {
		c.hosts[2].shard.Count(&n)
		return n
	}
	if n := counts(); n.Behind != 0 || n.Removed != 0 {
		t.Fatalf("a sound host has %+v", n)
	}
	node := c.replica(3).node
	c.deliver(raft.Message{Type: raft.MsgHeartbeat, Group: 1, From: 2, To: 3, Term: 9, Commit: 100, Incarnation: node.Incarnation()})
	if n := counts(); n.Behind != 1 {
		t.Errorf("after a leader has named a later commit, the host has %+v", n)
	}
	c.replica(3).fail(ErrRemovalInDoubt)
	if n := counts(); n.Stopped != 1 || n.Removed != 1 {
		t.Errorf("after its removal, the host has %+v", n)
	}
}
