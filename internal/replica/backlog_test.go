package replica

import "testing"

// The leader's heartbeats may be among the messages that wait. But a backlog that never ends must not hide a dead leader.
func TestAShardReadsItsBacklogBeforeItGivesALeaderUpButNotForEver(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.pass(timeout)
	for _, h := range g.hosts {
		s, node := h.shard, h.shard.replicas[1].node
		if node.Leads() {
			continue
		}
		clock := s.clock
		behindFor := func(rounds int) {
			for range rounds {
				clock += timeout / 5
				s.AdvanceBehind(clock)
				s.Flush()
			}
		}
		if behindFor(8); node.Leader() == 0 {
			t.Errorf("host %d has given its leader up with messages unread", s.host.ID)
		}
		if behindFor(50); node.Leader() != 0 {
			t.Errorf("host %d never misses its leader", s.host.ID)
		}
	}
}
