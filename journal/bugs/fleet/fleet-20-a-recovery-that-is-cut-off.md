# fleet-20: a recovery that was cut off left one voter, and its repeat said that all was well

**How it showed.** `group recover` was killed while it copied the group to its other hosts, which is its long part. Run again, it said only that the group "needs no recovery". The documented restore then compared the replicas
that there were, and let the clients start, though one disk might hold all their writes. Only `afloat status` showed it.

**The cause.** The survivor is recorded alone before the copy, so the directory no longer says which hosts were to follow.

**The fix.** The refusal says how many voters the group lacks, and names `afloat repair`, which finishes the work. The page says so too, and asks for a healthy status before the clients start.

**The test.** `TestARecoveryThatWasCutOffWhileItCopiedSaysHowToFinishIt`. Without the fix the refusal names no remedy.

**The cost.** None.

**Attack.** A repeat that comes earlier, while the survivor still rebuilds, was worse: see [fleet-22](fleet-22-a-recovery-that-is-repeated-early.md).
