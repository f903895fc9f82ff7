package store

import (
	"maps"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
)

// Every table and value file is sound.
func TestALostManifestCostsNoGroupItsEntries(t *testing.T) {
	const groups = 3
	c := newChronicle(t, 1, pebble.Driver())
	for n := range 10 * groups {
		c.step(backend.GroupID(1 + n%groups))
	}
	c.must(c.authority.Backend.(backend.Flusher).Flush())
	db := filepath.Join(c.current().Authority.Dir("/data"), "db")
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

func TestADamagedManifestOrALostMarkerCostsNoGroupItsEntries(t *testing.T) {
	const groups = 3
	harms := []harm{{"pebble", "/MANIFEST", (*rig).garble}, {"pebble", "marker.manifest", (*rig).lose}, {"pebble", "marker.format", (*rig).lose}}
	eachHarm(t, harms, func(t *testing.T, h harm) {
		c := newChronicle(t, 1, pebble.Driver())
		for n := range 10 * groups {
			c.step(backend.GroupID(1 + n%groups))
			c.must(c.authority.Backend.(backend.Flusher).Flush())
		}
		c.stopCleanly()
		h.do(c.rig, c.current().Authority, h.file)
		c.open()
		if whole := c.judge(h.file, c.authority); len(whole) != groups {
			t.Errorf("%d of %d groups are whole", len(whole), groups)
		}
	})
}

func TestReadsThatFailByChanceCostASalvageNothing(t *testing.T) {
	c := newChronicle(t, 1, flat.Driver())
	for n := range 200 {
		c.step(backend.GroupID(1 + n/10))
	}
	path := c.fileOf(c.current().Authority, ".log")
	c.crash(false)
	c.must(garbleSector(c.disk, path, 512))
	salvaged := func() map[backend.GroupID]bool {
		s := newStore(c.options)
		s.record.Store(c.current())
		remains, err := s.openRemains(c.current().Authority)
		c.must(err)
		defer remains.Close()
		readable, err := readableParts(remains)
		c.must(err)
		return c.judge("a garbled sector", readable)
	}
	want := salvaged()
	c.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRead && c.rng.IntN(2) == 0 {
			return syscall.EIO
		}
		return nil
	})
	if got := salvaged(); len(want) < 18 || !maps.Equal(got, want) {
		t.Fatalf("%d groups are whole, and %d without the failing reads", len(got), len(want))
	}
}
