# Old and empty disks

## The problem
Raft assumes that a replica remembers its votes and entries. A replaced disk, a restored backup or a rolled-back virtual machine breaks
that: commit on A and B, wipe B, cut off A, and C wins without the write. Operators do all three during a migration.

## Options
1. **Remove and add again under a new name** (etcd, Dragonboat, Kafka). Safe only if the operator knows; a restored disk looks fine.
2. **Distrust every restart** until it has caught up. Then a group cannot come back from a blackout, and killing three of five processes stops it for good.
3. **Standings.** Chosen. A mark in tmpfs vouches for the disk across a process restart ([mark.md](mark.md)). Without the mark a replica is unproven,
   and a quorum that counts it needs one more. With a mark that the disk does not reach, it is stale and never counts. `quorum.go` and `standing.go` give the argument.

The price: after a blackout four of five are needed, and three of three. `afloat host vouch` or `Config.TrustDisk` gives plain Raft back.

## Decisions made while building it
- **A boot id belongs to a replica, not to a process.** A replica that is removed and added again within one process is a wiped replica. With the
  process's id, the `Rejoin` entry of its former self would have proved it while it replayed the log.
- **A standing rises only once it is synced.** Otherwise status says "healed", the operator wipes the next disk, a crash takes the first back to
  stale, and the group has no quorum.
- **Founding needs no record of its own.** A founder with an empty disk asks the others, naming its boot, whether they are still in term 0; nobody leaves term 0 without
  everyone's pre-vote. We first sketched durable founding nonces, then "the first election is the founding"; each left a group stuck for good after one crash
  at the wrong moment.
- **A damaged replica deletes itself only on a heartbeat from a leader of its own term or later**, which holds every committed entry that it did.
  Until then it stays stopped, with its bytes.

## What is not covered
- Two replicas of one group with old disks *and* no marks at once.
- `Host.Create` on all the founders after all of them (or, if one never got past term 0, all the others) lost their disks founds the group again. Package fleet does not
  call it for a group that it knows to be founded.
- A state machine with its own disk keeps a group from being founded again, but is not known to belong to a lost log if its host joins later, with an empty
  store, a group that was refounded or forcibly recovered. Delete its files along with the store then.
- A group of one or two voters cannot outvote a lost disk.
