package raft

import (
	"testing"
	"time"
)

// A virtual machine is put back to a snapshot of its disk and its memory. So the replica has the same boot as
// before, and lacks entries that it has acknowledged. Its leader can see that in the very first rejection.
func TestAFollowerThatIsPutBackWithItsMemoryCatchesUp(t *testing.T) {
	w := founded(t, 3)
	boot, old := w.at(2).boot, w.at(2).disk.clone()
	w.only(1, 2)
	saved := w.propose(1, "saved")
	w.expect(saved == w.at(1).commit, "hosts 1 and 2 commit the write")

	w.startOn(2, old)
	w.at(2).boot = boot
	w.at(1).PeerDown(2) // its connections do not survive that
	w.pass(30 * time.Second)
	w.propose(1, "next")
	w.pass(30 * time.Second)
	w.expect(w.at(2).log.synced >= saved, "host 2 has the write again, after a minute with its leader")
}

func TestAFollowerThatIsPutBackWithItsMemoryAndItsConnectionsCatchesUpAtTheNextWrite(t *testing.T) {
	w := founded(t, 3)
	boot, old := w.at(2).boot, w.at(2).disk.clone()
	w.propose(1, "saved")
	w.startOn(2, old)
	w.at(2).boot = boot
	next := w.propose(1, "next")
	w.pass(3 * time.Second)
	w.expect(w.at(2).log.synced == next, "host 2 has both writes")
}
