# fleet-67: a blocked dry run of a recovery succeeded, as did a replacement that moved nothing

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `group recover --dry-run` printed `blocked:`, and exited with 0. After a repair had emptied a dead host, `host replace` said that the new one had taken over, and gave it nothing.

**The cause.** Neither command looked at its result.

**The fix.** Both fail. The second still retires the old host, says so, and names `host add`. That also goes for a spare host that is replaced by another.

**The tests.** `TestTheDryRunOfARecoveryThatIsBlockedFails` and `TestReplacingAHostThatHoldsNothingDoesNotSayThatTheNewOneHasTakenOver`.
