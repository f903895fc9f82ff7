# fleet-archive-18: a host that restarted on 0.0.6 served during a restore

**Found by** the audit of known bugs.

**How it showed.** It served the groups that were back.

**The cause.** That version knows nothing of restores.

**The fix.** While a host's directory shows a restore, its store has a required extension, which earlier builds refuse.

**The cost.** Two more writes of `STORE`. A host that is down when the restore ends must start once on the new build.

**The test.** `TestTheBaselineOpensNoStoreDuringARestoreAndEachAfterIt`.
