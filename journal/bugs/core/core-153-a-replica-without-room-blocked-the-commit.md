# core-153: a removed replica that could not be set aside blocked the commit

**Who found it.** An independent test of [core-140](core-140-removed-by-a-second-history.md), on real processes.

**How it showed.** A host was down while its replica was moved away, and missed a blackout. Its disk had no room for the copy that core-140 keeps. `rollout commit` refused, and said that the new release might be at fault.

**The cause.** The commit took every replica that had stopped for a sign of a faulty release.

**The fix.** It leaves out a replica that has stopped because it was removed, and waits to be set aside, which each host now counts. Status still calls the fleet unhealthy, and says how much to free.

**The test.** `TestARemovedReplicaThatWaitsForRoomToBeSetAsideBlocksNoCommit` fails without the fix. On four real hosts, with 100 MiB free beside a replica of 150 MiB, the commit now succeeds.
