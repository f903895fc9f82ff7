# fleet-archive-1: a restore gave old log to a build that had not run it

**Found by** a tester of backups and restores, and a tester who tried other systems' incidents.

**How it showed.** After a switch was removed as the manual says, a restore succeeded with 21 of 22 balances wrong. After `MinLevel` rose, no build could restore the newest cut, and `archive check` passed.

**The cause.** The program was held against the builds of the last cut alone, and a rollout renewed no snapshot. A standby never took new snapshots.

**The fix.** A program applies only log that was written while it served: see [the design](../../design/archive-programs.md).

**The cost.** Two more sets of snapshots for each rollout, and each standby downloads them. If a rollout outruns the first, cuts do not count meanwhile. A cut of 0.1.0 that spans a rollout needs `--any-program`.

**The test.** `TestOnlyAProgramThatServedSinceTheSnapshotIsGivenTheLog`, and `TestANewProgramGetsNewSnapshotsBeforeACutCountsAsRestorable`.
