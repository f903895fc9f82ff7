//go:build known_failures

package store

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/disk"
)

// garbleAround spoils the sector of the authority's log in which some bytes begin.
func (c *chronicle) garbleAround(data []byte) {
	path := c.fileOf(c.current().authority, ".log")
	log, err := disk.ReadFile(c.disk, path)
	c.must(err)
	c.must(garbleSector(c.disk, path, int64(bytes.Index(log, data))&^511))
}

func TestASalvageKeepsTheSoundFrontOfADamagedBatch(t *testing.T) {
	c := newChronicle(t, 1, flat.Driver())
	c.write(c.create(1, 0, 0), c.create(2, 0, 0))
	front, back := c.entries(0, 0, 1, 2000), c.entries(0, 0, 1, 2000)
	c.write(backend.Update{Group: 1, Entries: front}, backend.Update{Group: 2, Entries: back})
	c.write(c.create(3, 0, 0))
	c.crash(false)
	c.garbleAround(back[0].Data[1000:])
	if c.open(); c.Replicas()[0].Last != 1 {
		t.Fatal("group 1 has lost an entry whose bytes are sound")
	}
}

func TestASalvageKeepsTheEntriesOfAGroupThatWasWritingASnapshot(t *testing.T) {
	c := newChronicle(t, 1, flat.Driver())
	c.write(c.create(1, 0, 0), c.create(2, 0, 0))
	others := c.entries(0, 0, 1, 2000)
	c.write(backend.Update{Group: 2, Entries: others})
	c.write(backend.Update{Group: 1, Entries: c.entries(0, 0, 1, 100)})
	c.storeSnapshot(1, &backend.Snapshot{}, 100)
	c.crash(false)
	c.garbleAround(others[0].Data[1000:])
	if c.open(); c.Replicas()[0].Last != 1 {
		t.Fatal("group 1 has lost an entry, and had nothing in the damaged batch")
	}
}

func TestBoltIsExportedThoughItHasLostAFileWithoutData(t *testing.T) {
	r := onBoth(t, "bolt", "flat")
	r.must(r.DropMirror())
	r.stopCleanly()
	r.must(os.Remove(filepath.Join(r.current().authority.dir(r.options.Dir), "INSTANCE")))
	if err := Export(r.options, io.Discard); !errors.Is(err, ErrPartialBackup) {
		r.must(err)
	}
}

func TestALogThatHasLostItsEndIsNoticedAfterAPowerLoss(t *testing.T) {
	c := newChronicle(t, 1, flat.Driver())
	c.write(c.create(1, 1, 100))
	c.write(c.extend(1, 1, 2000))
	c.crash(true)
	c.options.RuntimeFS = disk.NewSim(1)
	f, err := c.disk.Edit(c.fileOf(c.current().authority, ".log"))
	c.must(err)
	c.must(f.Truncate(1024))
	c.open()
	c.wantStanding(backend.Stale)
}
