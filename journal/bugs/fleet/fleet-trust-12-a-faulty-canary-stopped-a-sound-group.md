# fleet-trust-12: a faulty canary stopped a sound group beside a new disk

**Found by** the random test of trust.

**How it showed.** An old replica had been filled by a host that later became the canary. When the canary differed, the group went into dispute, and answered nothing.

**The cause.** A replica counted as touched by the new build if its teacher ran that build now, though a host on probation gives no snapshot.

**The fix.** A teacher counts only if the new build may have been trusted on it.

**The test.** `TestAFaultyCanaryStopsNoGroupWhoseOldReplicasAreOnNewDisks`, and `TestNoClientSeesAnAnswerOfABuildThatIsWrongOnEveryCommand`.

**The cost.** None.
