# fleet-5: a repair filled a host's disk

**How it showed.** Host 4 had 125 MiB stored and 146 free. A repair gave it all 17 replicas of a dead host, and filled it, so its own groups lost a replica too.

**The cause.** A host was fit for any number of replicas unless it was full already.

**The fix** (`fleet/room.go`). Replicas report the sizes of their snapshot and log. `repair` and `host remove` choose only hosts with room for the snapshot, twice the log, one more snapshot and 96 MiB, and name the groups for which there is none.
The log counts twice since a host's groups share its files: all write their snapshots before much of it goes. "At most half full afterwards" was rejected, since no host that is over half full could then be replaced by one of its size.
Every move checks before each batch that what will be sent fits at all. If a host fills nevertheless, the move removes its learners, and fails.

**The tests.** `fleet/room_test.go`; without the fix the plan copies all four groups, the replacement goes ahead, and the learner stays. With real disks, `TestARepairDoesNotFillAHost`: host 4 now takes four replicas and host 6 the rest, and no write is refused.

**The cost.** Two new fields in reports; for a leader of an earlier build, its host's average is used. A replica may go to another zone, if its own has no room. A state machine's own files and the growth of a host's other groups are not counted.

**Memory.** A host that may use 160 MiB was given a group of that size, and its process ended, so the directory lost a replica too.
Each host now reports its live heap, and the most that it can hold: half of the least of its machine's memory, its cgroup's limit and its limit on data, or `GOMEMLIMIT` if that lies between. For a kind that lives in memory, a replica counts as its snapshot and its log.
A log may only overwrite, so it raises that to no more than a replica's average share of the leader's heap. A first version added that share to the snapshot, and an attack showed that it refused a spare of the dead host's size. `TestARepairDoesNotUseUpAHostsMemory` failed without that; see also `TestARepairPlacesOnlyWhatFitsInMemory`.
It costs a dependency, which reads the cgroup's limit. It is an estimate: a state may be several times its snapshot, memory outside Go's heap and other processes are not counted, and hosts of 93481c62 report none.
`host replace`, `host add`, `rebalance` and `group add-replica` do not ask, so a wrong estimate cannot keep an operator from mending a group.
Hosts now report what they could still take, and [the state is estimated from the heap of its leader](../../design/self-healing.md#memory).

**Attack.** A repair that was paused or killed could not be run again: it asked room once more for the copies that it had made, and left the group under-replicated beside a learner that had caught up.
What a member holds or has pulled now counts (`TestARepairThatIsRunAgainAsksNoRoomForWhatItHasCopied`, which failed first). With thin snapshots the estimate is too low and never too high, so it refuses nothing falsely (by reading).
