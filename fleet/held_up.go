package fleet

import (
	"context"
	"time"
)

// A controller is stuck while one of the operator's callbacks blocks, for example because nobody reads its output. It
// must not keep the fleet locked meanwhile. So it stops sending heartbeats, like a suspended process. Another
// controller may then take over, and if none does, it continues later.

// callOut runs one of the operator's callbacks, and counts it in c.heldUp while it has been blocked for longer than
// callTimeout.
func (c *Client) callOut(call func()) {
	overdue := time.AfterFunc(callTimeout, func() { c.heldUp.Add(1) })
	defer func() {
		if !overdue.Stop() {
			c.heldUp.Add(-1)
		}
	}()
	call()
}

// callOperator runs one of the operator's callbacks for a controller, which sends no heartbeats while the callback is
// blocked for long. If heartbeats were skipped during the callback, it checks for a takeover or a pause before it
// continues.
func (d *driver) callOperator(call func()) {
	if d.callOut(call); !d.silent.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), d.patience)
	defer cancel()
	if err := d.keepClaim(ctx); err != nil {
		d.halt(err)
	}
}

// keepClaim sends a heartbeat. If the controller was paused while it was silent, keepClaim returns [ErrPaused] so that
// it stops at once, without finishing its step. The operator was already told that it had stopped.
func (d *driver) keepClaim(ctx context.Context) error {
	wasSilent := d.silent.Load()
	if err := d.beat(ctx, func(*Claim) {}); err != nil || !wasSilent {
		return err
	}
	if err := d.paused(); err != nil {
		return err
	}
	d.silent.Store(false)
	return nil
}
