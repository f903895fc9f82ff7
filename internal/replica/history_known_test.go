//go:build known_failures

package replica

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Host 3 recovers the group by mistake, and is then stopped. The other two restart.
// It fails with: the group has no leader
func TestAGroupServesWithoutAVouchingOnceAMistakenRecoveryIsStopped(t *testing.T) {
	c := newTrio(t)
	c.replica(3).node.Recover(c.replica(3).node.RecoveryHeader(0, backend.FirstLevel), 5)
	c.pass(5 * time.Second)
	c.cutOff(3)
	c.crash(t, 1)
	c.crash(t, 2)
	if c.pass(time.Minute); c.replica(1).node.Leader() == 0 {
		t.Fatalf("the group has no leader, and host 1 is %s", c.replica(1).node.Standing())
	}
}
