# fleet-trust-21: beside 0.0.6 with certificates, the second host never matched

**Found by** a tester of the new rules of trust, on real processes.

**How it showed.** An upgrade by hand left that host on probation in the groups that the old host led.

**The cause.** The exemption asked whether any trusted peer gives checksums, but only the leader can begin one.

**The fix.** It also holds if the leader refuses.

**The test.** `TestAReplicaNeedsNoMatchIfItsLeaderGivesChecksumsOnlyToOperators`, and the script `trust/7`.

**The cost.** Such a replica is served unmatched, as it was before there was a check.
