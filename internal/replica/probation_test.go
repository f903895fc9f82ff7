package replica

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

func (g *strained) putOnProbation(hosts ...backend.HostID) {
	for _, id := range hosts {
		g.hosts[id-1].shard.Run(1, SetProbation(true), func() error { return nil }, func(error) {})
	}
}

// So it is in a dispute, and the rollback that ends one must be able to restart the leader's host.
func TestADrainDoesNotWaitForAGroupThatIsWhollyOnProbation(t *testing.T) {
	g := newStrained(t)
	g.putOnProbation(2, 3)
	g.pass(2 * timeout)
	if leading := g.hosts[0].shard.Drain(); leading != 1 {
		t.Fatalf("the drain waits for %d groups, while this host has the only trusted replica", leading)
	}
	g.putOnProbation(1)
	g.pass(2 * timeout)
	if g.wantLeader(1, 1); g.hosts[0].shard.Drain() != 0 {
		t.Fatal("the drain waits for a leader that serves nobody, and has no successor")
	}
}
