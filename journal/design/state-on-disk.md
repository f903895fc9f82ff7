# State on disk

## The problem
A state machine with its own files was also copied into the store at each snapshot, and that copy was read at each start: 1,962 MiB for a state of 1 GiB.

## Options
1. **Stream from the machine to the peer**, as Dragonboat does. The sender needs no room. But our transfers are pulled in chunks, against a size and a checksum that are known
   beforehand, and resume after a broken connection. A stream has none of that, and holds the engine's read transaction open for as long as the slowest receiver takes.
2. **Thin snapshots, and a full one on demand.** A full snapshot travels, is paced, is backed up and is checked exactly as before. It costs the sender one more write, and room for a while.

We built only the second, so there are no figures for the first. A machine that comes back with less than it promised is treated as a damaged snapshot, which peers could already replace.

`Sync` returns an index, where we first meant to work it out. A machine may report either the snapshot's index or its last command's after a restore, and a wrong guess would have had it refilled at every start.

## Figures
`go run -C bench ./ledger -for 8s`: the book of `examples/ledger` on bbolt, three processes, every transaction synced, 4,096 transfers in flight from inside the leader's process. All on
six cores of a machine with a load average of 55 to 80. Dragonboat is v4 of 2022 with Tan and its default engine, through `SyncPropose`; we did not tune it for this. Three rounds, in order:

| | transfers a second | restart after a kill, s | read by it, MB |
|---|---|---|---|
| one transfer a transaction | 838, 1,080, 1,303 | | |
| Afloat | 42,560, 62,767, 71,185 | 0.11, 0.14, 0.11 | 7, 17, 23 |
| Dragonboat, on disk | 21,339, 26,247, 33,069 | 0.52, 0.73, 0.49 | 191, 247, 291 |

Four earlier rounds, at a load average of up to 85, gave Afloat 27,700 to 47,200, and Dragonboat 17,400 to 23,700.

With `-pad-gb 5 -for 20s`, a follower with a book of 5.25 GB served a linearizable read 0.29 s after it was killed and started, having read 23 MB. Its store had 220 MB, reserve included.
The padding was on that host only, and in a bucket that transfers do not touch. The page cache was warm, and what bbolt reads through its map is not counted. No transfer of that size was run.

## What the simulator found
- **A new leader could wait for ever.** Its machine was ahead of its commit index, so it could take no snapshot; and it could not commit without the follower that needed one. An index
  that the machine has applied is committed, so the leader now takes its word (`WasApplied`).
- A full snapshot was offered only at the next heartbeat after it was ready, which took one pause just past its limit.

## A refill under load
With 1 GiB of state, three hosts in one process and about 3,000 writes a second, a wiped host was refilled by one snapshot in about 85 s: 45 s to stage it, and 40 s to pull it, both
paced at 8 to 70 MiB/s by the disk's budget. So staging doubles the time. Neither is paced while a quorum waits for it.

That run also showed a bug. The leader kept its full snapshot while *any* follower lacked log that could be cut, and under steady writes with little kept log one always did. Now only the follower that is being refilled counts.

Our first ledger sent its bbolt file as the snapshot. That is quick, but equal books then differ, and `afloat group checksum` would have said that they had diverged.

## What the ledger calls damage
Afloat refills files that their machine calls damaged, so the ledger must tell damage from other failures. bbolt returns an error only for a bad head. It meets a bad page with a panic, a missing one with a
memory fault, and a changed value with nothing. So every call into it is guarded, and each record has a checksum.

- Our first thought was one `recover` around each transaction. A bug in the ledger's own rules would then have had every replica set its book aside at the same entry. Only the calls into bbolt are guarded.
- A panic in `Begin` leaves bbolt's locks held, and `Close` would wait for ever. After one, the book makes no more calls that take them.
- Errors count as damage only if they are on a list, since bbolt flattens some system errors into text. "All but an errno" would have set a book aside for a full disk.

We harmed a closed book of 500 transfers 1,500 times, at a random page past its head, and then read all of it and wrote to it:

| harm | called damaged | no effect seen | wrong content, unnoticed | no end within 2 s |
|---|---|---|---|---|
| one bit anywhere in the page | 172 | 327 | 1 | 0 |
| one bit in its first 64 bytes | 327 | 166 | 5 | 2 |
| the whole page | 456 | 44 | 0 | 0 |

To catch the rest takes a walk of the whole file at each start, as `backend/bolt` does. That would undo the quick restart above, so the guide states the limit.
