package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
)

// underQuota is a disk whose free space says nothing of what may be written.
type underQuota struct{ *disk.Sim }

func (underQuota) Free(string) (int64, error) { return 1 << 40, nil }

// The check that comes before the deletion must not wait for the room that the deletion would make.
func TestAQuotaThatIsUsedUpCostsTheMirrorAndNotTheWrites(t *testing.T) {
	for _, name := range []string{"twin", "pebble"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, "flat", name)
			r.options.FS, r.options.Budget.Off = underQuota{r.disk}, true
			r.open()
			r.write(r.create(1, 300, 10_000))
			r.migrate(name)
			r.idle()
			// A file that Pebble removed later would make room. The store's locks rule out the fake clock.
			for before := int64(-1); before != r.disk.Used(); time.Sleep(500 * time.Millisecond) {
				before = r.disk.Used()
			}
			r.disk.SetCapacity(r.disk.Used())
			mirror := r.current().Mirror
			r.run()
			var saved atomic.Bool
			entries := r.extend(1, 100, 3000).Entries
			var submit func(error)
			submit = func(err error) {
				if saved.Store(err == nil && len(entries) == 0); err == nil && len(entries) > 0 {
					next := backend.Update{Group: 1, Entries: entries[:1]}
					entries = entries[1:]
					r.Submit(Write{Updates: []backend.Update{next}, Done: submit})
				}
			}
			submit(nil)
			r.workUntil("the last write", func() bool {
				r.Store.mu.Lock()
				defer r.Store.mu.Unlock()
				if r.reserve.Left(folder.LogAllowance) <= 0 && r.current().Mirror.Exists() { // The writer waits, and the shortage is taken to have lasted.
					r.space.lasted = lasting
				}
				return saved.Load()
			})
			if r.current().Mirror == mirror {
				t.Fatalf("%+v", r.Status())
			}
		})
	}
}

func TestAFullDiskCostsNoWriteThoughPebblesLogIsDamaged(t *testing.T) {
	r := onBoth(t, "pebble", "flat")
	r.garble(r.current().Authority, ".log")
	r.leave(0)
	r.workFor(3 * lasting)
	if r.disk.SetCapacity(1 << 40); r.Status().Mirror != "" {
		r.workFor(lastRetry) // With room, the log is written again.
	}
	r.restart()
}

// Otherwise the writer uses up the reserve and then waits, with deletes behind it, while the host reports no trouble.
func TestAQuotaThatIsUsedUpCountsAsAFullDisk(t *testing.T) {
	eachBackend(t, func(r *rig) {
		r.options.FS = underQuota{r.disk}
		r.open()
		r.write(r.create(1, 100, 5000))
		r.stopCleanly() // so that no flush of Pebble is under way, which only a running store could have wait for room
		r.open()
		r.workFor(spaceInterval)
		r.leave(5000)
		for !r.Space().Full {
			r.write(r.extend(1, 1, 1000))
			r.drain()
		}
		if r.write(r.extend(1, 10, 100)); r.Space().Exhausted {
			r.t.Fatalf("want room for deletes, and no more: %+v", r.Space())
		}
		r.makeRoom()
		if r.workFor(spaceInterval); r.Space().Full {
			r.t.Fatalf("the quota was raised: %+v", r.Status())
		}
		r.check()
	})
}

func TestAQuotaWithNoRoomForALargerReserveLeavesThePresentOneUsable(t *testing.T) {
	r := newRig(t, 1)
	r.options.FS, r.options.ReserveBytes = underQuota{r.disk}, 16<<20
	r.open()
	r.workFor(spaceInterval)
	r.leave(300_000)
	r.write(r.create(1, 20, 10_000))
	if r.workFor(2 * spaceInterval); r.Space().Exhausted {
		t.Fatalf("%+v", r.Space())
	}
	r.fill()
	r.write(r.extend(1, 5, 10_000))
}
