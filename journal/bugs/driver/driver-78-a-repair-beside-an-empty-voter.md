# driver-78: `repair` succeeded beside a voter that could hold nothing

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After the commit, a reinstalled machine ran v1 on an empty disk. `repair` said that every group had its replicas, and `repair --watch` said nothing.

**The cause.** Any host that answered counted as a replica.

**The fix.** While replicas are placed on a host that cannot read the committed levels, a repair and its dry run fail and the watch says why. Its stale replicas do not count in `under_replicated`.

**The test.** `TestARepairFailsBesideAVoterThatCanHoldNothing`. The finder's script passes.

**The cost.** None.

**What is left.** The replicas are not moved by themselves: the operator upgrades the host, or stops it.
