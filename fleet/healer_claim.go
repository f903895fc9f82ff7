package fleet

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
)

// The healer, which is the controller for automatic repair, only borrows the fencing lock. It waits for an operator's
// controller, yields to one that starts, and afterwards restores the lock's state as the last controller had left it.
// It has only a host's certificate, which may move replicas only while a healer holds the lock, and only if the host
// holds a replica of the fleet directory.

// actionHeal is the action that the fencing lock shows while automatic repair holds it.
const actionHeal = "automatic repair"

// automatic reports whether the fencing lock was taken by automatic repair, and not by an operator's command.
func (c Claim) automatic() bool { return c.Action == actionHeal }

// hasOnlyBeenHealedSince reports whether only automatic repair has taken the fencing lock between its states earlier,
// which may be nil, and c. It can tell because each controller has a unique name, each pause updates Seen, and
// automatic repair restores the name and time that it found.
func (c *Claim) hasOnlyBeenHealedSince(earlier *Claim) bool {
	switch {
	case earlier == nil || c.Held || c.Epoch <= earlier.Epoch:
		return false
	case earlier.automatic() && earlier.Held: // Releasing takes one epoch. A pause would take another, or leave a paused healer's claim.
		return c.Epoch == earlier.Epoch+1 && !(c.automatic() && c.Paused)
	}
	return c.Driver != "" && c.Driver == earlier.Driver && c.Seen.Equal(earlier.Seen) && c.Paused == earlier.Paused
}

// healerName returns the prefix of the names of the controllers that a host runs.
func healerName(host afloat.HostID) string { return fmt.Sprintf("host %d/", host) }

// isHealer reports whether the caller is one of the fleet directory's hosts, and driver is the name of one of that
// host's own controllers.
func (a *Agent) isHealer(caller certs.Identity, driver string) bool {
	return caller.Role == certs.Host && a.newest().Own.Has(caller.Host) && strings.HasPrefix(driver, healerName(caller.Host))
}

// isHealersCommand reports whether a command for the fleet directory comes from a host's automatic repair, and is one
// of those that moving a replica needs.
func (a *Agent) isHealersCommand(caller certs.Identity, cmd command) bool {
	return slices.Contains([]string{opTake, opBeat, opPlace}, cmd.Op) && a.isHealer(caller, cmp.Or(cmd.Driver, cmd.Claim.Driver))
}

// healersOrders are the orders that a host's automatic repair may send, which are those that moving a replica needs.
var healersOrders = []string{"group/change", "group/transfer"}

// mayOrder authorizes an order. An operator may send any. A host may send one only for its automatic repair, and must
// name an epoch of the fencing lock, which [Agent.fenced] then checks.
func (a *Agent) mayOrder(r *http.Request, o order) error {
	caller, err := a.caller(r)
	if err != nil || caller.Role == certs.Operator || o.Epoch != 0 && a.isHealer(caller, o.Driver) {
		return err
	}
	return fmt.Errorf("%w: this needs the operator's certificate, not that of %s", ErrDenied, caller)
}

// awaitHealer asks the controller of automatic repair to pause, and waits until it has released the fencing lock. It
// returns the same results as [Client.watchClaim].
func (c *Client) awaitHealer(ctx context.Context) (claim Claim, held bool, err error) {
	if _, err := c.submit(ctx, command{Op: opPause}); err != nil {
		return Claim{}, false, err
	}
	err = c.insist(ctx, restlessFactor*c.patience, func() (err error) {
		claim, held, err = c.watchClaim(ctx)
		if held = held && claim.Held; held && claim.automatic() {
			return fmt.Errorf("%s has been asked to give way, and is finishing its moves", actionHeal)
		}
		return err
	})
	return claim, held, err
}

// putBack releases the fencing lock after an automatic repair, by restoring the state that the lock had before. Status
// and alerts therefore keep showing a rollout that was halted or paused.
func (d *driver) putBack(ctx context.Context) error {
	if err := d.beat(ctx, func(*Claim) {}); err != nil { // No earlier heartbeat can take effect after this one, so the swap below has the right count.
		return err
	}
	former := *d.displaced
	if former.Held {
		former.Held, former.Halted = false, "its driver has died"
	}
	former.Beat, former.Working = d.claim.Beat, withJoining(nil, d.joining)
	_, err := d.submit(ctx, command{Op: opTake, holder: d.holder, Claim: former})
	return err
}
