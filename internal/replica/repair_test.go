package replica

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/store"
)

func TestDamageThatBlocksTheStateMachineIsMendedBeforeDamageThatItHasPassed(t *testing.T) {
	c := newTrio(t)
	c.write(1)
	c.pass(time.Second)
	r := c.replica(2)
	snapshot := r.node.Snapshot()
	passed := store.Damage{Group: 1, Index: snapshot.Index, Blob: snapshot.Blob}
	ahead := store.Damage{Group: 1, Index: r.applied + 1}
	for _, found := range [][]store.Damage{{passed, ahead}, {ahead, passed}} {
		r.damage = nil
		for _, d := range found {
			r.noteDamage(d)
		}
		if !r.blocked() {
			t.Errorf("after %+v, the replica does not ask its peers for a snapshot", found)
		}
	}
}

// The store lists only a group's first damaged entry, so reads of later ones go on failing until that one is gone.
func TestAFailedReadDoesNotDelayTheSnapshotThatMendsDamage(t *testing.T) {
	c := newTrio(t)
	r := c.replica(2)
	r.shard.config.KeepLogBytes = 1 << 20 // so that no snapshot is due otherwise
	c.write(1)
	c.pass(time.Second)
	r.noteDamage(store.Damage{Group: 1, Index: r.applied})
	r.retryLater(syscall.EIO)
	if r.feedMachine(); r.taking == nil {
		t.Error("no snapshot is being taken")
	}
}

// The founder's first entry rots before another founder has it, so no message can carry it.
func TestAGroupServesThoughItsFoundersFirstEntriesRotBeforeTheyAreSent(t *testing.T) {
	c := emptyTrio(t)
	c.hold = func(m *raft.Message) bool { return len(m.Entries) > 0 }
	c.create(1, 2, 3)
	c.await(t, "the founder has synced the first entry", func() bool { return c.replica(1) != nil && !c.replica(1).node.BlankOnDisk() })
	c.crash(t, 1)
	c.hold, c.held = nil, nil
	c.hosts[0].disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRead && strings.HasSuffix(op.Path, ".log") {
			return backend.ErrDamaged
		}
		return nil
	})
	for range 300 {
		c.pass(200 * time.Millisecond)
		c.hosts[0].shard.store.Work()
	}
	if c.replica(2).node.Commit() <= 1 {
		t.Fatalf("the group has committed no entry: %+v", c.replica(1).status())
	}
}
