# fleet-trust-1: hosts that had passed went back on probation

**Found by** a tester of rollouts, on real processes.

**How it showed.** After `back --hosts 1` and `forward --hosts 1`, each other host was on probation from its next restart. Once a whole copyset had restarted, its groups answered nothing, under a healthy status.

**The cause.** Any rollback withdrew every pass, and a host that had joined later had none.

**The fix.** An admission is withdrawn only by a finished rollback, and a host takes it from any other host on its build.

**The test.** `TestARollbackOfOneHostPutsNoOtherBackOnProbation`. The finder's script passes.

**The cost.** See [the design](../../design/trust.md#cost).
