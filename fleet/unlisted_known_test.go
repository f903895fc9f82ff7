//go:build known_failures

package fleet

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestABackupNeedsNoUnlistedGroupThatWasDissolvedWhileItsHostLostItsDisk(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := withUnlistedOn456(t, 6)
		f.must(f.AddReplica(f.ctx, unlistedGroup, 3))
		f.must(sleep(f.ctx, 3*announceGap))
		f.stop(6)
		f.must(f.RemoveReplica(f.ctx, unlistedGroup, 6))
		f.must(f.agent(4).Host().Group(unlistedGroup).Dissolve(f.ctx))
		f.renew(6)
		f.must(sleep(f.ctx, 3*announceGap))
		f.accept(6)
		f.backUp(6)
	})
}
