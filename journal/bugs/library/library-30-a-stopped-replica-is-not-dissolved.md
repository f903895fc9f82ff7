# library-30: Dissolve skips a replica that has stopped for good

**Found by** an independent test of the library, on real processes.

**How it showed.** A replica had stopped under `MinLevel`. `Dissolve` returned nil, and that replica and its file stayed, also after a restart.

**The cause.** A replica that has stopped drops every message but a probe.

**The fix.** Such a replica heeds a member's word that the group has ended. If it hears no leader for three election timeouts, it asks with a probe, which a tombstone answers on any build.
One that a recovery has stopped does neither, since it may be the last of its history.

**The tests.** `TestADissolvedGroupLeavesAHostWhoseReplicaHasStopped`, which was expected to fail, and `TestAStoppedReplicaThatHasMissedTheEndOfItsGroupAsksForIt`.

**The cost** is those probes. **What is left:** a stopped replica that is only removed stays until it runs again, and a build that lacks the kind cannot delete its files.
