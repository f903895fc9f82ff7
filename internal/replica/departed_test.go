package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

func TestAStoppedReplicaThatHasMissedTheEndOfItsGroupAsksForIt(t *testing.T) {
	for _, cause := range []error{errors.New("stopped"), metRecovery(2)} {
		c, folders := foundedOnDisk(t, false)
		c.replica(3).fail(cause)
		c.deaf = 3
		c.finish(t, c.start(1, Dissolve())).want(t, nil)
		c.pass(time.Second)
		c.deaf = 0
		c.pass(10 * time.Second)
		if kept := errors.Is(cause, errMetRecovery); (c.replica(3) != nil) != kept || (folders[3].state != "") != kept {
			t.Errorf("after %q, the replica is kept: %v, and its files hold %q", cause, c.replica(3) != nil, folders[3].state)
		}
	}
}

// The store goes back to the moment between a removal and the deletion of the files, which are by now those of a later replica.
func TestARestoredTombstoneDeletesNoLaterFiles(t *testing.T) {
	c, folders := foundedOnDisk(t, false)
	three := []backend.HostID{3}
	c.finish(t, c.start(1, ChangeMembers(raft.Change{Remove: three}))).want(t, nil)
	c.await(t, "the files are deleted", func() bool { return folders[3].state == "" })
	c.pass(deletionSyncTime + time.Second)
	c.crash(t, 3)
	s := c.hosts[2].shard
	if grave := s.store.Replicas()[0]; grave.Removed == 0 || grave.Kind != "" {
		t.Fatalf("each start would open the state machine for %+v", grave.State)
	}
	s.saveTombstone(1, diskKind)
	c.pass(time.Second)
	old := c.hosts[2].disk.Clone()
	c.finish(t, c.start(1, ChangeMembers(raft.Change{Add: three, Promote: three}))).want(t, nil)
	c.writeThrough(1, "c")
	c.wantState(t, folders, "abc")
	c.deaf, folders[3].open = 3, false
	c.restartOn(t, 3, old)
	if c.pass(5 * time.Second); folders[3].state != "abc" {
		t.Fatalf("the files hold %q", folders[3].state)
	}
}
