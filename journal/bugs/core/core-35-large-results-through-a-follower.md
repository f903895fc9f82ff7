# Small writes with large results timed out at a follower (core-35)

**How it showed.** A healthy group was sent 100 small writes through a follower, each with a result of 1 MiB. All took effect. After 5 s, 26 ended as unknown, and their results were gone. So did a single write with a result of 33 MiB.

**The cause.** Admission counts a write's command, and cannot know its result. The leader's replies overflowed its queue to the follower, which was not told. The follower's own state machine had made the same results,
but the session table keeps only 8 MiB of them, and had dropped them before the follower looked.

**The fix.** What the table drops of the replica's own forwarded writes is kept until the job has returned, and the follower then answers its writes from that at once.

**The tests.** `TestSmallWritesWithLargeResultsAreAnsweredOrRefusedThroughAFollower` failed in three runs of three without the fix. Two tests that counted on the loss were [changed](../../testing/changed-checks.md), and one of them now demands the result.

**The cost.** Those results stay in memory until the job has returned, and each job begins with a list of the forwarded writes; not measured. What the table decides, and its bytes, are the same.

**Attack.** At first every dropped result was kept, on every replica. One job of a replica that catches up or replays can have thousands of commands, so its memory had no useful bound: 95 MiB for 100 writes of other hosts
(`TestAJobKeepsNoMoreResultsThanTheTableAndItsOwnWritesNeed`). By reading, the rest held: a result is matched by client, seq and command, no job runs while the shard looks, and snapshots and checksums see none of it.
