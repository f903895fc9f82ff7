# Fewer readings in a switch, a rollback and a commit

**Decision.** A commit leaves shared snapshots unread. A rollback reads ahead of each host's turn, and unpaced during it. A migration copies a longer log in place of taking a snapshot. The budget no longer takes a busy core for a busy disk.
**Holds:** yes.
**Code:** `hasOneCopy` in `internal/store/complete.go`; `hurry.go`, `early_reading.go` and `LogWorthCopying` beside it; `fleet/switching.go` and `short_logs.go`; `Budget.adjust` in `disk/budget.go`.

## The problem

On [thirty one-core machines](../results/where-the-time-goes.md) a zone went back in 277 s, and the commit took 214, against a limit of under 2. A count of passes showed that most of both was one paced reading of every snapshot, at 36 to 40 MB/s.

## Method

Five real hosts with one thread each share three cores with their load of 1,250 writes a second. They have 33 groups and 250 MB of values (V). The stores are on ext4 in memory, and a cgroup caps each host at 100 MiB/s each way.
The machine had a load average of 170 to 700, and nearly every figure is from a single run. So trust the bytes, and only large differences in time. Every answer was right in every run.

## What each change gains alone

Bytes and processor time are those of one host, over the whole phase.

| change | phase | without | with |
|---|---|---|---|
| leave shared snapshots unread | commit | 13.0 s, 290 MB read, 5.1 CPU s | 8.0 s, 27 MB, 3.4 CPU s |
| read unpaced | back | 71.8 s; a host's switch 8.8 s | 35.8 s; 2.1 s, which is the disk's cap |
| read early, added to that | back | a host's switch 2.1 s | 0.7 to 1.6 s in five runs, the canary's included. The same bytes. |
| copy up to a quarter | forward again | 24.0 s, 239 MB written; snapshots 0.8 s, loading 2.3 s | 24.3 and 26.4 s, 170 MB; no snapshots, loading 3.0 and 3.3 s |
| weigh a late sync | four paced readings of V, on a noisy core | 4.8 to 7.2 s each; p99 17.2 ms | 2.1 to 4.2 s; p99 17.0 ms |
| quick sum and one buffer | the reading for a switch, of one store alone, three times | 1.4 to 1.8 CPU s a GB | 0.6 to 0.7 |

From the real v1 of 0.1.0, with all of them, forward took 22.0 s, back 20.9, forward again 18.8 and the commit 6.3.
The ledger, which keeps its state in its own files, has no large snapshots. With 28 MB of log on an uncapped disk it gained nothing and lost nothing: back took 1.7 s before and after, and the commit 10.1 and 9.7.

## Before a mirror is deleted

The reading is there so that no last sound copy is deleted. If both backends name one inode, deleting one name deletes no copy.

The first sketch asked only for the same inode. But a mirror gets a snapshot's file before the write that names it, so one that has missed that write has the new file *and* a sound older snapshot with its log. The mirror must therefore be attached.
The sketch also left shared files in the page cache, where a reading that did happen would have found them, and it looked at a mirror on another disk, which may hang.
The deletions that the store decides by itself still read everything, since their mirror has mostly failed anyway. Damage to a shared file now waits for the scrub or the next start.

## Unpaced reading

| option | verdict |
|---|---|
| Drain, set a field of the migration order, and undrain on failure | Not built. A released host refuses an order with an unknown field. A controller that dies leaves the host drained for the whole reading, and a peer that fails meanwhile leaves it unpaced. |
| `Budget.Hurry` | It suspends the mirror's work, and unpaces snapshots' writes too. |
| **An order of its own, which lapses after 5 s** | Chosen. A host with over 16 MiB to read already gives its leaderships away. The controller renews the order each second while the host leads nothing and can be spared, so there is nothing to undo. |

Going forward is not hurried. The restart has done that reading, and what is left is mostly writing.

## Reading early

| option | verdict |
|---|---|
| Switch all stores back first, and only restart in turns | Every replica of a group would change its backend at once, and all would give up leading. |
| A walk of its own over the snapshots, like the restores' | It leaves out the log, which is now up to a quarter of the bytes and dearer by the byte. |
| **Begin the mirror's own pass early** | Chosen. The switch goes on from wherever that pass has come to. |

**How old a reading may be.** It began at most 15 minutes before the switch was ordered, by the same run of the controller, in the same process, with the mirror open and not paused since. Otherwise the switch reads everything. [It always reads the log](../bugs/storage/speed-2-a-switch-trusted-an-early-reading-of-the-log.md).
The files that only a start needs, the newest entries and all records are read after the order, as before. What is given up is that damage to a shared snapshot within those minutes is met by the old release's start, and mended from a peer and not from memory.
Fifteen minutes are five turns on the slowest machines that we have seen.

**A wrong guess.** I kept the snapshots in the page cache after the early reading, for the restart that follows. The device was read twice all the same, since large chunks are read with direct I/O. That code is gone.

## Copying a longer log

This one is a trade, and here it came out even: what the snapshots took, the longer replay takes. It writes 30% less. It should pay where snapshots take 60 to 90 s and the first wave has no earlier one to hide them in, which was not measured.

With a fixed quarter, the room that a migration asks for would have grown by 500 MB on a host with 2.75 GB of values, and refused the fullest hosts that we have run. So the quarter applies only if the disk has the room, and admission still asks for a sixteenth.
Hosts of 0.1.0 and 0.0.6 take snapshots at 1/32 whenever they are told to, so the controller adds up their logs, and does not tell them below an eighth.

## Why paced work was slow beside an idle disk

A process with a higher priority took about half of one host's core, in bursts of up to 20 ms. That gave the same 40 to 60 MB/s as on real machines, on a disk in memory. I expected the three syncs of each chunk, or the yielding of `internal/background`. A trace of the budget showed neither.

The budget judges a window of 100 ms by its syncs' weighted mean, which was 2 to 5 ms against a tolerance of 5.5. But a sync that was still in flight as the window ended was judged by itself. Nearly every window had one sync of 6 to 12 ms, and windows tend to end during long syncs.
All seven cuts in seven seconds of the trace were of that kind. Such a sync is now weighed with the window's others. A stall that fills a window still counts in full, and bulk work still drops to its floor while any sync is late.

| the tests' model, MiB/s | before | after |
|---|---|---|
| every 25th sync takes 8 ms, whatever the rate | 26 | 214 |
| a quota of 100 MiB/s | the same | the same |
| that quota, with a neighbour's noise | 79 | 78 |
| five hosts on 200 MiB/s; the share of time that a log is stalled | 26 to 49; 0.3% at most | 29 to 40; 0.2% |
| a stall of 30 ms exactly twice a second | 101 | **67** |

The last row is worse, and I did not find out why. I also thought of raising the tolerance by how late the budget's own sleeps end, which no disk can cause. In the trace that lateness had little to do with the slow syncs, so it was not built.

## Passes that are left

| pass | why it stays |
|---|---|
| The old release's restore reads what the switch back has just read | Each vouches for something else, and released programs cannot change. |
| A snapshot's SHA-256 and CRCs as it is written | Both are in the stored format. |
| The scrub and `storage verify` read a shared file through both backends | They are on no rollout's path. |
| A chunk's three syncs | A backend promises that each chunk is durable. With the budget mended they were not shown to be the limit. |
