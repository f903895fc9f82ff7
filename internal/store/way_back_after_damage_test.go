//go:build known_failures

package store

import (
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// withUnreadableEntryInPebble returns a running store whose flat mirror is attached and sound. In Pebble, the last entry of an idle group has rotted.
func withUnreadableEntryInPebble(t *testing.T) *rig {
	r := newRig(t, 1, "flat", "pebble")
	r.options.AllowStale, r.options.TrustDisk = false, false
	r.open()
	idle := r.create(1, 3, 64)
	r.write(idle, r.create(2, 3, 20_000))
	r.migrate("pebble")
	r.idle()
	for path, content := range files(t, r.disk, r.current().authority.dir("/data")) {
		if at := strings.Index(content, string(idle.Entries[2].Data)); at >= 0 && strings.HasSuffix(path, ".blob") {
			r.must(r.disk.FlipBit(path, int64(at)))
		}
	}
	r.wantAttached(true)
	return r
}

// A damaged new backend is what the way back is for, and a supervisor starts the host again before any operator can act.
// The flat files hold every write that was acknowledged, before that start and after it.
func TestAStartOnADamagedAuthorityDoesNotCloseTheWayBack(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"killed while the mirror alone had a batch": func(r *rig) {
			u := r.extend(2, 1, 10)
			batch := backend.Batch{Sequence: r.sequence + 1, Updates: []backend.Update{u}}
			r.must(r.follower.put(batch, portionsOf(batch.Updates, nil)))
			r.crash(false)
		},
		"stopped cleanly, and rebooted": func(r *rig) {
			r.stopCleanly()
			r.reboot()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := withUnreadableEntryInPebble(t)
			end(r)
			if _, err := r.goBackOnACopy(r.wreckNow()); err != nil {
				t.Fatalf("the way back was closed before the start: %v", err)
			}
			if s, err := Open(r.options); err == nil { // it may refuse
				r.Store = s
				r.crash(false) // with no write taken
			}
			for _, program := range []Options{r.oldRelease(), r.toolWithClock()} {
				if err := Rollback(program, "flat"); err != nil {
					t.Errorf("the %s program can no longer go back: %.90s", program.Release, err)
				}
			}
		})
	}
}

// An operator who sees the damage asks for a verification. No peer has a sound copy, as in a group of one, or if every host's Pebble has the same fault.
func TestDamageInTheAuthorityDoesNotDetachASoundWayBack(t *testing.T) {
	r := withUnreadableEntryInPebble(t)
	r.must(r.Verify())
	for range 10 {
		r.write(r.extend(2, 1, 10))
		r.workAWhile()
		r.pass(repairPatience / 2)
	}
	r.write(r.extend(2, 1, 10))
	r.stopCleanly()
	for _, program := range []Options{r.oldRelease(), r.toolWithClock()} {
		if err := Rollback(program, "flat"); err != nil {
			t.Errorf("the %s program can no longer go back: %.90s", program.Release, err)
		}
	}
}
