# check-12: the rig missed a write that lay across two records of a backup

**Found by** the independent tester who checked every promise, on real processes.

**How it showed.** With seed 401, the stage `backups` said that three backups lacked one and the same write. It was read back from all five voters after a restore.

**The cause.** The rig searched the raw file, and a snapshot is cut into a record for each MiB, also within a value. The three files were gone, so that is inferred. But in a backup of 180,000 keys, taken with no fault, the raw search missed three, each at such a seam.

**The fix.** The rig joins the records' bodies first, and then missed none of those. See [the changed checks](../../testing/changed-checks.md#after-the-testers).

**The test.** None but the stage.

**The cost.** None.
