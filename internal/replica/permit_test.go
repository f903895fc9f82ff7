package replica

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/internal/raft"
)

// No campaign can succeed here, so every group wants a permit for as long as the test runs.
func TestNoMoreReplicasCampaignAtOnceThanThereArePermits(t *testing.T) {
	const permits = 2
	g := newLoaded(t, load{groups: 8, leaders: 1, bytes: 100, perSecond: 100})
	shard := g.hosts[1].shard
	shard.host.Limits.Permits = permits
	g.lose = func(*raft.Message) bool { return true }
	most := 0
	g.pass(4*timeout, func() {
		var holders [lines]int
		for _, r := range shard.ordered {
			holders[r.permit]++
		}
		most = max(most, slices.Max(holders[noLine+1:]))
	})
	if most != permits {
		t.Errorf("up to %d replicas of one queue campaigned at once, want %d", most, permits)
	}
}
