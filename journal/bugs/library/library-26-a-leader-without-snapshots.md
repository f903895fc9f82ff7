# library-26: a leader that could not write a snapshot kept leading, and an empty member was never refilled

**Found by** an independent test of the public API, on real processes.

**How it showed.** With a kind that has `Sync`, the leader's capture hung or kept failing. A voter returned with an empty disk, and was still empty after 90 s. The leader called itself fit.

**The cause.** Only the leader takes a full snapshot for a peer, and its trouble with one never reached the policy of leadership.

**The fix.** A replica counts as damaged once a full snapshot has been awaited for 30 election timeouts, while its capture stood still or kept failing. It then hands over. That is the limit after which a backup gives up too.
A shorter one would pass leadership round among machines that are only slow to write their first byte.

**The test.** `TestALeaderThatCannotWriteASnapshotHandsOverSoThatAnEmptyMemberIsRefilled`.

**The cost.** If every voter's capture fails, leadership keeps moving, ever more slowly, for as long as a member waits.

**Attack.** An independent tester found that a machine which needs 35 s for its first byte then never refilled anybody, since each leader handed over after 30 s. A replica whose capture has ended late now gives the next twice as long
(`TestAnEmptyMemberIsRefilledThoughEveryCaptureIsSlowerThanALeaderMayBe`). Such a refill still takes a round of handovers more than on 93481c62.
That patience never falls, so a replica whose capture once hung for an hour waits two hours for the next, until its host restarts.
