//go:build known_failures

package store

import (
	"os"
	"testing"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/freshness"
)

// Nothing keeps the copy from starting, and it then writes the anchor that both share.
func TestACopyThatStartsAfterTheMarkWasDeletedDoesNotStopTheOriginal(t *testing.T) {
	r := anchored(t)
	beside := r.options
	beside.FS, beside.RuntimeFS = r.copyOf(), disk.NewSim(1)
	if copied, err := Open(beside); err == nil {
		r.must(copied.Close())
	}
	r.write(r.extend(1, 1, 10))
}

func TestAStoreThatHasLostRUNSKeepsItsStandingThoughItsMirrorsVolumeWasAway(t *testing.T) {
	r, second := onASecondDisk(t, "twin")
	r.migrate("flat")
	r.stopCleanly()
	r.must(os.Remove(r.options.Dir + "/" + freshness.RunsName))
	r.must(os.Rename(second, second+".late"))
	r.open()
	r.stopCleanly()
	r.must(os.Rename(second+".late", second))
	r.open()
	r.drain()
	r.must(r.Err())
}
