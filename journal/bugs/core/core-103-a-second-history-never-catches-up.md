# core-103: old disks that had gone on by themselves never caught up, and said nothing

**Found by** an independent attack on restores, on real processes.

**How it showed.** Three old disks of a group of seven elected a leader while they were cut off. Once they knew better they were stale, and stayed so. Status said only "down or behind", and nothing was logged.

**The cause.** They had committed entries that the group lacks, and so rejected the same probe for ever. Such a conflict was noticed only if the leader's entry had the later term.

**The fix.** Any probe that contradicts a committed entry stops the replica, which then says that its store must be kept and the host started on an empty folder. It is not refilled by itself, since it may have the last copy of acknowledged writes.

**The test.** `TestAReplicaThatHasCommittedInASecondHistorySaysSoAndDoesNotRefuseInSilence` failed without the fix.

**The cost.** One look-up of a term for an append that follows a committed entry.

**What is left,** by reading.
- The first old disk to hear the news can get a new seat from the others' leader before that has heard, and then shows as proven. The real group does not count that seat, and no majority can get one, since those stores are no longer accepted.
- If the group has moved away from those hosts, their replicas stay, and status blames the route.
