# Old and empty disks

*The founding and the check of a state machine's past, as told below, have since been replaced: see [seats](seats.md), [founding](founding.md) and [stamps](stamps.md).*

## The problem
Raft assumes that a replica remembers its votes and entries. A replaced disk, a restored backup or a rolled-back virtual machine breaks
that: commit on A and B, wipe B, cut off A, and C wins without the write. Operators do all three during a migration.

## Options
1. **Remove and add again under a new name** (etcd, Dragonboat, Kafka). Safe only if the operator knows; a restored disk looks fine.
2. **Distrust every restart** until it has caught up. Then a group cannot come back from a blackout, and killing three of five processes stops it for good.
3. **Standings.** Chosen. A mark in tmpfs vouches for the disk across a process restart ([mark.md](mark.md)). Without the mark a replica is unproven,
   and counts only in a quorum of every voter. With a mark that the disk does not reach, it is stale and never counts. `quorum.go` and `standing.go` give the argument.

The price: after a blackout every voter is needed. ([It was four of five](../bugs/core/core-1-two-old-disks.md), which lost writes.) `afloat host vouch` or `Config.TrustDisk` gives plain Raft back.

## Decisions made while building it
- **A boot id belongs to a replica, not to a process.** A replica that is removed and added again within one process is a wiped replica. With the
  process's id, the `Rejoin` entry of its former self would have proved it while it replayed the log.
- **A standing rises only once it is synced.** Otherwise status says "healed", the operator wipes the next disk, a crash takes the first back to
  stale, and the group has no quorum.
- **Founding needs no record of its own.** A founder with an empty disk asks the others, naming its boot, whether they are still in term 0; nobody leaves term 0 without
  everyone's pre-vote. We first sketched durable founding nonces, then "the first election is the founding"; each left a group stuck for good after one crash
  at the wrong moment. That much was not enough when every founder had lost its disk: see [identity](identity.md).
- **A damaged replica used to delete itself** on a heartbeat from a leader. It is now [repaired in place](damage.md).

## A past that no log vouches for
We had listed one hole: a state machine with its own disk, beside an empty store, in a group that was recovered by force. The test for it (`lineage_test.go`) read
25 where the count was 22, and two more cases failed with it. A member that is added back before it hears of its removal gives the same wrong count with its store intact,
and with an ordinary state machine it never catches up if its snapshot is of the lost entries.

- *Have the state machine store a term or a hash beside its index.* It changes every application, and terms repeat in a group that is founded again.
- *Stop the replica.* Safe, but a wiped store would no longer heal by itself.
- *Throw the past away when a leader is there to replace it.* Chosen (`internal/replica/lineage.go`). A recovery shows as a new [incarnation](identity.md). An empty log needs
  the whole state sent anyway, so deleting the state machine's files costs no transfer. If `Kind.Close` leaves them, the replica stops and says so.

## What is not covered
- Two replicas of one group with old disks *and* no marks at once.
- A group of one or two voters cannot outvote a lost disk, so after a reboot it waits to be vouched for.
