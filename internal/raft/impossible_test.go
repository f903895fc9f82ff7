//go:build known_failures

package raft

import (
	"testing"
	"time"
)

// The files journal/impossible-*.md say which of these no rule can mend. The world fails a
// test as soon as an entry is committed in the place of another, which is how most of them end.

// It fails with: has committed
func TestAWriteSurvivesThoughEveryDiskThatHasItIsPutBack(t *testing.T) {
	w := founded(t, 3)
	old := w.savedOn(1, 2)
	w.restore(1, old[1])
	w.restore(2, old[2])
	w.serves(1, 2, 3)
}

// It fails with: has committed
func TestAVouchingForAnOldDiskLosesNoWrite(t *testing.T) {
	w := founded(t, 3)
	w.restore(2, w.savedOn(1, 2)[2])
	w.at(2).Vouch()
	w.serves(2, 3)
}

// Every volume goes missing in turn, and the folders beneath are accepted. Then all machines reboot with their volumes.
// It fails with: has committed
func TestAcceptingTheFoldersBeneathTheVolumesLosesNoWrite(t *testing.T) {
	w := founded(t, 3)
	volumes := map[id]image{}
	for host := id(1); host <= 3; host++ {
		volumes[host] = w.at(host).disk.clone()
	}
	for host := id(1); host <= 3; host++ {
		w.wipe(host)
		w.accept(host)
		if w.counting(1, 2, 3) != 3 {
			t.Fatal("could not set up: a folder was not refilled")
		}
	}
	for host, disk := range volumes {
		w.restore(host, disk)
	}
	w.serves(1, 2, 3)
}

// The operator's word is true when it is given. Host 3 is down from before the move until host 1 has died.
// It fails with: has committed
func TestTheOriginalOfAVouchedCopyMakesNoQuorumWithAVoterThatMissedTheMove(t *testing.T) {
	w, _ := movedToVolumes(t)
	original := w.at(2).disk.clone()
	copied := original.clone()
	copied.folder++
	w.only(1, 2)
	w.restore(2, copied)
	w.at(2).Vouch()
	if !w.serves(1, 2) {
		t.Fatal("could not set up: the copy does not serve")
	}
	w.startOn(2, original)
	w.serves(2, 3)
}

// It fails with: has committed
func TestAVoterThatIsPutBackWithItsMemoryMakesNoQuorum(t *testing.T) {
	w := founded(t, 3)
	w.putBackWithMemory(2, w.savedOn(1, 2)[2])
	w.serves(2, 3)
}

// No disk is old. But hosts 1 and 2 would have the same bytes if host 2 had served with host 3, and had then been put back.
// It fails with: writes continue with one replica down
func TestTwoOfThreeServeAfterOneOfThemHasLostItsPower(t *testing.T) {
	w := founded(t, 3)
	w.savedOn(1, 2)
	w.restore(2, w.at(2).disk)
	w.pass(time.Minute)
	w.expect(w.serves(1, 2), "writes continue with one replica down")
}

// The three have never heard of another member. They would have the same bytes if they were the whole cluster, and two had rebooted.
// It fails with: has committed
func TestOldDisksAndARemovedVoterThatKnowNoOtherHostLoseNoWrite(t *testing.T) {
	w := outgrownWithoutHost3(t)
	w.expect(!w.serves(1, 2, 3), "the three that lack the write make no quorum")
}

// Likewise, but all three are put back, and are a minority of the seven voters that the group has by then.
// It fails with: has committed
func TestThreeOldDisksOfSevenThatKnowNoOtherHostLoseNoWrite(t *testing.T) {
	w := threeOf(t, 7)
	old := w.savedOn(1, 2, 3, 4, 5, 6, 7)
	for host := id(4); host <= 7; host++ {
		_, _ = w.addVoter(host)
	}
	for host := id(1); host <= 3; host++ {
		w.restore(host, old[host])
	}
	w.expect(!w.serves(1, 2, 3), "the three that lack the write make no quorum")
}

// outgrownWithoutHost3 returns a group that removed host 3 while it was down, and grew to five voters. Two of those are on disks from before.
func outgrownWithoutHost3(t *testing.T) *world {
	w := threeOf(t, 6)
	old := w.savedOn(1, 2, 4, 5, 6)
	_, _ = w.change(1, Change{Remove: []id{3}})
	for host := id(4); host <= 6; host++ {
		_, _ = w.addVoter(host)
	}
	w.expect(w.counting(1, 2, 4, 5, 6) == 5 && countVoters(w.at(1).members) == 5, "five voters take a write")
	w.restore(1, old[1])
	w.restore(2, old[2])
	return w
}
