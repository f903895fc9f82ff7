package fleet

import (
	"context"
	"time"
)

// A driver stands still while a call to its operator does not return, as when nobody reads its output. It must not hold the fleet meanwhile.
// So it stops beating, and is then like one whose process is stopped: another may take over, and if none does, it goes on later.

// callOut makes a call to the operator's code.
func (c *Client) callOut(call func()) {
	overdue := time.AfterFunc(callTimeout, func() { c.heldUp.Add(1) })
	defer func() {
		if !overdue.Stop() {
			c.heldUp.Add(-1)
		}
	}()
	call()
}

// callOperator is callOut for a driver, which finds out what it has missed before it goes on.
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

// keepClaim beats. Whoever has paused a silent driver was told that it had stopped, so that one sees no step through.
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
