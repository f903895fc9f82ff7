package raft

import (
	"slices"
	"testing"
	"time"
)

// returned has host 3 come back from missing some entries, to a leader that does no background work.
func returned(t *testing.T) *world {
	w := newWorld(t, 3)
	w.at(1).host.CacheBytes, w.at(1).onlyNeeded = 0, true
	w.elect(1)
	w.only(1, 2)
	for range 3 {
		w.propose(1, "missed")
	}
	w.restart(3)
	w.heal()
	w.pass(300 * time.Millisecond)
	w.expect(len(slices.Collect(w.at(1).Loads())) == 1 && w.at(3).log.last < w.at(1).log.last, "what it missed can wait")
	return w
}

func TestWhatAFollowerMissedIsSentAtFullSpeedOnceAWriteNeedsIt(t *testing.T) {
	w := returned(t)
	w.only(1, 3)
	w.at(1).PeerDown(2)
	index := w.propose(1, "x")
	w.expect(w.at(1).commit == index, "the write commits with the follower that returned")
}

func TestAFollowerIsNeededOnceWritesWaitForAnotherThatAnswersButCannotSync(t *testing.T) {
	w := returned(t)
	w.at(2).stalled = true
	index := w.propose(1, "x")
	w.pass(w.at(1).host.Span(Patience) + 100*time.Millisecond)
	w.expect(w.at(1).commit == index, "the write commits with the follower that returned")
}

func TestAFollowerIsSentNoMoreThanItsCredit(t *testing.T) {
	w := newWorld(t, 3)
	w.at(3).host.Credit = 1000
	w.elect(1)
	follower := w.at(3)
	follower.stalled = true
	before := follower.log.last
	for range 50 {
		w.propose(1, string(make([]byte, 100-32)))
	}
	w.pass(300 * time.Millisecond)
	w.expect(follower.log.last == before+10, "it has been sent ten entries of 100 bytes")
	follower.stalled = false
	w.settle()
	w.expect(follower.log.last == before+50, "the rest follow as it acknowledges")
}

// The leader once took each such reply for the end of the install. It offered the snapshot
// again at once, and for a replica that was not proven it appended a Rejoin entry each time.
func TestAFollowerThatHasNotSyncedItsSnapshotIsOfferedItOnlyOnceAHeartbeat(t *testing.T) {
	w := newWorld(t, 3)
	w.elect(1)
	w.only(1, 2)
	index := w.propose(1, "missed")
	leader, follower := w.at(1), w.at(3)
	snapshot := leader.HeaderAt(index)
	snapshot.Blob, snapshot.Size = 1, 1
	leader.Compact(snapshot, index, false)
	w.heal()
	w.alsoHold(MsgSnapshot)
	w.pass(300 * time.Millisecond)
	offers := w.heldOf(MsgSnapshot)

	follower.stalled = true
	follower.Install(snapshot)
	w.deliver(offers[0])
	w.expect(len(w.heldOf(MsgSnapshot)) == len(offers), "a reply that shows no progress brings no new offer")
}
