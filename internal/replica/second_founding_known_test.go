//go:build known_failures

package replica

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/raft"
)

// The others have never stopped, but answer just as hosts that have lost their disks.
func TestAFoundingIsRepeatedAfterItsProposerRebootsBeforeItHasInvitedAnyone(t *testing.T) {
	rebootProposer(t, raft.MsgInvite).want(t, nil)
}
