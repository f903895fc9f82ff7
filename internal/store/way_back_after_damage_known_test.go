//go:build known_failures

package store

import (
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

// The older backend has stored an entry wrongly and answered its read-back from memory, and the newer one is lost before any pass.
func TestAnOlderBackendIsNotTakenUpWithAnEntryThatItHasStoredWrongly(t *testing.T) {
	r, _ := withGarbledWayBack(t, "flat")
	r.write(r.extend(1, 1, 64))
	r.crash(false)
	r.must(disk.RemoveAll(r.disk, r.current().authority.dir("/data")))
	if Rollback(r.toolWithClock(), "flat") == nil {
		t.Error("it has switched to the wrong entry")
	}
}
