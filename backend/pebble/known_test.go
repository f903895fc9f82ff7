//go:build known_failures

package pebble

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// Pebble's file LOCK is what keeps a second program out of a database that is in use.
func TestKnownFailureStockPebbleDoesNoHarmToAFolderThatIsInUse(t *testing.T) {
	l := newLogs(t, small, disk.OS(), t.TempDir())
	l.add(3, 5, 100)
	check(t, l.commit(), l.Sync())
	if db, err := pebble.Open(filepath.Join(l.options.Dir, "db"), &pebble.Options{}); err == nil {
		check(t, db.Close())
	}
	l.add(3, 5, 100)
	check(t, l.commit(), l.Sync())
	var form bytes.Buffer
	check(t, backend.Export(&form, l.Backend), l.Close())
	b, err := small.Open(l.options)
	if err != nil {
		t.Fatalf("a synced write is lost: %v", err)
	}
	check(t, b.Close())
	wantUnharmed(t, l, form.Bytes())
}
