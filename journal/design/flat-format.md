# The flat backend's format

Machine for all figures: a shared 32-core Xeon VM, Linux 6.18, ext4 without a journal, with other work running (load
average 4 to 11). Medians repeat fairly well. Tails do not, and are only indicative.

## A log with checkpoints

The problem: a start must not read gigabytes, and an idle group must not pin old segments. Two designs, compared on paper:

- **Only a log, with a summary at the end of each segment.** To free a segment, write its live entries and states to the
  log again. Replay must then cope with entries before their state and with holes, a rewritten entry must lose against a
  cut that raced it, and the rewrite shares the foreground's file and sync, so it cannot be paced. Segments must go
  oldest first, or a dropped cut brings entries back.
- **A log and checkpoints of the index.** Behind a checkpoint the order of segments means nothing. A move is a copy to a
  side file and a compare-and-swap in memory, and has no record that could be replayed wrongly.

I built the second. Checkpoints are incremental, because a complete one of ten million entries is about 50 MB and a segment 32.

`AFLOAT_LONG=1 go test -bench Open ./backend/flat`: 4,000 groups, ten million entries, 2,652 MiB, opens in 0.84 s. With
one million entries, 0.06 s. Both had a warm page cache; a cold start was not measured.

## Growing, preallocating or overwriting

A throwaway program, 400 writes with `fdatasync` to each of three files in turn; median / p99 in µs:

| write | growing the file | `fallocate`d | written before |
|---|---|---|---|
| 4 KiB | 237 / 450 | 179 / 374 | 108 / 253 |
| 64 KiB | 249 / 450 | 200 / 368 | 144 / 268 |

Overwriting wins, but filling each segment with zeros would double the bytes written. So emptied segments are reused, which
is free, and a new segment is zeroed 64 KiB ahead only by frames under 4 KiB, which cost the device a page each anyway.

`go test -bench Commit ./backend/flat`, against a build with both switched off (no call of `zeroUpTo`, `reusableFiles` 0);
median µs of three alternating runs, and bytes handed to the file system for each byte of payload:

| batch of 256-byte entries | always growing | as built | written, growing | written, as built |
|---|---|---|---|---|
| 1 entry, 8,000 times | 155, 150, 178 | 92, 89, 116 | 1.25 | **2.44** |
| 32 groups × 1, 120,000 times | 228, 269, 219 | 140, 144, 163 | 1.11 | 1.11 |

Batches of 1,024 entries write 1.07 in one group and 1.13 in 4,000, checkpoints included. The price is in bold: batches under
4 KiB miss the aim of 1.3 until the log starts to reuse files. In whole pages, as `/proc/self/io` counts them, that case
goes from 17.2 to 18.3, so I kept the zeros.

## A marker after each sync

Without it, a flipped bit in the last batch passes for a torn write for as long as the host stays idle, and an
acknowledged write is dropped in silence. Its cost is below the noise: 92, 89, 116 µs with it, and 86, 95, 126 without.

## Wrong guesses

- I first wrote the zeros with one 64 KiB write. `/proc/self/io` then showed 253 bytes for each byte of payload while the
  device saw 20. That is 64 KiB a frame: the kernel caches such a write as one large page. Writing the zeros a page at a time gave 18.
- I thought one slice of spots for each group would do. At a million entries, the worst `Apply` took 64 ms as the slice
  grew (commit 8b84019). With pages of 1,024 spots, the worst in the same run was 5 ms.
- I took the crash tests to cover every safeguard. Of 21 that I removed one at a time, three went unnoticed: the sync of
  the cut tail, the sync of the folder at a start, and the check for an overtaken spare. Each now has a test.
