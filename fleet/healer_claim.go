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

// A healer is a guest on the claim. It waits for an operator's driver, gives way to one that comes, and puts back what the last one had left there.
// Its certificate is a host's, which may move replicas only under such a claim, and only from a host of the directory.

// actionHeal is the action of a healer's claim.
const actionHeal = "automatic repair"

// automatic reports whether a claim is a healer's.
func (c Claim) automatic() bool { return c.Action == actionHeal }

// hasOnlyBeenHealedSince reports whether healers account for every epoch since the claim was earlier, which may be nil.
// Each driver has a name of its own, each pause leaves its time, and a healer puts back the name and the time that it has found.
func (c *Claim) hasOnlyBeenHealedSince(earlier *Claim) bool {
	switch {
	case earlier == nil || c.Held || c.Epoch <= earlier.Epoch:
		return false
	case earlier.automatic() && earlier.Held: // It takes one epoch to let go. A pause would take another, or leave the claim a healer's.
		return c.Epoch == earlier.Epoch+1 && !(c.automatic() && c.Paused)
	}
	return c.Driver != "" && c.Driver == earlier.Driver && c.Seen.Equal(earlier.Seen) && c.Paused == earlier.Paused
}

// healerName begins the name of each driver that a host runs.
func healerName(host afloat.HostID) string { return fmt.Sprintf("host %d/", host) }

// isHealer reports whether a caller is one of the directory's hosts, and names a driver of its own.
func (a *Agent) isHealer(caller certs.Identity, driver string) bool {
	return caller.Role == certs.Host && a.newest().Own.Has(caller.Host) && strings.HasPrefix(driver, healerName(caller.Host))
}

// isHealersCommand reports whether a command is a healer's, and one of those that a move takes.
func (a *Agent) isHealersCommand(caller certs.Identity, cmd command) bool {
	return slices.Contains([]string{opTake, opBeat, opPlace}, cmd.Op) && a.isHealer(caller, cmp.Or(cmd.Driver, cmd.Claim.Driver))
}

// healersOrders are those that a move takes.
var healersOrders = []string{"group/change", "group/transfer"}

// mayOrder refuses a host's order, unless that is a healer's and names a claim, which [Agent.fenced] goes on to check.
func (a *Agent) mayOrder(r *http.Request, o order) error {
	caller, err := a.caller(r)
	if err != nil || caller.Role == certs.Operator || o.Epoch != 0 && a.isHealer(caller, o.Driver) {
		return err
	}
	return fmt.Errorf("%w: this needs the operator's certificate, not that of %s", ErrDenied, caller)
}

// awaitHealer asks a healer to give way, and returns the claim once that has. Its results are those of [Client.watchClaim].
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

// putBack lets go by swapping in the claim that a healer has displaced. So status and alerts go on showing a rollout that has halted, or is paused.
func (d *driver) putBack(ctx context.Context) error {
	if err := d.beat(ctx, func(*Claim) {}); err != nil { // No earlier beat can arrive after this one, so the swap knows the last.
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
