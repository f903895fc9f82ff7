//go:build known_failures

package replica

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Only host 2 reaches both of the others.
// It fails with: of the lone writer's writes were done
func TestAHostThatIsCutOffOnlyFromItsLeaderIsServedThoughTheThirdVoterDrains(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[1].shard.Drain()
	g.lose = func(m *raft.Message) bool { return m.From != 2 && m.To != 2 }
	g.pass(10 * timeout)
	w := &writer{group: 1, through: 3, bytes: 100}
	g.pass(20*timeout, g.every(timeout/10, w.run(g)))
	w.wantServed(t)
}

// It fails with: and can carry
func TestAChangeOfMembersGivesNoHostMoreGroupsThanItCanCarry(t *testing.T) {
	g := newStrainedAmong(t, 4)
	full := g.hosts[3].shard
	full.config.ElectionTimeout /= 10
	fill(full, leastGroups)
	g.hosts[0].shard.Run(1, ChangeMembers(raft.Change{Add: []backend.HostID{4}}), func() error { return nil }, func(error) {})
	if g.pass(3 * timeout); full.replicas[1] != nil {
		t.Fatalf("the host has %d groups, and can carry %d", len(full.replicas), leastGroups)
	}
}
