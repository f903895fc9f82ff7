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

// An application lists the newer backend first to have its new stores made on that. Only the offline tool knows flat files for the oldest.
func TestANewBackendThatIsListedFirstDoesNotStandInForADamagedEntryThatNoPassHasCompared(t *testing.T) {
	r, entry := withGarbledWayBack(t, "twin")
	r.Store.options.Drivers = drivers("twin", "flat")
	r.rotInAuthority(entry.Data)
	r.must(r.Migrate("twin", ""))
	if r.workAWhile(); r.Status().Authority == "twin" {
		t.Fatalf("it has switched to the wrong entry: %+v", r.Status())
	}
}
