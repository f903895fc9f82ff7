//go:build known_failures

package replica

import "testing"

// Only the leader's links are slow: they carry 50,000 bytes a second. The other two hosts could do each write at once.
func TestALeaderWhoseLinkIsSlowDoesNotPauseAWriterOfLargeValuesForGood(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[0].linkByteTime = timeout / 50_000
	w := &writer{group: 1, through: 2, bytes: 300 << 10}
	if g.pass(60*timeout, w.run(g)); w.done == 0 {
		t.Errorf("no write was done in 60 election timeouts, and host %d leads; %d failed, with: %v", g.node(2).Leader(), w.failed, w.failure)
	}
}
