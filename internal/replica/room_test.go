package replica

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// Otherwise each byte that is logged while a large snapshot is written would count twice.
func TestNoRoomIsKeptForWhatASnapshotUnderWayDoesNotHold(t *testing.T) {
	c := newTrio(t)
	host := c.delayJobs(2)
	const writes, bytes = 20, 100 << 10
	for range writes {
		c.write(bytes)
		c.pass(100 * time.Millisecond)
	}
	c.pass(time.Second)
	if r := c.replica(2); r.taking == nil || r.snapshotBound() < writes*bytes {
		t.Fatal("no snapshot has been under way all along")
	}
	host.shard.store.Work() // the reserve grows
	host.disk.SetCapacity(host.disk.Used() + host.shard.store.Status().ReserveBytes/8 + writes*bytes/2)
	if host.shard.store.Work(); host.shard.store.Space().Full {
		t.Fatalf("%+v", host.shard.store.Status())
	}
}

func TestAFullFollowerIsSentEntriesOnlyWhileItsGroupNeedsIt(t *testing.T) {
	c := newTrio(t)
	full := c.hosts[1]
	full.shard.store.Work() // the reserve grows
	full.disk.SetCapacity(full.disk.Used())
	full.shard.store.Work()
	if c.pass(time.Second); !full.shard.space.Full {
		t.Fatalf("%+v", full.shard.store.Status())
	}
	entries := 0
	c.hold = func(m *raft.Message) bool {
		if m.Type == raft.MsgAppend && m.To == 2 {
			entries += len(m.Entries)
		}
		return false
	}
	const writes = 100
	for range writes {
		c.write(1 << 10)
		c.pass(30 * time.Millisecond)
	}
	if entries > 0 || c.answered != writes {
		t.Fatalf("%d writes are answered, and the full follower was sent %d entries", c.answered, entries)
	}
	c.deaf = 3
	c.write(1 << 10)
	if c.pass(2 * time.Second); entries == 0 {
		t.Fatal("the full follower is sent nothing, though the other one is silent")
	}
}
