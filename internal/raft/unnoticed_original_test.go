//go:build known_failures

package raft

import (
	"testing"
	"time"
)

// In these tests no host has a note of the copy (see package runs), as among hosts of 93481c62.

// Only a Rejoin can record a move, and that takes the replica's standing until it is committed. So a group
// that cannot spare the host records nothing, and the original passes for the host's store after a reboot.
// It fails with: seat is not accepted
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

// A copy of the whole device has the same folder. So has any copy where the system is not Linux, or if two hashes collide.
// The original is then just what the copy would be after it was put back, and that must heal with no command.
// It fails with: seat is not accepted
func TestAnOriginalIsNotAcceptedThoughItsCopyHasTheSameFolder(t *testing.T) {
	w, _ := movedToVolumes(t)
	original := w.moveTo(2, volume)
	w.wantCounting(3, "with the copy")
	w.restore(2, original)
	w.wantCounting(3, "with the original")
	w.expect(!w.at(2).accepted(2), "the original's seat is not accepted")
}

// Under TrustDisk an original without a mark calls itself proven, as one does that has outlived a drill on its copy.
// It fails with: seat is not accepted
func TestAnOriginalIsNotAcceptedThoughDisksAreTrusted(t *testing.T) {
	w, originals := movedToVolumes(t)
	w.startOn(2, originals[2])
	w.at(2).host.TrustsDisk = true
	w.wantCounting(3, "with the original")
	w.expect(!w.at(2).accepted(2), "the original's seat is not accepted")
}
