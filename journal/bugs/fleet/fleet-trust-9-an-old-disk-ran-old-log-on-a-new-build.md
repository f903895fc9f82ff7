# fleet-trust-9: an old disk's log was run by a later build, and served

**Found by** a tester who followed up reports, on real processes.

**How it showed.** A host came back on a copy of its disk from before a feature switch was removed. It computed other balances, and led, under a healthy status.

**The cause.** Outside a rollout nothing compared a replica whose build had changed.

**The fix.** Any change of build voids the evidence, so the host compares its replicas, and refills those that differ.

**The test.** `TestOldLogThatAnotherBuildRunsIsNotServed`. The finder's script passes.

**The cost.** See [the design](../../design/trust.md#cost).
