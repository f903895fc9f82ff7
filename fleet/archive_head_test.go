package fleet

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// freezing is a store whose writer can be frozen just before it creates a cut.
type freezing struct {
	timeline.Store
	freeze, frozen atomic.Bool
}

func (s *freezing) Create(ctx context.Context, name string, data []byte) error {
	for strings.HasPrefix(name, "cuts/") && s.freeze.Load() && sleep(ctx, 10*time.Millisecond) == nil {
		s.frozen.Store(true)
	}
	return s.Store.Create(ctx, name, data)
}

func TestAnArchiverThatWakesBehindPrunedCutsGoesOnFromTheHeadOrMeetsTheFence(t *testing.T) {
	t.Parallel()
	for name, fenced := range map[string]bool{"open": false, "fenced": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				live := startFleet(t, 1, 2, 1, "v2")
				store := &freezing{Store: live.newArchive()}
				late := live.archiveTo(store, 0)
				late.awaitCut()
				store.freeze.Store(true)
				asleep := late.await("the archiver is frozen", func(*timeline.Cut) bool { return store.frozen.Load() })
				standIn := live.archiveTo(store.Store, 300*time.Millisecond)
				head := standIn.await("the next cuts are pruned", func(c *timeline.Cut) bool {
					_, err := timeline.ReadCut(live.ctx, store, asleep.Number+3)
					return c.Number > asleep.Number+3 && errors.Is(err, timeline.ErrDamaged)
				})
				live.mustFail(standIn.stop(), context.Canceled)
				announced := late.last.Load()
				if fenced {
					live.must(timeline.Fence(live.ctx, store.Store, head))
					store.freeze.Store(false)
					late.await("the archiver ends", func(c *timeline.Cut) bool { return c != announced || late.ended.Load() })
					live.mustFail(late.stop(), timeline.ErrFenced)
					return
				}
				store.freeze.Store(false)
				if next := late.await("it announces a cut", func(c *timeline.Cut) bool { return c != announced }); next.Number <= head.Number {
					t.Errorf("the archive has %s, and the late archiver announces %s", head, next)
				}
				_, err := timeline.Check(live.ctx, store, nil)
				live.must(err)
			})
		})
	}
}

// mounted is a place whose volume can be exchanged.
type mounted struct{ atomic.Pointer[timeline.Store] }

func (m *mounted) now() timeline.Store { return *m.Load() }
func (m *mounted) String() string      { return m.now().String() }

func (m *mounted) Create(ctx context.Context, name string, data []byte) error {
	return m.now().Create(ctx, name, data)
}
func (m *mounted) Read(ctx context.Context, name string) ([]byte, error) {
	return m.now().Read(ctx, name)
}
func (m *mounted) Delete(ctx context.Context, names []string) error {
	return m.now().Delete(ctx, names)
}
func (m *mounted) List(ctx context.Context, folder, after string) ([]string, error) {
	return m.now().List(ctx, folder, after)
}

// The chain beneath the mount point is the longer one, so its next name is free on the volume.
func TestAnArchiverWhoseVolumeIsMountedLateExtendsTheVolumesChain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 2, 1, "v2")
		volume, beneath, place := live.newArchive(), live.newArchive(), new(mounted)
		a := live.archiveTo(volume, 0)
		first := a.awaitCut()
		live.mustFail(a.stop(), context.Canceled)
		head, err := timeline.Last(live.ctx, volume)
		live.must(err)
		place.Store(&beneath)
		a = live.archiveTo(place, 0)
		a.await("the other chain is longer", func(c *timeline.Cut) bool { return c.Number > head.Number+3 })
		place.Store(&volume)
		live.countUp(1, 2)
		cut := a.awaitCut()
		summary, err := timeline.Check(live.ctx, volume, nil)
		if live.must(err); summary.First.Number > first.Number {
			t.Errorf("the volume had %s, and now begins with %s", first, summary.First)
		}
		if _, counts := live.backupAt(live.newCopy(), volume, cut); counts[1] != 2 {
			t.Errorf("%s has %v", cut, counts)
		}
	})
}
