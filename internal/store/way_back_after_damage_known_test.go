//go:build known_failures

package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

func TestAnOfflineSwitchToANewBackendTakesUpNoGarbledEntryThoughTheAuthorityCannotBeRead(t *testing.T) {
	r, _ := withGarbledWayBack(t, "twin")
	r.write(r.extend(1, 1, 64))
	authority := r.current().authority.dir("/data")
	r.crash(false)
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRead && strings.HasPrefix(op.Path, authority) {
			return syscall.EIO
		}
		return nil
	})
	if Rollback(r.toolWithClock(), "twin") == nil {
		t.Error("it has switched to the wrong entry")
	}
}
