//go:build known_failures

package store

import "testing"

// Such a store has no witness: the writer could not remove one while the mirror's disk hangs.
func TestTheOldProgramGoesBackAfterAPowerLossFromAnotherFolder(t *testing.T) {
	r := started(t)
	r.options.AllowStale = false
	r.must(r.Migrate("twin", "/second"))
	r.idle()
	r.write(r.create(1, 5, 10))
	r.idle()
	r.wantAttached(true)
	r.reboot()
	r.goBackAlone()
	r.check()
}
