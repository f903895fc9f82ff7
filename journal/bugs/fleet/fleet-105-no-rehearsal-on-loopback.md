# fleet-105: a fleet could not be restored on loopback

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** With 127.0.0.1 in the cluster file, the restored hosts kept dialling the live addresses, and the recovery of the directory failed.

**The cause.** No host announced loopback in place of another address, lest a wrong flag cut it off.

**The fix.** It does if its cluster file has every host on loopback.

**The tests.** `TestAHostMovesToLoopbackOnlyWithItsWholeFleet`, and the finder's script, which failed without the fix.

**The cost.** A live host that is given a rehearsal's cluster file announces addresses at which no peer reaches it, until it is started with the right one.
