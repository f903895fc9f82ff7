# library-30: Dissolve skips a replica that has stopped for good

**Found by** an independent test of the library, on real processes.

**How it showed.** A replica had stopped under `MinLevel`. `Dissolve` returned nil, and that replica and its file stayed, also after a restart.

**The cause.** A replica that has stopped drops every message but a probe.

**Open.** No fix was tried.

**The test.** `TestADissolvedGroupLeavesAHostWhoseReplicaHasStopped` is expected to fail.
