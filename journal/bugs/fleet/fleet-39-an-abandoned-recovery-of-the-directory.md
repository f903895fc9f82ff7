# fleet-39: an abandoned recovery of the directory left an uncommitted change in every host's copy

**Found by** a reading of [fleet-30](fleet-30-a-rerun-undoes-later-writes.md)'s fix, and shown in a test of seven hosts.

**How it showed.** The directory's leader took an enrolment as its two peers died. A recovery applied that entry, and was cut off. The peers returned, and went on without it.
Status listed a host that the directory did not have. Every copy also had the next version's number, so no host would have taken the next real change.

**The cause.** A replica of the directory publishes each version as it applies it. In a recovery it applies uncommitted entries, and the directory gets its new incarnation only after the record.

**The fix.** A host that was ever told to recover the directory publishes a version only if its replica runs, and is of the incarnation that the version names.
A host with no copy at all publishes any, since the command of a whole restore has no other. Other hosts are spared the check, which takes a turn of the replica's loop.

**The test.** `TestAnAbandonedRecoveryOfTheDirectoryLeavesNoChangeInAnyCopy` failed without the fix.

**The cost.** None. No format changes.

**What is left.** A survivor on 93481c62 still publishes such a version, and so does the imported backup of any survivor that is on no record. Two later changes of the directory replace it.
