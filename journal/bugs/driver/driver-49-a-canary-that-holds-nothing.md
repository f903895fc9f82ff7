# driver-49: the canary could be a host that held nothing

**Found by** an independent test of upgrades, by reading.

**How it showed.** An empty spare was the canary, or was on the new release already and so made a canary seem needless. The first hosts to apply a command on that release were then a whole zone.

**The cause.** The canary was the first host of the first wave, if no host was done.

**The fix** (`withCanary`). Only hosts that hold one of the application's groups count for either.

**The test.** `TestTheCanaryHoldsAGroup` failed without the fix.

**The cost.** None.
