//go:build known_failures

package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
)

// The snapshot is finished, so the lost batch may have named it as that of another history.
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
