package fleet

import (
	"context"
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat"
)

// There are two sorts of drain. A plain one prepares a restart, and ends with the process. A lasting one is noted in the store,
// and only an operator ends it, with an order that names no claim: neither a restart nor a driver does.

// drainNote is the name of the store's note, which is empty unless the host has a lasting drain.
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

// obeyDrain drains the host even if it cannot note that, since a failing disk is a common reason for the order.
func (a *Agent) obeyDrain(ctx context.Context, o order) error {
	var unsaved error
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
	return a.endBriefDrain(ctx)
}

// drain is on somebody's order, so it is reported, and outlasts the coming of a directory.
func (a *Agent) drain(ctx context.Context) error {
	a.yielding.Store(false)
	return a.host.Drain(ctx)
}

// endBriefDrain ends any drain but a lasting one.
func (a *Agent) endBriefDrain(ctx context.Context) error {
	if a.staysDrained.Load() {
		return nil
	}
	return a.host.Undrain(ctx)
}

func (a *Agent) drainIsNoted() bool {
	note, err := a.host.Storage().Note(drainNote)
	return err == nil && len(note) > 0
}

// resumeDrain goes on with a lasting drain as the host starts. It does not wait for any leadership to move.
func (a *Agent) resumeDrain() {
	if !a.drainIsNoted() {
		return
	}
	a.staysDrained.Store(true)
	ended, cancel := context.WithCancel(a.ctx)
	cancel()
	_ = a.host.Drain(ended) // The drain begins all the same.
	a.log.Info("the host is still drained, until `afloat host undrain`")
}
