package backendtest

import (
	"errors"
	"fmt"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// A crash is made by cloning the simulated disk just before an I/O step, so one
// run of a history yields a crash at each of its steps.

// atSteps runs f, and calls crash before one in sampleOneIn of the I/O steps that change the disk. It passes crash a
// copy of the disk, and a copy of the history, which says what must survive.
func (r *rig) atSteps(h *history, sampleOneIn int, f func() error, crash func(*rig, *history) error) error {
	var mu sync.Mutex // a backend may do I/O from several goroutines
	var failure error
	step, dice := uint64(0), newWorkload(r.seed)
	r.sim.SetFault(func(op disk.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if !op.Kind.Changes() || failure != nil {
			return nil
		}
		if step++; !dice.oneIn(sampleOneIn) {
			return nil
		}
		var image *rig
		promised := h.fork(dice.Uint64(), func() { image = r.on(r.sim.Clone()) })
		image.seed = dice.Uint64()
		image.sim.Reseed(image.seed) // otherwise every clone would lose the same changes
		if err := crash(image, promised); err != nil {
			failure = fmt.Errorf("crash before step %d (%v %s): %w", step, op.Kind, op.Path, err)
		}
		return nil
	})
	err := f()
	r.sim.SetFault(nil)
	mu.Lock()
	defer mu.Unlock()
	return errors.Join(err, failure)
}

func (r *rig) sample(oneIn int) int {
	if r.Thorough {
		return 1
	}
	return oneIn
}

func afterPowerLoss(r *rig, h *history) error {
	r.sim.PowerLoss()
	if err := r.reopen(h.recovered); err != nil {
		return fmt.Errorf("after power loss: %w", err)
	}
	return nil
}

// recoverAndGoOn opens a crashed instance and uses it. It checks a second power loss during the recovery, and another
// either right after the recovery or after the use.
func recoverAndGoOn(r *rig, h *history) error {
	var b backend.Backend
	err := r.atSteps(h, 30, func() (err error) {
		b, err = r.Driver.Open(r.options())
		return err
	}, afterPowerLoss)
	if b != nil {
		defer b.Close()
	}
	if err != nil {
		return fmt.Errorf("in recovery: %w", err)
	}
	if err := h.recovered(b); err != nil {
		return err
	}
	if h.oneIn(2) {
		if err := h.run(b, 6); err != nil {
			return fmt.Errorf("after recovery: %w", err)
		}
	}
	return afterPowerLoss(r.on(r.sim.Clone()), h)
}

func checkCrashes(r *rig) error {
	h := newHistory(r.seed)
	return r.create(func(b backend.Backend) error {
		return r.atSteps(h, r.sample(20), func() error { return h.run(b, 120) }, func(r *rig, h *history) error {
			switch h.IntN(3) {
			case 0:
				return afterPowerLoss(r, h)
			case 1:
				r.sim.PowerLoss()
			}
			return recoverAndGoOn(r, h)
		})
	})
}

func checkCrashedCreation(r *rig) error {
	h := newHistory(r.seed)
	return r.atSteps(h, r.sample(3), func() error {
		return r.create(func(backend.Backend) error {
			return afterPowerLoss(r.on(r.sim.Clone()), newHistory(0))
		})
	}, func(r *rig, promised *history) (err error) {
		if err = afterPowerLoss(r, promised); errors.Is(err, errOpen) && errors.Is(err, backend.ErrDamaged) {
			return nil
		}
		return err
	})
}
