package afloat

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/internal/replica"
)

// confirmation says that no later leader had been elected at a moment.
type confirmation struct {
	term uint64
	at   time.Time
}

// age goes by whichever clock has moved further. The wall clock may be set back, and only it counts the time that a machine sleeps.
func (c *confirmation) age() time.Duration { return max(time.Since(c.at), time.Since(c.at.Round(0))) }

// ConfirmLeadership succeeds only if this host was the group's leader, with no successor
// elected, at some moment no earlier than within before the call. It returns that term.
// If the last confirmation is too old it asks a quorum, as a read does. On a host that
// does not lead, or learns that it no longer does, the error is a [NotLeaderError].
// With a within of 0 it always asks, as it must if a hypervisor may stop all of the machine's clocks.
//
// Use it, and not [Group.Leader], where leadership is a lock. A successor may be elected
// at any time after that moment, so have whatever the lock guards refuse a term lower
// than the highest that it has seen.
func (g *Group) ConfirmLeadership(ctx context.Context, within time.Duration) (term uint64, err error) {
	if last := g.confirmed.Load(); last != nil && last.age() < within && g.Leader() == g.loop.host.ID() {
		return last.term, nil
	}
	asked := time.Now() // the quorum answers later than this
	var confirmedIn atomic.Uint64
	if err := g.run(ctx, replica.ConfirmLeadership(&confirmedIn)); err != nil {
		return 0, err
	}
	g.confirmed.Store(&confirmation{term: confirmedIn.Load(), at: asked})
	return confirmedIn.Load(), nil
}
