package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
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

func TestASalvageKeepsTheEntriesBesideASnapshotOfAGroupThatWasRecoveredInThatRun(t *testing.T) {
	for _, driver := range []backend.Driver{flat.Driver(), pebble.Driver()} {
		c := newChronicle(t, 1, driver)
		c.write(c.create(1, 0, 0), c.create(2, 0, 0))
		for epoch := range backend.Incarnation(2) {
			recovered := c.create(1, 0, 0)
			recovered.State.Incarnation += (1 + epoch) << 32
			c.write(recovered, backend.Update{Group: 1, State: recovered.State})
		}
		others := c.entries(0, 0, 1, 2000)
		c.write(backend.Update{Group: 2, Entries: others})
		c.write(backend.Update{Group: 1, Entries: c.entries(0, 0, 1, 100)})
		c.storeSnapshot(1, &backend.Snapshot{}, 100)
		c.crash(false)
		c.garbleAround(others[0].Data[1000:])
		if c.open(); c.Replicas()[0].Last != 1 {
			t.Errorf("%s: group 1 has lost an entry, and had nothing in the damaged batch", driver.Name)
		}
	}
}
