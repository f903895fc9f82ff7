package store

import (
	"errors"
	"math"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

func onTwoVolumes(t *testing.T) *rig {
	r := newRig(t, 1, "flat", "pebble")
	r.must(r.disk.MkdirAll("/second"))
	r.open()
	r.write(r.create(1, 5, 10))
	return r
}

func moveToSecond(r *rig) {
	r.must(r.Migrate("pebble", "/second"))
	r.migrate("pebble")
}

func writeMany(r *rig) {
	for range 20 {
		r.write(r.extend(1, 1, 64))
	}
}

// One of two volumes is put back, and the machine reboots. The other has newer writes, but the start cannot
// read a sync number from the backend there.
func TestANewerBackendThatAStartCannotCompareMakesTheReplicasStale(t *testing.T) {
	for name, restored := range map[string]func(t *testing.T) *rig{
		"it is unreadable": func(t *testing.T) *rig {
			r, _ := withOneVolumeRestored(t, "/second")
			r.rebootCleanly()
			r.disk.SetFault(func(op disk.Op) error {
				if strings.Contains(op.Path, "/flat-") {
					return syscall.EACCES
				}
				return nil
			})
			return r
		},
		"the release lacks it": func(t *testing.T) *rig {
			r, _ := withOneVolumeRestored(t, "/data")
			r.rebootCleanly()
			r.options = r.oldRelease()
			return r
		},
		"it is catching up": func(t *testing.T) *rig {
			r := onTwoVolumes(t)
			moveToSecond(r)
			r.detach()
			old := r.copyOf()
			writeMany(r)
			r.mirror.attachAt = math.MaxInt64
			r.workUntil("a batch without a sync number", func() bool { return r.follower.Sequence() == 0 })
			r.must(r.follower.Sync())
			r.reboot()
			r.putVolumeBack(old, "/second")
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := restored(t)
			r.open()
			if r.wantStanding(backend.Stale); len(r.Status().Kept) != 1 {
				t.Fatal("the newer backend is not kept")
			}
		})
	}
}

// Power losses, switches and stale take-ups all move the sync numbers, and no volume is put back.
func TestAStoreOnTwoVolumesNeverTakesItselfForAnOldCopy(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed)
		r.groups = 1
		r.must(r.disk.MkdirAll("/second"))
		r.open()
		r.write(r.create(1, 5, 10))
		r.must(r.Migrate("twin", "/second"))
		r.migrate("twin")
		for range 30 {
			for range r.rng.IntN(10) {
				r.write(r.extend(1, 1, 64))
				r.pass(reachedInterval / 3)
				r.Work()
			}
			switch onTwin := r.Status().Authority == "twin"; r.rng.IntN(4) {
			case 0:
				r.detach()
			case 1:
				r.migrate(map[bool]string{true: "flat", false: "twin"}[onTwin])
			case 2:
				if !onTwin {
					continue
				}
				r.reboot()
				r.must(Rollback(r.oldRelease(), "flat"))
				r.open()
				r.catchUp(1)
				r.awaitAttached()
				fallthrough
			default:
				r.reboot()
				r.open()
				r.wantStanding(backend.Unproven)
			}
		}
	}
}

// An earlier build knows nothing of the files. After a stale take-up it makes the former authority the mirror
// again, so the pair is what it was, though the sync numbers have gone back.
func TestAStaleTakeUpByAnEarlierBuildDoesNotMakeTheStoreAnOldCopy(t *testing.T) {
	r := onTwoVolumes(t)
	moveToSecond(r)
	r.detach()
	r.mirror.attachAt = math.MaxInt64
	writeMany(r)
	r.mirror.reached.dueAt = 0
	r.mirror.noteReached(r.current())
	former := r.current().Authority
	noted, err := disk.ReadFile(r.disk, former.ReachedPath("/data"))
	r.must(err)
	r.reboot()
	r.must(Rollback(r.oldRelease(), "flat"))
	r.openAs(r.oldRelease())
	r.catchUp(1)
	r.stopCleanly()

	// That build's mirror soon has the lower number too.
	driver, _ := r.options.driver("pebble")
	b, err := driver.Open(backend.Options{Dir: former.Dir("/data"), Instance: former.Instance, FS: r.disk})
	r.must(err)
	r.must(errors.Join(b.Apply(backend.Batch{}), b.Sync(), b.Close(), r.disk.Remove(former.ReachedPath("/data"))))
	r.open()
	r.awaitAttached()
	r.stopCleanly()
	if r.current().Mirror != former {
		t.Fatalf("the mirror is %+v", r.current().Mirror)
	}
	r.must(disk.ReplaceFile(r.disk, former.ReachedPath("/data"), noted))

	r.open()
	r.drain()
	r.must(r.try(Write{Updates: []backend.Update{r.extend(1, 1, 64)}}))
	r.reboot()
	r.open()
	r.wantStanding(backend.Unproven)
}
