# fleet-38: a fleet that was converted from a6566c3 had no number of replicas

**Found by** an independent test of backups and recoveries, on real processes.

**How it showed.** `group add` was refused, and `rebalance --replicas 1` passed the guard of three, and left one copy of each group.

**The cause.** That format did not store the number, so it was 0.

**The fix.** A directory without one goes by its largest group. That is done where it is read, so it also mends fleets that were converted earlier.

**The test.** `TestADirectoryWithoutANumberOfReplicasGoesByItsGroups` failed without the fix.

**The cost.** None.
