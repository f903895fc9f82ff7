# driver-76: a killed rollout made a paused move's learners the application's

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A rebalance onto a new host was paused, and a rollout was killed in that host's turn. The next rebalance called the fleet balanced, though the host had no vote, and `repair` shunned it.

**The cause.** The claim has one string for each host. The host's phase took the place of the record of its learners.

**The fix.** The string has both. A driver of 93481c62 reads the phase as a group that does not exist, and keeps the others.

**The test.** `TestAClaimKeepsAHostsLearnersBesideItsPhase`. The finder's script passes.

**The cost.** None.

**What is left.** A driver of 93481c62 still overwrites the record.
