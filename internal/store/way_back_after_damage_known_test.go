//go:build known_failures

package store

import (
	"strings"
	"syscall"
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

// A rollout has gone from a newer backend to flat files, which cannot be read after a kill. The way back has every write, and is sound.
func TestAHostGoesBackOfflineToANewerBackendThoughItsAuthorityCannotBeRead(t *testing.T) {
	for name, c := range map[string]struct {
		refusal    error
		allowStale bool
	}{"it is damaged": {syscall.EIO, false}, "it is not permitted, and stale replicas are allowed": {syscall.EACCES, true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.options.AllowStale = c.allowStale
			r.open()
			r.write(r.create(1, 5, 64))
			r.migrate("twin")
			r.migrate("flat")
			r.write(r.extend(1, 1, 64))
			r.crash(false)
			authority := r.current().authority.dir("/data")
			r.disk.SetFault(func(op disk.Op) error {
				if op.Kind == disk.OpRead && strings.HasPrefix(op.Path, authority) {
					return c.refusal
				}
				return nil
			})
			r.must(Rollback(r.toolWithClock(), "twin"))
		})
	}
}
