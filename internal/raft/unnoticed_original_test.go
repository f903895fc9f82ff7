//go:build known_failures

package raft

import (
	"testing"
	"time"
)

// A snapshot has only the last record of each host. If that is of a third store, which is not accepted, the original
// cannot tell that it was ever left, and looks just like a volume that returns. It is accepted, though the copy is too.
func TestAnOriginalIsNotAcceptedAfterASnapshotHasOnlyAThirdStore(t *testing.T) {
	w, originals := movedToVolumes(t)
	w.startOn(2, image{Replica: w.empty, folder: volume + 1})
	w.wantCounting(3, "with an empty folder")
	header := w.at(1).HeaderAt(w.at(1).commit)
	w.restore(2, originals[2])
	w.at(2).Install(header)
	w.wantCounting(3, "with the original")
	w.expect(!w.at(2).accepted(2), "the original's seat is not accepted")
}

// Only a Rejoin can record a move, and that takes the replica's standing until it is committed. So a group
// that cannot spare the host records nothing, and the original passes for the host's store after a reboot.
func TestAnOriginalIsNotAcceptedThoughNoGroupCouldSpareItsCopy(t *testing.T) {
	w, _ := movedToVolumes(t)
	w.only(1, 2)
	w.pass(2 * time.Second)
	original := w.moveTo(2, volume+1)
	w.expect(w.counting(1, 2) == 2, "two of three serve")
	w.restore(2, original)
	w.heal()
	w.campaign(1)
	w.wantCounting(3, "with the third back")
	w.expect(!w.at(2).accepted(2), "the original's seat is not accepted")
}
