package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Each link carries 1 MB a second. The writes go through all hosts, and are spread evenly over the groups.
func TestAnOverloadedNetworkStaysUsefulWithLargeWritesOrManyGroups(t *testing.T) {
	for _, load := range []struct {
		groups, leaders, bytes, perSecond int
		// Until settledAt a write may time out, since the first windows of all groups are more than the link carries in time.
		settledAt time.Duration
	}{
		{1, 1, 64 << 10, 100, 0}, {1, 1, 900 << 10, 1, 0}, {10, 3, 64 << 10, 200, 0},
		{100, 3, 4 << 10, 3000, 0}, {300, 3, 1 << 10, 4000, 0}, {100, 1, 4 << 10, 2000, 10 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", load), func(t *testing.T) {
			t.Parallel()
			const seconds = 15
			g := newStrained(t)
			g.addGroups(backend.GroupID(load.groups), backend.HostID(load.leaders))
			g.byteTime = time.Microsecond
			for _, h := range g.hosts {
				h.shard.config.RequestTimeout = 5 * timeout
			}
			began, sent := g.now, 0
			g.pass(seconds*time.Second, func() {
				if g.now-began < load.settledAt {
					g.failed = nil
				}
				for ; sent < int((g.now-began)*time.Duration(load.perSecond)/time.Second); sent++ {
					g.writeTo(backend.GroupID(sent%load.groups+1), sent/load.groups%3+1, load.bytes)
				}
			})
			read := errors.New("it is not answered")
			g.hosts[1].shard.Read(Read{Group: 1, Done: func(_ Result, err error) { read = err }})
			if g.pass(time.Second); read != nil {
				t.Errorf("a read, a second after the overload: %v", read)
			}
			g.pass(5 * timeout)
			notBusy := 0
			for _, err := range g.failed {
				if !errors.Is(err, ErrBusy) || errors.Is(err, ErrUnknown) {
					notBusy++
				}
			}
			oneLink := min(sent, seconds*1_000_000/load.bytes)
			if elections := g.elections(raft.CauseNoProgress); g.done < oneLink/2 || notBusy > 0 || elections > 0 {
				t.Errorf("of %d writes %d were done, and %d neither done nor refused, with %d elections; one link could carry %d",
					sent, g.done, notBusy, elections, oneLink)
			}
		})
	}
}

// Group 2's writes are slow for a reason of its own, which excuses no leader of another group.
func TestASlowGroupDoesNotShieldAnotherGroupsLeader(t *testing.T) {
	g := newStrained(t)
	g.addGroups(2, 1)
	g.slowGroup = 2
	keepBusy := func() {
		if g.now%(timeout/10) == 0 {
			g.writeTo(2, int(g.now/(timeout/10)%3)+1, 10)
		}
	}
	g.pass(10*timeout, keepBusy)
	g.lose = func(m *raft.Message) bool { return m.Group == 1 && m.From == 1 && len(m.Entries) > 0 }
	g.write(2, 1000)
	g.pass(2*timeout, keepBusy)
	g.wantLeader(0, 2)
}

func TestASlowWriteEndsAfterItsShardsLastReplicaIsDeleted(t *testing.T) {
	g := newStrained(t)
	leader := g.hosts[0]
	leader.applyTime = timeout
	g.write(1, 10)
	g.pass(timeout / 10)
	leader.shard.replicas[1].remove(backend.Dissolved)
	if g.pass(timeout); g.done != 1 {
		t.Fatalf("the write ended with %v", g.failed)
	}
}
