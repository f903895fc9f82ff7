# fleet-trust-2: a canary that was cut off passed uncompared

**Found by** a tester of rollouts, on real processes.

**How it showed.** A host without Raft links became the canary of a faulty build, and passed. It led once its links were back.

**The cause.** The controller skipped unhealthy replicas, and then ended the probation of the whole host.

**The fix.** The controller lists the replicas that matched, and admits a build only on a real match.

**The test.** `TestACanaryThatIsCutOffPassesNothing`, `TestAHostWithoutReplicasAdmitsNoBuild`. The finder's script passes.

**The cost.** See [the design](../../design/trust.md#cost).
