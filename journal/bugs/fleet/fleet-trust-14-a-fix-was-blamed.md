# fleet-trust-14: a fix was blamed for the faulty build's states

**Found by** a tester who checked the clients' record with faulty builds, on real processes.

**How it showed.** The halted canary went on applying, so more of its replicas went wrong. The rollout to a fix then halted, and named the fix.

**The cause.** Only `back` quarantined all replicas of a build that had diverged.

**The fix.** A rollout from one new build to another does so too, if the first has not passed, or has diverged.

**The test.** `TestAFixIsNotBlamedForWhatTheFaultyBuildHasComputedSinceTheHalt`. The finder's script passes.

**The cost.** That host's state is copied from its peers.
