package replica

import (
	"testing"
	"time"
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
