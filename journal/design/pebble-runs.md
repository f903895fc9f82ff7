# Runs of entries, and what then limits Pebble

**Decision.** From protocol floor 3, the entries that a batch gives a group share a key. At every level, writes are gathered, the log grows ahead, and the newest batch is read back by lookups.
**It holds,** but from [the store's format 2](spill-files.md), and large batches are now written once. The peak was then near the disk's limit, since Pebble writes each byte twice. The aims of 7 µs a write and of 1.4 times the floor's p99 are missed.
**Code.** `backend/pebble`: `runs.go`, `gather.go`, `newest.go`, `options.go` and `sweep.go`.

## The problem
With a key for each entry, flushes and compactions took 43% of the CPU at the peak. Before the switch, reading each batch back took 30% at 20,000 writes a second, because an iterator reads a block of every level.

## The format
A run under the key of its *first* entry makes a cut free, but each new base must look for the run that it falls in. Under the key of its *last*, a base is free, a cut must read one run,
and a run of one is the earlier format. Bases are frequent and cuts rare, so the last won. The price is that `Apply` can now fail on a read.

We looked for a rule that allows runs before the commit, such as "the way back is flat". None is safe: the v2 of f88932a2 may start on any store below floor 3, and after a kill nothing can unpack the runs for it.
A group with 37 writes a second has runs of one anyway. With the real programs of f88932a2, under a checked load: its v2 served this build's folders after `kill -9`, and its v1 took a host back alone.
After the commit its v2 refused to start, its `store verify` and `store export` failed at the first run as "damaged", and its offline tools changed no byte.

## What each change gains
*Quiet* is an otherwise idle 32-core EPYC VM, and *busy* is 11 cores of a crowded one. Cells are thousands of writes a second at CPU µs a write, with 256 bytes.
Each quiet pair is two successive loads of one cluster, with the one change switched off, so trust only the large differences.

| change | without | with |
|---|---|---|
| the next two together, against f88932a2 (quiet, 32 groups) | 382 at 29.8, 364 at 33.5 | 623 at 14.9, 611 at 14.7 |
| runs (the same) | 467 at 25.2, 441 at 27.6 | the same |
| gathered writes, past the cache (the same) | 461 at 20.4, 487 at 19.5 | the same |
| zeros ahead of the log (quiet; p50 and p99 in ms at 20,000/s) | 1.9, 6.4; 1.9, 3.2 | 1.4, 4.2; 1.4, 2.5 |
| before the switch, against f88932a2: lookups with the two above (the same) | 1.7, 4.7; 2.3, 21 | 1.4, 2.8; 1.5, 4.3 |
| unsplit flushes, a sync every 8 MiB, and sweeps in few steps (busy, 300 groups) | 278 at 15.7, 260 at 16.5, 253 at 16.5 | 217 at 15.3 with failed writes, 301 at 13.0, 337 at 12.7 |

Pebble counts separated values in a table's size. So each flush made several tables and value files, synced them in turn, and was busy all the time.
The rarer syncs were taken out again. With them, one of two 2 s windows at 20,000/s had a p99 of 4.6 to 5.4 ms, where 3 s windows had had 2.6 to 3.3 before that commit. That they were the cause is a guess, and the code without them was not timed.

## Against Dragonboat on Pebble
These are three alternating quiet runs of 18f267fe with `+tuned`, which still has the rarer syncs. The first pair met a busy host. Dragonboat failed writes in each run at 32 groups, and Afloat none.

| thousands a second | Afloat | Dragonboat |
|---|---|---|
| 32 groups, the first 4 s | 590, 663, 637 | 382, 490, 610 |
| the next 4 s | 553, 650, 576 | 208, 430, 308 |
| 1,000 groups, the first 4 s | 571, 603, 581 | 419, 569, 604 |
| the next 4 s | 497, 578, 536 | 451, 459, 472 |
| seconds 12 to 16 | 417, 435, 504 | not run |
| 32 groups, 16 bytes | 2,940, 3,453, 3,605 | 937, 1,683, 1,773 |

Afloat took 18 to 20 µs a write at 32 groups, and 24 to 32 at 1,000. At 650,000 a second it writes 1.8 GB/s, where the floor wrote 1.4. In a longer run both libraries fell to 170,000 to 320,000, probably with the disk.
At 20,000/s the floor's p99 was 1.3 ms, flat's 2.4 and Pebble's 2.6 to 2.9, so most of that gap is outside the backend. Copying is a third of the profile at the peak.

On the busy machine, with 32 groups:

| thousands a second | f88932a2 | 18f267fe |
|---|---|---|
| 500 disk operations a second | 271, 276, 270 | 327, 299, 305 |
| there, p99 in ms at 1,250/s | 84, 86, 87 | 80, 81, 82 |
| one core | 241, 193, 218 | 318, 391, 401 |
| TLS | 402, 333, 340 | 452, 472, 450 |
| 64 KiB | 2.8, 2.6, 2.4 | **2.0, 2.3, 2.5**, and 256 to 1,471 failed writes against 0 to 69; not traced |

## What it costs
`BenchmarkPeak`, 33 groups, three times: a log written at the peak is no longer cached, so it reads at 170 to 360 MiB/s, against 450 to 530.
With runs it opens in 290 to 390 ms, against 300 to 460, and a compacted log takes at most 390 to 450 MiB, against 570 to 670. Under a peak, five hosts took about twice their live entries.

## What failed
- **Ingesting large batches** as tables of their own, with pointers under the runs' keys (f33ca090, for timing only). It wrote 1.1 bytes a byte, not 2.2. On the busy machine it did 499 and 474 against 461 and 273 at 32 groups,
  and 356 and 488 against 389 and 191 at 1,000. All three longer quiet runs hung, and we did not find out why. It is the only large gain left, but needs a second way to free space, to scrub and to salvage, and does nothing under a light load.
- **Tuning compactions** for a key an entry. We expected rarer sweeps or a smaller base level to halve their cost. They gained nothing, and a level 0 three times as deep gained 0 to 12%.
- **Keeping 16 MiB of batch** for reuse gained nothing, for the second time. **Deleting files unpaced** saved a tenth of the space, and no time.
- Memtables of 64 MiB gave 666 and 710 at 13.9 and 12.7 µs. That takes four times the memory and the reserve, so it is left to `WithMemory`.
