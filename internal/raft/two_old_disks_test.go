//go:build known_failures

package raft

import (
	"testing"
	"time"
)

// Hosts 1 and 2 are a minority of five. Host 3 has the write all along, and is only cut off.
// Waiting for host 3 is a right answer. Going on without the write is not.
func TestTwoOldDisksOfFiveDoNotOutvoteASavedWrite(t *testing.T) {
	w := founded(t, 5)
	old1, old2 := w.at(1).disk.clone(), w.at(2).disk.clone()
	w.only(1, 2, 3)
	saved := w.propose(1, "saved")
	w.expect(saved == w.at(1).commit, "hosts 1, 2 and 3 commit the write")

	w.restore(1, old1)
	w.restore(2, old2)
	w.only(1, 2, 4, 5)
	w.pass(10 * time.Second) // the world fails as soon as another entry is committed in its place

	w.heal()
	w.pass(10 * time.Second)
	w.expect(w.leader() != 0 && string(w.at(w.leader()).disk.entries[saved-1].Data) == "saved", "the group serves again once host 3 is back, and has the write")
}

// Hosts 1 and 2 move to byte copies on other machines while host 5 is down. Nobody vouches for anything.
// Later the first two machines start again, with their marks.
func TestTheOriginalsOfTwoMovedStoresDoNotOutvoteASavedWrite(t *testing.T) {
	w := founded(t, 5)
	original1, original2 := w.at(1).disk.clone(), w.at(2).disk.clone()
	w.restore(1, original1)
	w.restore(2, original2)
	if !w.serves(1, 2, 3, 4) {
		w.expect(w.serves(1, 2, 3, 4, 5), "the copies serve once every voter is there")
	}

	w.startOn(1, original1)
	w.startOn(2, original2)
	w.expect(!w.serves(1, 2, 5), "the originals lack that write, and make no quorum")
}
