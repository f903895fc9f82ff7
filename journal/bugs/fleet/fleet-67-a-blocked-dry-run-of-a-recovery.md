# fleet-67: the dry run of a recovery that was blocked succeeded

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** In a restore whose stores were not yet accepted, `group recover --dry-run` printed `blocked:`, and exited with 0.

**The cause.** It returned before it asked the plan. **The fix** is to ask first, which costs nothing.

**The test.** `TestTheDryRunOfARecoveryThatIsBlockedFails`.
