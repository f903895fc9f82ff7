# driver-24: a way back that was detached on a full host fell behind for good

**How it showed.** Under the load of [driver-6](driver-6-a-copy-without-a-processor.md), in 2 runs of 9, the canary's way back was detached soon after its switch. Two minutes later it lacked some 700 MB,
so the old program alone could not have gone back, and `rollout forward` was still waiting for it.

**The cause.** It copied half as fast as the log grew, and so never came near enough to try to attach. A sprint is only for a pending switch.

**The fix** (`store/compaction.go`). Once a detached way back lacks over 16 MiB, it has those logs dropped of which it lacks more than their snapshots weigh. It tries to attach right after that, with a hold of 200 ms. That is repeated no sooner than 5 s after the last answer.
It does not lower any credit, since all hosts of a group may be in this state at once. A stop waits for no such request.

**The tests.** `TestAWayBackThatIsFarBehindHasLongLogsDroppedAndNotCopied` fails without the fix, and `TestAStopCompletesAWayBackThatWaitsForLogsToBeDropped` without its last part.
In six more real runs it was used five times, and no way back was awaited for more than about 20 s.

**The cost.** A snapshot of each such group, which is smaller than the copy that it saves. A follower that is down meanwhile may then need a snapshot, which for a state machine on disk is its whole state. A mirror that stays too slow goes on costing this, and the holds. Not measured.

**What is left.** Under that load the way back is still detached every few seconds, and is incomplete until it is attached again. With a large state, the writes during a snapshot may be more than one hold can copy.

**Attack.** Three flaws, each with a test that failed.
- If a replica never answered, the mirror gave up after 30 s and asked again at once. So it never copied that log, and the way back stayed detached for good. Such a request now ends after 30 s whatever others do,
  and that replica is not asked again until it has a newer snapshot (`TestAWayBackCopiesALogThatIsNotDropped`).
- A migration or a sprint waits for as long as any replica takes snapshots, also for one whose state machine fails or hangs. That one now answers without a snapshot (`TestAMirrorDoesNotWaitForTheSnapshotOfAStateMachineThatHangsOrHasFailed`).
- A host in this state leads, and dropped entries that a live follower was about to be sent. It now keeps them, as after any snapshot (`TestALeaderThatDropsItsLogForAMirrorKeepsWhatALiveFollowerLacks`).

The runs under real load were not repeated.
