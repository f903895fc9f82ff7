# driver-39: `rebalance` called a fleet balanced while a new host held nothing

**Found by** a review of the operator's commands, on real processes.

**How it showed.** After the commit a host joined on the old release, as the shipped unit starts it. `rebalance` moved nothing, said that the fleet was balanced, and exited with 0.

**The cause.** A host that can take no replica stopped a rebalance only if it held some already.

**The fix** (`fleet/rebalance.go`). It refuses while any host that is up is full or left behind, and names it.

**The test.** `TestARebalanceIsRefusedWhileAHostThatIsUpCanGetNoShare` failed without the fix. The finder's script passes.

**The cost.** Such a host must be mended or stopped first.
