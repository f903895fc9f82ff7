//go:build known_failures

package store

import "testing"

// Nothing on this host has a sound copy of that entry. Yet only one group has lost anything, and all must go back stale.
func TestADamagedEntryThatTheMirrorLacksDoesNotCloseTheWayBackOfOtherGroups(t *testing.T) {
	r, _ := wayBackSpied(t, nil)
	r.options.AllowStale = false
	r.detach()
	u := r.create(2, 3, 64)
	r.write(u)
	r.rotInAuthority(u.Entries[1].Data)
	r.reboot()
	r.must(Rollback(r.toolWithClock(), "flat"))
}
