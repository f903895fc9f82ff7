package raft

import (
	"testing"
	"time"
)

// returned has host 3 come back from missing some entries, to a leader that has no leisure.
func returned(t *testing.T) *world {
	w := newWorld(t, 3)
	w.at(1).host.CacheBytes, w.at(1).noLeisure = 0, true
	w.elect(1)
	w.only(1, 2)
	for range 3 {
		w.propose(1, "missed")
	}
	w.restart(3)
	w.heal()
	w.pass(300 * time.Millisecond)
	w.expect(w.at(1).WantsLoad(true) && w.at(3).log.last < w.at(1).log.last, "what it missed waits for leisure")
	return w
}

func TestWhatAFollowerMissedIsSentAtFullSpeedOnceAWriteNeedsIt(t *testing.T) {
	w := returned(t)
	w.only(1, 3)
	w.at(1).PeerDown(2)
	index := w.propose(1, "x")
	w.expect(w.at(1).commit == index, "the write commits with the follower that returned")
}

func TestLeisureEndsWhenWritesWaitForAFollowerThatAnswersButCannotSync(t *testing.T) {
	w := returned(t)
	w.at(2).stalled = true
	index := w.propose(1, "x")
	w.pass(1100 * time.Millisecond)
	w.expect(w.at(1).commit == index, "the write commits with the follower that returned")
}

func TestLeisureEndsWhenTheGroupOutrunsTheFollower(t *testing.T) {
	w := returned(t)
	index := w.propose(1, string(make([]byte, DefaultLimits().InFlightBytes)))
	w.expect(w.at(3).log.last == index, "it catches up without leisure")
}

func TestWhatIsWrittenAfterAFollowersReturnNeverWaitsForLeisure(t *testing.T) {
	w := returned(t)
	leader := w.at(1)
	load := leader.TakeLoad(true)
	index := w.propose(1, "x")
	w.alsoHold(MsgAppend)
	leader.Loaded(load, leader.disk.entries[load.First-1:load.Last])
	w.settle()
	sent := w.heldOf(MsgAppend)
	w.expect(sent[0].Token == AtLeisure, "the follower is told that the old entries can wait")
	w.heal()
	w.deliver(sent...)
	w.expect(w.at(3).log.last == index, "the new one follows without leisure")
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
