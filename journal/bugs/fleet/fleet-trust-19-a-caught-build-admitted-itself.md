# fleet-trust-19: a build that had been caught admitted itself

**Found by** a tester of the new rules of trust, on real processes.

**How it showed.** After a refill, one lucky checksum, a frozen peer or a fallback, a host served on a build that had differed.

**The cause.** Only evidence for a build was kept, so a host that was its own canary tried again and again.

**The fix.** The note names the builds that have differed. No host that hears of that admits such a build by itself.

**The test.** `TestNoHostAdmitsABuildThatHasBeenCaughtByHand`, `TestABuildThatComesByHandIsNotComparedUntilItIsLucky`, `TestAFallbackToACaughtBuildIsNotTriedOutAgain`, and the scripts `trust/1` to `trust/4`.

**The cost.** A sound build that differs on old log needs `host end-probation`, or a rollout.
