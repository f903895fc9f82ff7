# fleet-trust-22: a practice rollback made a later faulty canary the reference

**Found by** a tester of the new rules of trust, on real processes.

**How it showed.** In the next rollout, with no commit between, the canary outvoted the sound hosts, and its groups stopped.

**The cause.** The mark of a host that has returned from a new build was cleared only by a commit or a finished rollback.

**The fix.** It is also cleared when the host's starting build changes.

**The test.** `TestAFaultyCanaryStopsNoGroupAfterAnUncommittedRolloutWithAPracticeRollback`, and the script `trust/9`.

**The cost.** None.
