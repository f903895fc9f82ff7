package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/internal/store/record"
)

// The simulated disk has no files with holes, so this is on a real one.
func TestAReserveThatWasCopiedWithoutItsBlocksGetsThemAgain(t *testing.T) {
	r := newRig(t, 1)
	r.options.Dir, r.options.FS, r.options.ReserveBytes = t.TempDir(), nil, 2<<20
	r.open()
	size, path := r.Status().ReserveBytes, filepath.Join(r.options.Dir, record.ReserveName)
	r.stopCleanly()
	r.must(errors.Join(os.Truncate(path, 0), os.Truncate(path, size)))
	r.open()
	defer r.stopCleanly()
	var stat syscall.Stat_t
	if r.must(syscall.Stat(path, &stat)); size == 0 || stat.Blocks*512 < size {
		t.Fatalf("a reserve of %d bytes has %d blocks", size, stat.Blocks)
	}
}
