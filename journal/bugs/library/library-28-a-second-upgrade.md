# library-28: a second Upgrade cancelled the first

**Found by** an independent test of the library, on real processes.

**How it showed.** With a voter down, a raise of the application's level ran out of time, and so did one of the protocol's. When the voter returned, only the second took effect, though "the raise goes on even if ctx ends".

**The cause.** A proposal replaces the pending level.

**A fix was undone.** The leader proposed the join of the two. But an independent tester showed that replacing it is the only way to withdraw a mistaken level, so that one then blocked every other raise for good. That is worse.

**The fix** keeps both. A part of the level that the caller leaves 0 stays as it is pending, and one that it names replaces that. A follower passes the 0 on, which a leader of 93481c62 reads as 1, and so still cancels.

**The tests.** `TestASecondUpgradeDoesNotCancelOneThatIsPending`, which was expected to fail, and `TestAnUpgradeThatNamesBothPartsWithdrawsAPendingLevel`.

**The cost.** A raise of one part now waits for a pending raise of the other, until a call names both. No entry has changed its meaning.
