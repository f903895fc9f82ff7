# fleet-5: a repair filled a host's disk

**How it showed.** Host 4 had 125 MiB stored and 146 free. A repair gave it all 17 replicas of a dead host, and filled it, so its own groups lost a replica too.

**The cause.** A host was fit for any number of replicas unless it was full already.

**The fix** (`fleet/room.go`). Replicas report the sizes of their snapshot and log. `repair` and `host remove` choose only hosts with room for the snapshot, twice the log, one more snapshot and 96 MiB, and name the groups for which there is none.
The log counts twice since a host's groups share its files: all write their snapshots before much of it goes. "At most half full afterwards" was rejected, since no host that is over half full could then be replaced by one of its size.
Every move checks before each batch that what will be sent fits at all. If a host fills nevertheless, the move removes its learners, and fails.

**The tests.** `fleet/room_test.go`; without the fix the plan copies all four groups, the replacement goes ahead, and the learner stays. With real disks, `TestARepairDoesNotFillAHost`: host 4 now takes four replicas and host 6 the rest, and no write is refused.

**The cost.** Two new fields in reports; for a leader of an earlier build, its host's average is used. A replica may go to another zone, if its own has no room. Memory, a state machine's own files and the growth of a host's other groups are not counted.

**Left: memory.** A host that may use 160 MiB was given a group of that size, and its process ended, so the directory lost a replica too (`TestARepairDoesNotUseUpAHostsMemory`, expected to fail). Nothing is lost.
A fix needs each host to learn its limit and to report it, and a guess at what a state takes in memory. That was not tried.

**Attack.** A repair that was paused or killed could not be run again: it asked room once more for the copies that it had made, and left the group under-replicated beside a learner that had caught up.
What a member holds or has pulled now counts (`TestARepairThatIsRunAgainAsksNoRoomForWhatItHasCopied`, which failed first). With thin snapshots the estimate is too low and never too high, so it refuses nothing falsely (by reading).
