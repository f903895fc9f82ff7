//go:build known_failures

package replica

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Host 1 cannot send large packets. As a follower it sends none, so it looks healthy, and
// the fleet asks for it to lead again once in each election timeout, as it does for a preferred leader.
func TestLeadershipIsNotReturnedAgainAndAgainToAHostThatCannotSendLargePackets(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.lose = func(m *raft.Message) bool { return m.From == 1 && raft.SizeOf(m.Entries)+len(m.Data) >= 1000 }
	returning := false
	returnHome := g.every(timeout, func() {
		if leader := g.node(2).Leader(); leader > 1 && !returning {
			returning = true
			g.hosts[leader-1].shard.Run(1, Transfer(1), func() error { return nil }, func(error) { returning = false })
		}
	})
	w := &writer{group: 1, through: 2, bytes: 1000}
	g.pass(60*timeout, returnHome, w.run(g))
	if elections := g.allElections(); elections > 5 {
		t.Errorf("there were %d elections in 60 election timeouts, and %d writes were done", elections, w.done)
	}
	g.lose = nil
	if g.pass(40*timeout, returnHome, w.run(g)); g.node(2).Leader() != backend.HostID(1) {
		t.Errorf("host %d leads, long after host 1 was mended", g.node(2).Leader())
	}
}
