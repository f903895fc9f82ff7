//go:build known_failures

package store

import (
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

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

// Both mirrors are attached, and have every write. The old program refuses and changes nothing, as status has said that it would.
func TestTheOldProgramGoesBackAfterAPowerLossWheneverTheMirrorWasAttached(t *testing.T) {
	for name, attach := range map[string]func(*rig){
		"in the moment before the witness is written": (*rig).awaitAttached,
		"with no room for the witness": func(r *rig) {
			r.disk.SetFault(func(op disk.Op) error {
				if op.Kind == disk.OpWrite && op.Path == "/data/"+record.StagedName {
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
