package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
)

func TestASalvageKeepsTheEntriesBesideASnapshotThoughAnotherGroupWasRecovered(t *testing.T) {
	c := newChronicle(t, 1, flat.Driver())
	recovered := c.create(2, 1, 2000)
	recovered.State.Incarnation += 1 << 32
	c.write(c.create(1, 0, 0))
	c.write(recovered)
	c.write(backend.Update{Group: 1, Entries: c.entries(0, 0, 1, 100)})
	c.storeSnapshot(1, &backend.Snapshot{}, 100)
	c.crash(false)
	c.garbleAround(recovered.Entries[0].Data[1000:])
	if c.open(); c.Replicas()[0].Last != 1 {
		t.Fatal("group 1 has lost an entry, and had nothing in the damaged batch")
	}
}
