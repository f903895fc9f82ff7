# Pebble at peak

Superseded by [pebble-keys.md](pebble-keys.md), which gave up most of this. It explains the figures of [the comparison](../results/peers.md).

**Problem.** At 1,000 groups Afloat on Pebble did 0.86 of Dragonboat on Pebble. We blamed copying on the store's one writer.

**What timers showed.** That was half of it. The writer spent about 500 ms of each second in `Apply` and 300 in `Sync`, one after the other, and
a fifth of its CPU in doubling the batch's buffer. With that mended it stood 180 to 380 ms a second waiting for a free memtable, because a flush
spent 600 ms a second in a sync for every MiB. Near 500,000 writes/s, five hosts then write what this disk takes, 1.3 GB/s or so.

**Kept.** No key or value changed its form.

- Entries are encoded straight into a batch of the right size. Updates go in by group, and a group's appends share a run: under half as many keys at 1,000 groups.
- `Apply` starts the sync if the caller synced the last batch by itself, so the disk works while the memtable is filled.
- A flush is still synced in pieces, for the log's sake, unless a whole memtable has been written since it began.
- Tables and value files are written 256 KiB at a time. In `BenchmarkPeak` (4,000 groups, compacted) system time went from 3.0-3.6 s to 2.2-2.5.
- Level 0 is compacted at five sublevels, not two. There, user time went from 16.6-17.0 s to 14.8-15.3.

**Measured** with `GOMAXPROCS=4 bench -rounds 1 -for 5s -plan afloat-pebble/GROUPS/peak` on 12 cores of a 32-core EPYC VM, ef7be90 and the new code
in turn. Others loaded its cores (load average about 50) and its disk, so trust CPU more than rates. [The comparison](../results/peers.md) has the figures to quote.

| groups | thousand writes/s, before | after | CPU µs a write, before | after |
|---|---|---|---|---|
| 1 | 383, 452, 522 | 534, 539, 524 | 8.2, 8.9, 8.9 | 8.9, 8.4, 8.7 |
| 32 | 545, 532, 533 | 291, 613, 513 | 9.2, 10.0, 10.9 | 8.4, 8.5, 7.7 |
| 1,000 | 461, 413, 439 | 583, 178, 597 | 16.0, 13.2, 13.7 | 12.0, 14.4, 11.0 |
| 4,000 | 411, 272, 338 | 448, 412, 341 | 21.1, 22.1, 20.1 | 16.3, 16.5, 17.9 |
| 1,000, Dragonboat (2022) | | 282, 204, 308 | | 36.0, 36.7, 31.9 |

In the runs of 178 and 291 the device wrote 27% and 11% more than we did. On these 12 cores the old code beat Dragonboat too, so the last row
does not show that the miss is mended. Bytes for each payload byte were 2.1 to 2.2 before and after.

`BenchmarkMixed`, twice each: 245 and 275 MiB/s before, 355 and 338 after; worst commit 56 and 65 ms before, 20 and 24 after; peak disk 4.0 and 4.9 GiB, then 4.8 and 4.6.
`BenchmarkSteady`, cut to 25 s, old and new side by side, twice: median 256 and 269 µs against 250 and 268, p99 4.0 to 4.1 ms against 3.9 to 4.0, and 2.85 bytes a byte against 2.81.

**Lost.** Three memtables of 24 MiB in the same memory (8fa1377) did 560, 594 and 588 at 1,000 groups against 587, 617 and 669, and the five
processes took 3.0-3.2 GiB, not 2.1. `WithMemory(192 << 20)` gained about a tenth in two runs of three, for 100 MiB more a process; the default stays.

**Not built.** Every byte is still written twice, to the log and by a flush, and only that would be worth another large gain. Pebble cannot ingest a table with
separated values, so large batches would have to be ingested under keys in order of arrival, with runs pointing at them. That takes three more syncs for each such batch and
a second way of getting space back, and does nothing at the load of the main job.
