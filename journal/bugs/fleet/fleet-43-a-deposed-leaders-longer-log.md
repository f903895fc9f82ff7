# fleet-43: a recovery refused beside a deposed leader's longer log, and advised keeping that

**Found by** an independent attack on the fix of [fleet-30](fleet-30-a-rerun-undoes-later-writes.md), on real processes. It was never released.

**How it showed.** The survivor ran 93481c62. Another host had an unacknowledged tail of an earlier term. The command rebuilt the right replica, and then refused, as did every rerun: the other "may have later writes". To follow that advice lost five acknowledged writes.

**The cause.** That build notes no origin, so the later plans knew only the survivor's last index and the term that it had seen. They rightly could not rank the two logs, but the first plan had.

**The fix.** For each log that looks newer and is older, a run leaves a checksum of that log's end beside its reservation. A later plan passes over a log with such a mark.
The directory can store nothing else without a new level. For a log that no run has seen, the refusal gives both terms, and says that either may be the better.

**The test.** `TestARepeatedRecoveryPassesOverADeposedLeadersLongerLog` failed without the fix.

**The cost.** One more number in the record for each such log. 93481c62 keeps it, and does nothing with it.
