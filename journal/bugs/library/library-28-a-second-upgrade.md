# library-28: a second Upgrade cancelled the first

**Found by** an independent test of the library, on real processes.

**How it showed.** With a voter down, a raise of the application's level ran out of time, and so did one of the protocol's. When the voter returned, only the second took effect, though "the raise goes on even if ctx ends".

**The cause.** A proposal replaces the pending level.

**A fix was undone.** The leader proposed the join of the two. But an independent tester showed that replacing it is the only way to withdraw a mistaken level, so that one then blocked every other raise for good. That is worse.

**It is open.** Ask for both levels in one call, or repeat the first. `TestASecondUpgradeDoesNotCancelOneThatIsPending` is expected to fail.
