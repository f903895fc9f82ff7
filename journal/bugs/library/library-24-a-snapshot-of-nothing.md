# library-24: Group.Snapshot returned nil and took no snapshot

**Found by** an independent test of the public API, on real processes.

**How it showed.** Just after a restart, every call returned nil, and every snapshot stayed at index 1 of 25. The next step of "Deleting old code", a build with `MinLevel`, then stopped the replicas.

**The cause.** The task aimed at the replica's own commit index. After a start that is the index of its snapshot, and on a follower that is cut off it is as old as the cut.

**The fix.** The goal is a read index. Without a leader and its quorum the call fails with `ErrUnavailable`.
`Host.SnapshotLongLogs` is unchanged: it promises no index, and only shortens a later replay.

**The test.** `TestASnapshotJustAfterARestartCoversAllThatWasCommittedOrFails`.

**The cost.** One round of heartbeats for each call. A replica without a quorum can no longer be told to take a snapshot; it still takes those that its log's size calls for.
