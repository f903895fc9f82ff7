# Large batches go past the page cache

Figures are from `bench -rounds 1 -for 6s -plan ...` on 20 cores of a 32-core Xeon VM whose other cores were busy. They show a
direction. [The results](../results/peers.md) have the quiet ones.

## The problem
A peak that moved by a third with the order of the runs, and 1.4 to 1.7 bytes charged for each byte logged at one group. We had blamed the
machine. A profile with the kernel's symbols, which we had not taken before, had 7% in one function that copies into fresh cache pages, and more in page
faults. Five `dd`s of 800 MB settled it: through the cache they took 4.25 s and 2.5 s of CPU each, and with `O_DIRECT` 2.5 s and 0.12.

## Options
1. **Everything direct.** A small batch would rewrite a whole page from memory, and a host under a light load, which is the main job, would lose its warm
   log for catching up and mirroring. Not built.
2. **Only the whole pages of a large batch.** Chosen (`disk/direct.go`). The partial pages at each end go through the cache, so the format, the sync and the
   marker after it are unchanged, and a system that refuses `O_DIRECT` simply gets the old path.

| thousands of writes/s, and CPU µs a write | cached | direct from 128 KiB |
|---|---|---|
| 1 group | 797 at 8.4, 714 at 8.0 | 705 at 8.2, 659 at 7.8 |
| 32 | 710 at 11.3, 768 at 10.6 | 759 at 7.7, 857 at 7.6 |
| 4,000 | 577 at 26.3, 621 at 20.0 | 799 at 18.0, 765 at 17.2 |

One group lost a tenth, since it waits for each sync and a direct write is one more trip. A threshold of 512 KiB did not clearly win that back
(794 and 920 against 939 and 843), so the smaller stayed. The bytes charged fell to 1.08 everywhere.

A reused segment is now often not cached, and writing the start of a page makes the kernel read the rest first. So a frame that enters a new page is padded to its end.

## What it cost
We had not thought of the restart. A host killed at its peak now replays a cold log: with 4,000 replicas, 1.4 s became 7.3. Asking for 256 KiB at each miss
made that 3.1 to 4.3, and 16 reads at a time in place of 4 made it 2.8 to 2.9. It is now four for each core, so that a one-core host stays as it was. The profile is then one system call for each short run of a group's entries. A
reboot always had this cost; the warm cache had hidden it.

After a longer peak it was 4.9 s again, and watching the free space showed why: with 4,000 groups nothing was given back for 20 s. Two snapshots at a time, each waiting
for its syncs on a saturated disk, could not keep up, so the log grew, and a restart replayed all of it. The number now grows with the replicas. Five hosts level
off at 14 GB, and the restart took 2.5 s. The snapshots that had been skipped now cost about a twentieth of the peak (one run: 750,000 writes/s against 805,000).
