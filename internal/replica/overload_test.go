package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Each link carries 1 MB a second. The writes go through all hosts, and are spread evenly over the groups.
func TestAnOverloadedNetworkStaysUsefulWithLargeWritesOrManyGroups(t *testing.T) {
	for _, l := range testenv.SampleOf([]load{
		{1, 1, 64 << 10, 100}, {1, 1, 900 << 10, 1}, {10, 3, 64 << 10, 200}, {100, 3, 4 << 10, 3000}, {300, 3, 1 << 10, 4000}, {100, 1, 4 << 10, 2000},
	}) {
		t.Run(fmt.Sprintf("%+v", l), func(t *testing.T) {
			t.Parallel()
			const seconds = 15
			g := newLoaded(t, l)
			g.byteTime = time.Microsecond
			g.pass(seconds*time.Second, g.offer(l))
			read := g.read(2)
			if g.pass(time.Second); *read != nil {
				t.Errorf("a read, a second after the overload: %v", *read)
			}
			g.pass(5 * timeout)
			sent := seconds * l.perSecond
			oneLink := min(sent, seconds*1_000_000/l.bytes)
			if elections := g.allElections(); g.done < oneLink/2 || g.notRefused() > 0 || elections > 0 {
				t.Errorf("of %d writes %d were done, and %d neither done nor refused, with %d elections; one link could carry %d",
					sent, g.done, g.notRefused(), elections, oneLink)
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

// A full queue drops whatever comes next, which may be one group's entries alone, while the lane goes on.
func TestEntriesOfOneGroupThatVanishAreSentAgain(t *testing.T) {
	for name, vanishes := range map[string]func(*raft.Message) bool{
		"appends":  func(m *raft.Message) bool { return m.From == 1 },
		"forwards": func(m *raft.Message) bool { return m.To == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			g := newStrained(t)
			g.addGroups(2, 1)
			g.swallow = func(m *raft.Message) bool { return m.Group == 1 && len(m.Entries) > 0 && vanishes(m) }
			g.write(2, 1000)
			for range 30 {
				g.writeTo(2, 2, 10)
				g.pass(timeout / 10)
			}
			if g.done != 30 {
				t.Fatalf("%d writes were done; want the other group's 30", g.done)
			}
			g.swallow = nil
			g.hosts[0].shard.Lost(2)
			g.hosts[0].shard.Lost(3)
			g.hosts[1].shard.Lost(1)
			if g.pass(timeout); g.done != 31 {
				t.Fatalf("a timeout after the loss was reported, the write is not done: %v", g.failed)
			}
		})
	}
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

func TestALeadershipTransferWorksUnderOverload(t *testing.T) {
	underTripleLoad(t, tripleLoads[:3], func(g *strained, l load) {
		offer := g.offer(l)
		g.pass(5*timeout, offer)
		g.hosts[0].shard.Drain()
		g.pass(20*timeout, offer)
		if leading := g.hosts[0].shard.Drain(); leading > 0 || g.notRefused() > 0 {
			g.t.Errorf("the drained host still leads %d groups, and %d writes were neither done nor refused", leading, g.notRefused())
		}
	})
}

// As TestALeadershipTransferWorksUnderOverload, but the drain begins at other moments.
func TestADrainUnderOverloadLeavesNoWriteInDoubtWheneverItBegins(t *testing.T) {
	for later := range time.Duration(7) {
		underTripleLoad(t, tripleLoads[2:3], func(g *strained, l load) {
			offer := g.offer(l)
			g.pass(5*timeout+later*timeout/7, offer)
			g.hosts[0].shard.Drain()
			if g.pass(12*timeout, offer); g.notRefused() > 0 {
				g.t.Errorf("%d writes were neither done nor refused", g.notRefused())
			}
		})
	}
}
