# library-28: a second Upgrade cancelled the first

**Found by** an independent test of the library, on real processes.

**How it showed.** With a voter down, a raise of the application's level ran out of time, and so did one of the protocol's. When the voter returned, only the second took effect, though "the raise goes on even if ctx ends".

**The cause.** A proposal replaces the pending level.

**The fix.** The leader proposes the join of the two. What an entry does is unchanged.

**The test.** `TestASecondUpgradeDoesNotCancelOneThatIsPending`.

**The cost.** A voter that blocks the first raise blocks the second too. Status names it.
