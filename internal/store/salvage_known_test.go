//go:build known_failures

package store

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/pebble"
)

// Every table and value file is sound.
func TestALostManifestCostsNoGroupItsEntries(t *testing.T) {
	const groups = 3
	c := newChronicle(t, 1, pebble.Driver())
	for n := range 10 * groups {
		c.step(backend.GroupID(1 + n%groups))
	}
	c.must(c.authority.Backend.(backend.Flusher).Flush())
	db := filepath.Join(c.current().authority.dir("/data"), "db")
	c.stopCleanly()
	newestLog := c.newestFile(db + "/*.log")
	for path := range files(t, c.disk, db) {
		wasFlushed := filepath.Ext(path) == ".log" && path != newestLog // Pebble deletes those in its own time.
		if wasFlushed || strings.HasPrefix(filepath.Base(path), "MANIFEST-") {
			c.must(c.disk.Remove(path))
		}
	}
	c.open()
	if whole := c.judge("a lost manifest", c.authority); len(whole) != groups {
		t.Errorf("%d of %d groups are whole", len(whole), groups)
	}
}
