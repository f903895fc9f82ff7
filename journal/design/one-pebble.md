# One way to open Pebble

## The problem

The kit opened a Pebble of its own, without the defences that `backend/pebble` had earned over several rounds of bugs. A reading of Pebble's contracts found four faults, and each was run:

- One wrong bit in the manifest left a group its newest head and took older rows. A balance read 0 for 100, a payment ran twice, and all checksums agreed.
- A query could miss an applied command, since Pebble v2.1.7 can flush a batch before it is visible.
- A missing table or marker, or `EIO`, kept a host down for good.
- A start on a full disk spun: 102,724 failed writes in 10 s.

Its files were also readable by anyone, and its compactions were not paced.

## What is shared

`internal/pebbledb` has the fuse, the scheduler, the view of `disk.FS`, the guard against panics, the options that those need, and the chain of commits. The backend's duplicates, parities and salvage stay in the backend, whose
types embed the shared ones. They exist because a log can be the only copy of a vote. A kit's state is refilled from a peer.

The scheduler had one writer in mind, and woke one. The kit has a writer for each group, so each that wakes now wakes the next.

## Finding a hole

| option | cost | why not, or why |
|---|---|---|
| One chain for the database, as in the backend | two keys a commit, and one lock across every commit | All groups would insert into the memtable in turn. |
| A durable note of the manifest's length and sum | a sync for each flush and compaction | It misses a lost log between two others. |
| A link only when Pebble changes logs | next to none | A commit cannot know which log it will land in. Each repair of that race added a rule. |
| Add the rows up at each start | a read of all state | Too slow for a restart in a rollout. It is the scrub. |
| **One chain for each group** | two small keys for each batch, no shared lock | Chosen. |

Only the last was built. A group that loses only its newest commits is whole at an older stamp, and its log or a peer brings it up. A chain goes on across a deletion of the state, or a lost deletion could pass.

`go run -C bench ./kit -accounts 100000 -cache 16 -for 5s`, on three cores of a machine with a load near 100, two runs each, alternately: 179 and 164 µs of CPU a transfer before, 166 and 173 after. That is within the noise. Nothing was measured at a larger size.
Level 0 is now compacted at a depth of 4 and not 2, as in the backend.

## What counts as damage

The first idea was the review's: every failure but a refused write, a lock or a permission. But all hosts can run out of descriptors together, and would then all set their sound state aside. So a refused read is damage only with `EIO` or `EBADMSG`.
A new database gets its name only when it is whole, so a missing marker is never taken for a first start.

A start opens the database twice, first for reading. Pebble's ordinary opening deletes the tables that a damaged manifest has lost, and what is set aside may be the last copy. That replays the logs twice.

## Snapshots

The review's patch held a lock across the commit and its sync. Here the batch is committed unsynced under the group's lock, and an empty record is synced after it, so a query never waits for the disk's sync.
The mover's scan had the same race with an iterator, and now takes a snapshot too. No hook stops Pebble at the instant of the race, so the test holds the rule and not the symptom.
The review's stress test, on one core, missed 16 commands after 14 s without the lock, and nothing in 90 s and 4,504 flushes with it (one run each).

## The scrub

It refills one group, not the database: rows that pass Pebble's checksums and still differ from their sum say nothing of other groups. It does not evict the caches, since queries live on them. A block that has rotted beneath a cached copy is found when it is next read.
