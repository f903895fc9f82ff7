# Damage is repaired with a snapshot, and nothing is deleted first

**The problem.** Only a replica's own failed checksum led anywhere: the replica stopped, deleted itself when it heard a leader, and was invited back as stale.
EIO was retried for ever, what a migration found reached nobody, and one rotten entry stopped all of flat's reclaiming.
`TestAReplicaWhoseSnapshotHasABadSectorIsRefilled`, `TestDamageThatAMigrationFindsIsMendedFromPeers` and `TestOneRottenEntryDoesNotStopAllReclaiming` showed each.

**The options.**

1. *Send everything to the old path.* It is the least code. But a stopped replica casts no vote and a deleted one is stale, so two damaged replicas of three end the group although
   the third is sound. A scrub would make that likelier, by stopping replicas whose state machines are fine. A sole voter would be stopped by damage that it could mend alone.
2. *Replace the damage with a snapshot, and keep the rest.* A term, a vote and the shape of the log are checksummed apart from snapshots and entries, and are in memory, so they are not in doubt.
   A snapshot at or below the replica's own commit index is the same as one that it took itself, whoever wrote it. So the protocol needs no new argument, and no leader is needed.
3. *Fetch just the damaged entry or chunk.* It moves the fewest bytes, but snapshots differ between replicas, peers may have compacted the entry, and backends would need a way to overwrite one.

The choice is 2, and the old path is gone. It costs two messages, a fitness, and one snapshot for each repair. Only 2 was built; 1 is the code before this change.

**One place notices.** The store wraps each backend's reads, so no reader has to remember to report. A failed read only makes a suspect. Reading it again tells a lasting EIO
from a passing one, and halving the range names the entry, which lets a replica apply up to just before it. Two replicas that are damaged at different entries thus repair each other.

**What went wrong on the way.**

- A follower asked its leader for a damaged chunk twice a second, and each failure put off all the leader's disk work for a second, its repair included. Reads for peers now delay nothing else.
- `TestADamagedReplicaStopsAloneAndIsRefilled` failed, because a young leader called the damaged replica healthy: it had all the log. The replica now says that it is damaged.
- A repaired entry in flat's active segment still made the next start refuse the whole store, since the replay met it. A failed read there now brings on a checkpoint.
- On Pebble the scrub could miss a flipped bit for ever, since its own last pass had left the block in Pebble's cache. That cache is now emptied whenever reading pauses.
- A repair dropped the log only up to the first damaged entry, and left its neighbours in the same block for the next day. It now drops all that the snapshot covers.

**Read-ahead.** Each read that missed the cache fetched 256 KiB, so one cold group's 125 KiB cost 27 MB (`TestReadingOneColdGroupDoesNotReadAllTheOthers`). To drop read-ahead altogether would make a
cold restart, in which all groups read the same log, pay for each page alone. So a stretch is fetched whole once a quarter of it has been fetched piecemeal, or when a reader goes straight on.

**Checks that changed.** The simulator used to excuse a replica that stopped or deleted itself on a damaged disk, and required seeds that reached both. It now excuses neither, demands that no
damage is left once all is calm, and requires seeds in which damage and a bad sector are found and a peer's snapshot is offered. It allows damage on a sound disk only after two injected
EIOs in one life: seed 2630 hit the same read twice, a second apart, which is what damage means.

**The suite for backends** flipped 40 random bits in a MiB, nearly all of which landed in checksummed entries, and so passed a SQLite backend that lost its log to one bit of a page header. It now also goes
through a tiny instance byte by byte, and catches that backend in under a second. Its first version passed everything: the copies lacked an empty folder, so every one was "damaged". The flawed toy showed that.

**Power cuts.** At first the store in `tools/powercut` was to reach each backend by migrating at random. On a busy machine its writer outran the mirror, and it never left flat. Each start is now told which backend to begin on.
