//go:build known_failures

package store

import "testing"

// Both backends had every write, and the mirror had long been synced and verified.
func TestTheOldProgramGoesBackAfterAPowerLoss(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.options.AllowStale = false
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("pebble")
	r.write(r.extend(1, 5, 10))
	r.idle()
	r.wantAttached(true)
	r.reboot()
	if err := Rollback(r.oldRelease(), "flat"); err != nil {
		t.Fatalf("%.120s", err)
	}
	old := r.oldRelease()
	old.TrustDisk = true
	r.openAs(old)
	r.check()
}
