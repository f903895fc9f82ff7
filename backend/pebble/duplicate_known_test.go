//go:build known_failures

package pebble

import (
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

// The table is mended in the page cache alone. A duplicate that then cannot be read passes for one that agrees with it.
func TestADuplicateStaysOnAShortDiskIfItCouldNotBeComparedWithItsMendedTable(t *testing.T) {
	for seed := range uint64(8) {
		x := newDuplicated(t)
		duplicate := must(x.sim.Edit(duplicateOf(x.entries)))
		check(t, duplicate.Sync(), duplicate.Close(), x.sim.SyncDir(filepath.Dir(x.entries)), x.sim.FlipBit(x.entries, 100))
		x.sim.Reseed(seed)
		var syncs atomic.Int32
		x.sim.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpSync && op.Path == x.entries && syncs.Add(1) == 1 ||
				op.Kind == disk.OpRead && op.Path == duplicateOf(x.entries) && syncs.Load() > 1 {
				return syscall.EIO
			}
			return nil
		})
		x.Backend.(*instance).dropDuplicates(t.Context())
		x.sim.SetFault(nil)
		check(t, x.Close())
		x.sim.PowerLoss()
		check(t, x.mend(true))
	}
}
