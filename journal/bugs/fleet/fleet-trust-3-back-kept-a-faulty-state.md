# fleet-trust-3: a rollback kept a faulty state in silence

**Found by** a tester of rollouts, on real processes.

**How it showed.** The canary was still catching up when `back` came to it. Deleted keys were read again afterwards.

**The cause.** `back` left out every replica that was unproven, leaderless or ailing, and stopped at the first failed comparison.

**The fix.** It quarantines what it cannot compare, if a replica of the old build can refill it. Otherwise it names the replica, and fails.

**The test.** `TestGoingBackRebuildsAReplicaThatItCannotCompare`. The finder's script passes.

**The cost.** Such a replica, also one that the new build has merely stopped, is copied from a peer.
