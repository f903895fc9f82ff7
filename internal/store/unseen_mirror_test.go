//go:build known_failures

package store

import (
	"math"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// One of two volumes is put back, and the machine reboots. The other has newer writes, but the start cannot
// read a sync number there. So the replica is only unproven, like one on any other old disk.
func TestANewerBackendThatAStartCannotCompareMakesTheReplicasStale(t *testing.T) {
	onTwoVolumes := func(t *testing.T) *rig {
		r := newRig(t, 1, "flat", "pebble")
		r.must(r.disk.MkdirAll("/second"))
		r.open()
		r.write(r.create(1, 5, 10))
		return r
	}
	moveToSecond := func(r *rig) {
		r.must(r.Migrate("pebble", "/second"))
		r.migrate("pebble")
	}
	writeMany := func(r *rig) {
		for range 20 {
			r.write(r.extend(1, 1, 64))
		}
	}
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
		"STORE does not name it": func(t *testing.T) *rig {
			r := onTwoVolumes(t)
			old := r.copyOf()
			moveToSecond(r)
			writeMany(r)
			r.reboot()
			r.putVolumeBack(old, "/data")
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
			r.wantStanding(backend.Stale)
		})
	}
}
