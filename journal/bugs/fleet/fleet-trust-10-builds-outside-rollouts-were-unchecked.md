# fleet-trust-10: a build that came by hand, or by a restart, was never compared

**Found by** a review of the documents against the promises.

**How it showed.** A faulty build that was installed by hand, by `rollout restart` or in a new image led and answered at once.

**The cause.** Probation began only while a rollout was going forward.

**The fix.** The host is its own canary, and is not ready until it has passed.

**The test.** `TestABuildThatComesByHandIsItsOwnCanary`, `TestARollingRestartHaltsAtAFaultyFile`, `TestAFleetThatIsStoppedAndStartedOnAnotherBuildServes`.

**The cost.** See [the design](../../design/trust.md#cost).
