# driver-24: a way back that was detached on a full host fell behind for good

**How it showed.** Under the load of [driver-6](driver-6-a-copy-without-a-processor.md), in 2 runs of 9, the canary's way back was detached soon after its switch. Two minutes later it lacked some 700 MB,
so the old program alone could not have gone back, and `rollout forward` was still waiting for it.

**The cause.** It copied half as fast as the log grew, and so never came near enough to try to attach. A sprint is only for a pending switch.

**The fix** (`store/compaction.go`). Once a detached way back lacks over 16 MiB, it has those logs dropped of which it lacks more than their snapshots weigh. It tries to attach right after that, with a hold of 200 ms. That is repeated 5 s apart at most.
It does not lower any credit, since all hosts of a group may be in this state at once. A stop waits for no such request.

**The tests.** `TestAWayBackThatIsFarBehindHasLongLogsDroppedAndNotCopied` fails without the fix, and `TestAStopCompletesAWayBackThatWaitsForLogsToBeDropped` without its last part.
In six more real runs it was used five times, and no way back was awaited for more than about 20 s.

**The cost.** A snapshot of each such group, which is smaller than the copy that it saves. A follower that lags behind such a host then needs that snapshot. Not measured.

**What is left.** Under that load the way back is still detached every few seconds, and is incomplete until it is attached again. With a large state, the writes during a snapshot may be more than one hold can copy.
