package scenario

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// beyondKeepers is a size of fleet at which most hosts are not a given host's keepers.
const beyondKeepers = 40

// dialling has a build's hosts ask before each dial whether to make it.
func dialling(build afloattest.Build, allow func(from, to afloat.HostID) bool) afloattest.Build {
	return with(build, func(c *afloat.Config) {
		dial, self, hosts := c.Dial, c.ID, map[string]afloat.HostID{}
		for id, addr := range c.Peers {
			hosts[addr] = id
		}
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if !allow(self, hosts[addr]) {
				return nil, net.ErrClosed
			}
			return dial(ctx, addr)
		}
	})
}

// nearHosts returns those that the founders of group 1 call by themselves, and which of those are relays.
func nearHosts(c *afloattest.Cluster, self afloat.HostID) (near, relays []afloat.HostID) {
	others := slices.DeleteFunc(c.IDs(), func(id afloat.HostID) bool { return id == self })
	relays = runs.Relays(self, others)
	return slices.Concat(ids(1, 2, 3), runs.Keepers(self, others), relays), relays
}

func TestAfterABlackoutAHostCallsOnlyItsKeepersItsPeersAndTheRelays(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, beyondKeepers, 3, fenced)
		write(t, c.Leader(1), 5)
		blackOutBut(t, c, dialling(fenced, func(from, to afloat.HostID) bool {
			near, relays := nearHosts(c, from)
			return slices.Contains(near, to) || slices.Contains(relays, from)
		}), 39, 40)
		c.WaitHealthy(1, 1, 2, 3)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}

func TestAfterABlackoutAGroupServesThoughEveryRelayIsDead(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, beyondKeepers, fenced)
		_, relays := nearHosts(c, 1)
		founders := slices.DeleteFunc(c.IDs(), func(id afloat.HostID) bool { return slices.Contains(relays, id) })[:3]
		c.Create(1, "tally", founders...)
		write(t, c.Leader(1), 5)
		blackOutBut(t, c, fenced, relays...)
		c.WaitHealthy(1, founders...)
		wantCount(t, c.Leader(1), 5)
	})
}

// Host 1 fences. Then it is restored with every host that it calls, and can call no other. Only the relays can bring it the news.
func TestARelayedAnswerShowsADiskToBeOld(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var cut atomic.Bool
		var near, relays []afloat.HostID
		build := dialling(fenced, func(from, to afloat.HostID) bool {
			return !cut.Load() || from != 1 && to != 1 || slices.Contains(near, from) && slices.Contains(near, to)
		})
		c := startGroup(t, beyondKeepers, 3, build)
		if near, relays = nearHosts(c, 1); slices.Contains(relays, 1) {
			t.Fatal("host 1 is a relay")
		}
		near = slices.Compact(slices.Sorted(slices.Values(append(near, 4))))
		old := copyDisks(t, c, build, near...)
		c.WaitHealthy(1, 1, 2, 3)
		check(t, transfer(c, 1))
		check(t, change(c, afloat.Change{Add: ids(4), Promote: ids(4)}))
		write(t, c.Leader(1), 5)
		cut.Store(true)
		putBack(t, c, build, old)
		waitFoundOld(t, c, 1)
		wantCountOrNoAnswer(t, c.Host(2).Group(1), 5)
	})
}
