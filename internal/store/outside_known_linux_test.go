//go:build known_failures

package store

import (
	"os"
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

// Only the start after the reboot knew that it had not seen the mirror, and an earlier build leaves no SERVED.
func TestABackendThatHasServedAnEarlierBuildIsKeptThoughTheOldStoreHasRestarted(t *testing.T) {
	r, second, old := withoutItsNewerVolume(t, true)
	r.stopCleanly()
	r.openAs(old)
	r.must(os.Rename(second+".late", second))
	r.must(r.Abort())
	if r.drain(); len(files(t, disk.OS(), second)) == 0 {
		t.Fatal("the newer backend is deleted")
	}
}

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

func TestAStoreThatHasLostRUNSKeepsItsStandingThoughItsMirrorWasPaused(t *testing.T) {
	r, _ := onASecondDisk(t, "twin")
	r.migrate("flat")
	r.must(r.Pause())
	r.stopCleanly()
	r.must(os.Remove(r.options.Dir + "/" + runsName))
	r.open()
	r.stopCleanly()
	r.open()
	r.must(r.Resume())
	r.drain()
	r.must(r.Err())
}
