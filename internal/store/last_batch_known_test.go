//go:build known_failures

package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/pebble"
)

// Group 2's entry lies behind the damage, in the same block of 32 KiB.
func TestASalvageOfPebbleKeepsTheSoundRestOfADamagedBlock(t *testing.T) {
	c := newChronicle(t, 1, pebble.Driver())
	c.write(c.create(1, 0, 0), c.create(2, 0, 0))
	front, back := c.entries(0, 0, 3, 2000), c.entries(0, 0, 1, 2000)
	c.write(backend.Update{Group: 1, Entries: front}, backend.Update{Group: 2, Entries: back})
	c.write(c.create(3, 0, 0))
	c.crash(false)
	c.garbleAround(front[1].Data[1000:])
	c.open()
	for _, r := range c.Replicas() {
		if r.Group == 2 && r.Last == 1 {
			return
		}
	}
	t.Fatal("group 2 has lost an entry whose bytes are sound")
}
