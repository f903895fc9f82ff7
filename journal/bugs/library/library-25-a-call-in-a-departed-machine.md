# library-25: a call was never answered if its replica left while the state machine hung

**Found by** an independent test of the public API, on real processes.

**How it showed.** `Apply` or `Query` hung, and the group was dissolved or the host removed. `Do` and `Read` without a deadline then waited as long as the machine did.

**The cause.** Only a beat times out the requests that a running job holds, and a replica that had left or stopped got no beats.

**The fix.** The shard times those out for such replicas too. To end them at once would take their answers from the callers of a sound machine.

**The test.** `TestACallInAHungMachineEndsThoughItsReplicaLeavesOrStops`.

**The cost.** None.
