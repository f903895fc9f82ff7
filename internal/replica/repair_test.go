package replica

import (
	"syscall"
	"testing"
	"time"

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
