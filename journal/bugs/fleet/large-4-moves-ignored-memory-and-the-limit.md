# Moves could give a host more than its memory holds, or more replicas than it may have

**Found by** the runs of 480 and 600 hosts, and by reading. Known as K68, and as the second half of K92.

**How it showed.** A repair gave a host of 0.0.6 twice its replicas. Another left four hosts with 3.66 of 3.88 GB resident, beside an idle spare in another zone.

**Cause.** A host that reports no memory counted as having any amount. One that does was filled to its limit before another zone was tried. `rebalance` and commands that name a host looked only at disks. Only new groups were counted against `Config.MaxReplicas`.

**Fix.**

- A host of 0.0.6 is taken to hold a quarter more than the fleet's fullest host, and at least 256 MiB more.
- A host that has its share keeps an eighth of its memory, if another has room and the group still survives a zone's loss. Spreading over zones never takes that eighth, so the two do not undo each other.
- Every move is refused if the snapshots alone exceed the process's limit. That is a lower bound, so that a host can still be replaced by one of the same size.
- No repair or command takes a host beyond `Config.MaxReplicas`.

**Cost.** A repair among hosts of 0.0.6 that have much free memory may stop short, and asks for another host. `host replace` overrides that. Reports have three more optional fields.

**What is left of K92.** `Group.Change` still ignores the limits, and no command heeds the one for a shard. An invitation has neither the group's level nor whether the host is already a voter, so a host that refused it would also refuse the refill of a voter, in silence. That needs a new level.
Elections on too few cores were not worked on. [A bound on campaigns](../core/core-70-elections-that-feed-themselves.md), which is the fix that the list of known bugs names, had been tried, and only slowed them.

**Tests.** `TestARepairGivesAHostThatReportsNoMemoryLittleMoreThanTheFullestHas`, `TestARepairUsesASpareInAnotherZoneBeforeTheLastOfAHostsMemory`, `TestAMoveOntoAHostWithoutMemoryIsRefused`, `TestARepairGivesAHostNoMoreReplicasThanItsLimit`, `TestAMoveOntoAHostAtItsLimitOfReplicasIsRefused`. These rest on amended reports, and were not shown on real processes.
