//go:build known_failures

package store

import (
	"io"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
)

// The sector lies in the middle of group 1's entry. Only the first order fails, in which group 2's entry is too short to end a part.
func TestASalvageKeepsAShortEntryInFrontOfADamagedOne(t *testing.T) {
	for _, driver := range []backend.Driver{flat.Driver(), pebble.Driver()} {
		for _, order := range []string{"in front", "behind", "in another batch"} {
			c := newChronicle(t, 1, driver)
			c.write(c.create(1, 0, 0), c.create(2, 0, 0))
			large := backend.Update{Group: 1, Entries: c.entries(0, 0, 1, 4096)}
			short := backend.Update{Group: 2, Entries: c.entries(0, 0, 1, 100)}
			switch order {
			case "in front":
				c.write(short, large)
			case "behind":
				c.write(large, short)
			default:
				c.write(short)
				c.write(large)
			}
			c.write(backend.Update{Group: 2, Entries: c.entries(1, 0, 1, 100)})
			c.crash(false)
			c.garbleAround(large.Entries[0].Data[2000:])
			said := Export(c.options, io.Discard)
			c.open()
			kept, err := c.authority.Replica(2)
			if c.must(err); kept.Last != 2 {
				t.Errorf("%s, %s: group 2 keeps %d of 2 entries, and had no byte in the damaged sector. The export said: %s", driver.Name, order, kept.Last, said)
			}
		}
	}
}
