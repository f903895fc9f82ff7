package backendtest

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// failOnce makes one matching operation, drawn from the first within, fail with EIO. Later operations succeed, so a
// backend that retries would wrongly conclude that its data is safe.
func (r *rig) failOnce(within int, matches func(disk.OpKind) bool) {
	var left atomic.Int64
	left.Store(int64(1 + newWorkload(r.seed).IntN(within)))
	r.sim.SetFault(func(op disk.Op) error {
		if matches(op.Kind) && left.Add(-1) == 0 {
			return syscall.EIO
		}
		return nil
	})
}

func checkFailedSync(r *rig) error {
	return r.checkFailure(func() {
		r.failOnce(25, func(k disk.OpKind) bool { return k == disk.OpSync || k == disk.OpSyncDir })
	})
}

func checkFailedWrite(r *rig) error {
	return r.checkFailure(func() { r.failOnce(100, disk.OpKind.Changes) })
}

func checkFullDisk(r *rig) error {
	return r.checkFailure(func() { r.sim.SetCapacity(r.sim.Used() + newWorkload(r.seed).Int64N(500<<10)) })
}

// checkFailure runs a history until it meets the injected fault, which in one run of four is injected before the
// backend instance opens. Then it removes the fault, and checks the recovery.
func (r *rig) checkFailure(inject func()) error {
	h := newHistory(r.seed)
	if err := r.create(func(b backend.Backend) error { return errors.Join(h.run(b, 20), h.sync(b)) }); err != nil {
		return err
	}
	early := r.seed%4 == 3
	if early {
		inject()
	}
	err := r.reopen(func(b backend.Backend) error {
		if !early {
			inject()
		}
		return runIntoFault(h, b, 150)
	})
	if err != nil && !(early && errors.Is(err, errOpen) && !errors.Is(err, backend.ErrDamaged)) {
		return err
	}
	r.sim.SetFault(nil)
	r.sim.SetCapacity(1 << 40)
	r.sim.Kill()
	if err := afterPowerLoss(r.on(r.sim.Clone()), h.fork(r.seed, func() {})); err != nil {
		return err
	}
	return recoverAndGoOn(r, h)
}

// runIntoFault takes steps until Apply or Sync fails, and checks that they stay failed.
func runIntoFault(h *history, b backend.Backend, steps int) error {
	for range steps {
		err := h.step(b)
		if errors.Is(err, backend.ErrDamaged) {
			return fmt.Errorf("a failed write was reported as damage: %w", err)
		}
		if errors.Is(err, errWrite) {
			if b.Sync() == nil || b.Apply(backend.Batch{Sequence: b.Sequence()}) == nil || b.Sync() == nil {
				return fmt.Errorf("it went on after this failure: %w", err)
			}
			break
		}
	}
	return nil
}

func checkFailedReads(r *rig) error {
	h := newHistory(r.seed)
	if err := r.create(func(b backend.Backend) error { return errors.Join(h.run(b, 100), h.sync(b)) }); err != nil {
		return err
	}
	refused := func(err error) bool { return errors.Is(err, syscall.EIO) }
	for attempt := range uint64(6) {
		image := r.on(r.sim.Clone())
		image.seed = r.seed<<8 | attempt
		image.failOnce(15<<attempt, func(k disk.OpKind) bool { return !k.Changes() })
		err := image.reopen(func(b backend.Backend) error { return h.check(b, refused) })
		if err != nil && !refused(err) {
			return err
		}
		image.sim.SetFault(nil)
		if err := image.reopen(h.recovered); err != nil {
			return fmt.Errorf("once reads work again: %w", err)
		}
	}
	return nil
}
