//go:build known_failures

package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// stallByTurns returns a function for pass. Each disk stalls for up to four election timeouts, and is then quick for up to eight,
// as one that is capped does beside a busy neighbour.
func (g *strained) stallByTurns(seed uint64) func() {
	random, next := rand.New(rand.NewPCG(seed, 2)), make([]time.Duration, len(g.hosts))
	return func() {
		for i, h := range g.hosts {
			if g.now >= next[i] {
				h.diskFreeAt = g.now + time.Duration(random.Int64N(int64(4*timeout)))
				next[i] = h.diskFreeAt + time.Duration(random.Int64N(int64(8*timeout)))
			}
		}
	}
}

// It fails with: election timeouts there were
func TestLeadershipDoesNotGoRoundAmongDisksThatStallByTurns(t *testing.T) {
	for seed := range uint64(3) {
		g := newStrained(t)
		w := &writer{group: 1, through: 2, bytes: 100}
		writes, prefer := g.every(timeout/10, w.run(g)), g.prefer(1)
		g.pass(120*timeout, g.stallByTurns(seed), writes)
		if elections := g.allElections(); elections > 4 || w.failed > 0 {
			t.Errorf("in 120 election timeouts there were %d elections; %d writes were done, and %d failed", elections, w.done, w.failed)
		}
		if g.pass(40*timeout, writes, prefer); !g.node(1).Leads() || g.hosts[0].shard.host.Fitness != raft.Fit {
			t.Errorf("long after the last stall, host %d leads, and host 1 is %v", g.node(1).Leader(), g.hosts[0].shard.host.Fitness)
		}
	}
}
