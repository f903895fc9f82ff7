//go:build known_failures

package store

import (
	"strings"
	"testing"
)

// Flat was the authority a moment ago, and has synced every one of these entries itself. Pebble cannot be read, so there is no other copy on this host.
func TestAStaleTakeUpDoesNotDestroyEntriesThatOnlyTheMirrorCanStillRead(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.open()
	u := r.create(1, 50, 64)
	r.write(u)
	r.migrate("pebble")
	r.reboot()
	for path := range files(t, r.disk, r.current().authority.dir("/data")) {
		if strings.Contains(path, "/MANIFEST-") {
			r.must(r.disk.FlipBit(path, 20))
		}
	}
	if _, err := Open(r.options); err == nil || !strings.Contains(err.Error(), "--allow-stale") {
		t.Skipf("the start does not advise a stale take-up: %v", err)
	}
	r.must(Rollback(r.toolWithClock(), "flat"))
	r.openAs(r.oldRelease())
	if got := r.Replicas()[0]; got.Last < 50 {
		for path, content := range files(t, r.disk, "/data") { // a copy that is set aside would do
			if !strings.Contains(path, "/flat-") && !strings.Contains(path, "/pebble-") && strings.Contains(content, string(u.Entries[49].Data)) {
				return
			}
		}
		t.Fatalf("the flat files had all 50 acknowledged entries, sound and synced. The take-up has left %d", got.Last)
	}
}
