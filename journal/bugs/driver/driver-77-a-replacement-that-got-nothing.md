# driver-77: `host replace` said that a host had taken over, and gave it nothing

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A repair had already moved the dead host's replicas. The command succeeded, and the new host stayed empty.

**The cause.** The command did not look at its result.

**The fix.** It fails if the new host holds nothing, says that the old one is retired, and names `rebalance`.

**The test.** The end of `TestALocalHostJoinsThoughEveryFounderIsRetired`. The finder's script passes.

**The cost.** Replacing one spare by another now exits with status 1; `host remove` does that.

**What is left.** `Client.ReplaceHost` still returns nil, since it has moved all that there was.
