//go:build known_failures

package raft

import "testing"

// A record names only the host's last store. If that is a third one, which is not accepted, the original cannot
// tell that it was ever left, and looks just like a volume that returns. It is accepted, though the copy is too.
func TestAnOriginalIsNotAcceptedAfterAThirdStoreHasHadItsSeat(t *testing.T) {
	w, originals := movedToVolumes(t)
	w.startOn(2, image{Replica: w.empty, folder: volume + 1})
	w.wantCounting(3, "with an empty folder")
	w.restore(2, originals[2])
	w.wantCounting(3, "with the original")
	w.expect(!w.at(2).accepted(2), "the original's seat is not accepted")
}
