# driver-103: safe-to-stop allowed an outage beside a cut link between two hosts of 93481c62

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The link between both followers had been cut for 20 s. The leader was called safe to stop, and its group then served nothing.

**The cause.** That build refuses the order to try a link, and the command went on as if it had been tried.

**The fix.** It refuses while the host leads a group whose other voters all run that build, and says to drain the host. The new leader's report then shows the link. A driver already looked again after its drain.

**The tests.** `TestALeaderIsNotSafeToStopIfNoOtherVoterCanTryItsLinks`, and the finder's script, which failed without the fix.

**The cost.** In such a fleet, `host drain` must come before `host safe-to-stop`.
