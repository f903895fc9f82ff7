//go:build known_failures

package raft

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// Host 3 runs on the disk beneath its volume, and is given no seat. The store that has the seat is the voter, and it has promised nothing.
func TestALevelDoesNotRiseOnThePinOfAStoreThatHasNoSeat(t *testing.T) {
	w := founded(t, 3)
	w.refill(2) // so that no further seat is given
	volume := w.at(3).disk.clone()
	w.wipe(3)
	w.beat(1)
	w.at(1).ProposeLevel(levelTwo)
	w.beat(1)
	w.expect(w.at(3).Standing() == backend.Stale && w.at(1).seat(3).Began == volume.Ticket.Began, "the volume still has the seat")
	w.expect(w.at(1).Levels().Active == backend.FirstLevel, "the level waits for the store that is the voter")
}
