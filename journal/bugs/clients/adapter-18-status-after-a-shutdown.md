# adapter-18: indexes and term were 0 after a shutdown

**Found by** a reviewer, by reading.

**How it showed.** After `Shutdown`, `LastIndex`, `AppliedIndex` and `CurrentTerm` were 0, and the configuration was empty. hashicorp/raft keeps them.

**The cause.** Each was asked of the closed host.

**The fix.** The last status is kept before the host closes.

**The cost.** None.

**The test.** `TestIndexesTermAndConfigurationOutlastAShutdown`.
