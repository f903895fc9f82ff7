package raft

import (
	"strings"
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

// putBackWithMemory has a replica go on from an old disk, with its mark and its boot.
func (w *world) putBackWithMemory(host id, old image) {
	boot := w.at(host).boot
	w.startOn(host, old)
	w.at(host).boot = boot
}

// Host 3 has heard from that very boot since, when it had the write.
func TestAVoterThatIsPutBackWithItsMemoryIsNotCountedByAPeerThatHasHeardItSince(t *testing.T) {
	w := founded(t, 3)
	old := w.savedOn(1, 2)
	w.only(2, 3)
	w.alsoHold(MsgPreVoteReply)
	w.campaign(2)
	if len(w.heldOf(MsgPreVoteReply)) == 0 {
		t.Fatal("could not set up: host 3 has not heard host 2")
	}
	w.putBackWithMemory(2, old[2])
	w.serves(2, 3)
	w.expect(strings.Contains(w.at(3).Status().Withholds, "host 2 had entry 3"), "host 3 says why there is no leader")
	w.wantCounting(3, "once host 1 is back")
}
