package fleet

import (
	"context"
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat"
)

// A drain moves all leaderships off a host, and there are two kinds. A plain drain prepares a restart, and ends with
// the process. A lasting drain is saved in the store. Only an operator's direct order ends it, not a restart. A
// controller ends only a drain that a controller has ordered.

// drainNote is the key under which the store records that the host must lead no group, even after a restart. The value
// is empty otherwise.
const drainNote = "drained"

// Drain makes a host transfer its leaderships away, and take no new ones until it restarts or [Client.Undrain] is
// called. Meanwhile the host reports that it is not ready, no rollout restarts its peers, and the fleet gives it no
// replicas automatically.
func (c *Client) Drain(ctx context.Context, host afloat.HostID) error {
	return c.order(ctx, host, "drain", order{})
}

// DrainLastingly is like [Client.Drain], but no restart ends the drain. A host of version 0.0.6 refuses the order.
func (c *Client) DrainLastingly(ctx context.Context, host afloat.HostID) error {
	return c.order(ctx, host, "drain", order{Lasting: true})
}

// Undrain lets a host lead again.
func (c *Client) Undrain(ctx context.Context, host afloat.HostID) error {
	return c.order(ctx, host, "undrain", order{})
}

// obeyDrain carries out a drain order. It drains the host even if it cannot save a lasting drain, since a failing disk
// is a common reason for the order.
func (a *Agent) obeyDrain(ctx context.Context, o order) error {
	var unsaved error
	if o.Epoch == 0 {
		a.drainedByHand.Store(true)
	}
	if o.Lasting {
		a.staysDrained.Store(true)
		if err := a.host.Storage().SaveNote(drainNote, []byte("by an operator")); err != nil {
			unsaved = fmt.Errorf("the drain will end if the host restarts, since its store cannot note it: %w", err)
		}
	}
	return errors.Join(a.drain(ctx), unsaved)
}

func (a *Agent) obeyUndrain(ctx context.Context, o order) error {
	if o.Epoch == 0 && a.staysDrained.Load() {
		if err := a.host.Storage().SaveNote(drainNote, nil); err != nil && a.drainIsNoted() {
			return fmt.Errorf("the host stays drained, since its store cannot note the end of that: %w", err)
		}
		a.staysDrained.Store(false)
	}
	if o.Epoch == 0 {
		a.drainedByHand.Store(false)
	}
	return a.endBriefDrain(ctx)
}

// drain moves all leaderships off the host because of an order. Unlike the drain in yieldWithoutDirectory, it shows in
// reports, and does not end when a directory arrives.
func (a *Agent) drain(ctx context.Context) error {
	a.yielding.Store(false)
	return a.host.Drain(ctx)
}

// endBriefDrain lets the host lead again, unless an operator has ordered its drain.
func (a *Agent) endBriefDrain(ctx context.Context) error {
	if a.staysDrained.Load() || a.drainedByHand.Load() {
		return nil
	}
	return a.host.Undrain(ctx)
}

// keepsItsDrain reports whether a controller's order to undrain the host would change nothing.
func (r *Report) keepsItsDrain() bool { return r.StaysDrained || r.DrainedByHand }

func (a *Agent) drainIsNoted() bool {
	note, err := a.host.Storage().Note(drainNote)
	return err == nil && len(note) > 0
}

// resumeDrain keeps a starting host from leading if its store records a drain that outlasts restarts. It does not wait
// for any leadership to move.
func (a *Agent) resumeDrain() {
	if !a.drainIsNoted() {
		return
	}
	a.staysDrained.Store(true)
	ended, cancel := context.WithCancel(a.ctx)
	cancel()
	_ = a.host.Drain(ended) // The drain begins although the context is canceled.
	a.log.Info("the host is still drained, until `afloat host undrain`")
}
