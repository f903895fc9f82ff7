package afloat

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/internal/replica"
)

// ConfirmLeadership succeeds only if this host was the group's leader, with no successor
// elected, at some moment no earlier than within before the call. It returns that term.
// It asks a quorum at every call, as a read does, whatever within allows: a hypervisor may stop
// all of the machine's clocks, so none can tell the age of an earlier answer. On a host that
// does not lead, or learns that it no longer does, the error is a [NotLeaderError].
//
// Use it, and not [Group.Leader], where leadership is a lock. A successor may be elected
// at any time after that moment, so have whatever the lock guards refuse a term lower
// than the highest that it has seen.
func (g *Group) ConfirmLeadership(ctx context.Context, within time.Duration) (term uint64, err error) {
	var confirmedIn atomic.Uint64
	if err := g.run(ctx, replica.ConfirmLeadership(&confirmedIn)); err != nil {
		return 0, err
	}
	return confirmedIn.Load(), nil
}
