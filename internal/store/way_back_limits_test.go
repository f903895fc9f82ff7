//go:build known_failures

package store

import (
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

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

// Status shows both mirrors as attached, and that is what the operator goes by.
func TestTheOldProgramGoesBackAfterAPowerLossWheneverTheMirrorWasAttached(t *testing.T) {
	for name, attach := range map[string]func(*rig){
		"in the moment before the witness is written": (*rig).awaitAttached,
		"with no room for the witness": func(r *rig) {
			r.disk.SetFault(func(op disk.Op) error {
				if op.Kind == disk.OpWrite && op.Path == r.notePathOf(0) {
					return syscall.ENOSPC
				}
				return nil
			})
			r.idle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := wayBackSpied(t, nil)
			r.options.AllowStale = false
			r.detach()
			r.write(r.extend(1, 1, 10))
			attach(r)
			r.wantAttached(true)
			r.reboot()
			r.goBackAlone()
			r.check()
		})
	}
}

// The flat files have that entry, and it is sound. But no pass has read it, and without a witness nothing says that it was compared as it was written.
func TestAHostGoesBackPastADamagedEntryThatItsMirrorHasNotVerified(t *testing.T) {
	r, _ := wayBackSpied(t, nil)
	r.options.AllowStale = false
	u := r.extend(1, 3, 64)
	r.write(u)
	r.detach()
	r.write(r.create(2, 1, 10))
	r.rotInAuthority(u.Entries[1].Data)
	r.reboot()
	r.must(Rollback(r.toolWithClock(), "flat"))
}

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
