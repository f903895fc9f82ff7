package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
	"github.com/afloat-raft/afloat/disk"
)

// Each seed moves between flat and Pebble again and again, online and offline and with either release,
// while the power fails and the disk fills. Its entries are large enough for Pebble to reuse and move its files.
func TestAStoreGoesBackAndForthThroughCrashesAndFullDisks(t *testing.T) {
	t.Parallel()
	seeds := uint64(4)
	if long {
		seeds = 400
	}
	for seed := range seeds + seeds/2 { // the last third have upgraded stores
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, seed, "flat", "pebble").shareBlobs(seed%2 == 0)
			r.options.ReserveBytes, r.options.TrustDisk = 2<<20, true
			if seed >= seeds {
				r.withFlag()
			}
			r.open()
			for round := range 25 {
				r.orderSomething()
				r.churnHeavily(r.rng.IntN(30))
				r.interrupt(round%3 > 0)
			}
			r.migrate("flat")
			r.migrate("pebble")
			r.check()
			r.checkMirror()
		})
	}
}

func (r *rig) orderSomething() {
	switch dice := r.rng.IntN(10); {
	case dice < 3:
		r.migrate("pebble")
	case dice < 6:
		r.must(r.Migrate(r.options.Drivers[dice%2].Name, ""))
	case dice == 6:
		r.must(r.Abort())
	case dice == 7:
		_ = r.Pause() // there may be no mirror
	case dice == 8:
		r.idle()
	}
}

func (r *rig) churnHeavily(n int) {
	for range n {
		r.churn(2)
		if g := backend.GroupID(1 + r.rng.IntN(r.groups)); r.replica(g).Kind != "" {
			r.write(r.extend(g, 1+r.rng.IntN(8), r.rng.IntN(20_000)))
		}
		r.pass(lazySyncTime / 4)
	}
	if err := r.Status().Err; err != nil {
		r.t.Fatal(err)
	}
}

// dieSoon has the process die at one of its next few changes to the disk.
func (r *rig) dieSoon() {
	var left atomic.Int64
	left.Store(r.rng.Int64N(60))
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind.Changes() && left.Add(-1) < 0 || left.Load() < 0 {
			return disk.ErrCrashed
		}
		return nil
	})
}

// interrupt stops the store in some way, perhaps rolls it back, and starts it again.
// If it fills the disk, that may last for long enough to cost the mirror.
func (r *rig) interrupt(shortageLasts bool) {
	switch r.rng.IntN(4) {
	case 0:
		r.stopCleanly()
	case 1:
		r.dieSoon()
		for range 20 {
			r.Work()
		}
		fallthrough
	default:
		r.crash(r.rng.IntN(2) == 0)
	}
	full := r.rng.IntN(5) == 0
	if full {
		r.fill()
	}
	if r.rng.IntN(2) == 0 {
		r.rollBackSomehow()
	}
	if r.open(); full && shortageLasts {
		r.workFor(lasting)
	}
	r.makeRoom()
	if slices.ContainsFunc(r.Replicas(), func(p backend.Replica) bool { return p.Removed == 0 && p.Standing == backend.Stale }) {
		r.wantStanding(backend.Stale)
		r.goOnFromWhatIsLeft()
	}
	r.check()
	r.Work()
	r.must(r.Abort())
}

func (r *rig) rollBackSomehow() {
	tool := []Options{r.tool(), r.oldRelease()}[r.rng.IntN(2)]
	if r.rng.IntN(2) == 0 {
		r.dieSoon()
		_ = Rollback(tool, "flat")
		r.crash(r.rng.IntN(2) == 0)
	}
	err := Rollback(tool, "flat")
	if before := r.current(); err != nil && before.Mirror.Created {
		r.t.Fatalf("the way back is closed: %v", err)
	} else if err != nil && !errors.Is(err, ErrUnknownBackend) && !outOfReach(err) && !errors.Is(err, ErrNoMirror) {
		r.t.Fatal(err)
	}
}

// goOnFromWhatIsLeft makes stale replicas the model, and has a new leader reach each of them.
func (r *rig) goOnFromWhatIsLeft() {
	r.model = backendtest.NewMemory()
	r.must(backend.Import(bytes.NewReader(export(r.t, r.authority)), r.model))
	for _, p := range r.Replicas() {
		if p.Removed == 0 {
			u := r.replace(p.Group, p.Last+1, 1, 10)
			u.Cut, u.State.Standing = 0, backend.Proven
			r.write(u)
		}
	}
}
