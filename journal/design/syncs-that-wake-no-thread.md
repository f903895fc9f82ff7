# Syncs that wake no thread

**Decision.** A sync stays a blocking `fdatasync`, and gives its processor up first. Neither AIO nor io_uring is used.
**Holds:** yes. A write and its sync now [share one such call](one-thread-for-a-batch.md).
**Code:** `disk/blocking_linux.go`.

## The problem
At 1,250 writes a second, much of a write's processor time is the waking of threads. While a goroutine is in an ordinary system call, Go's monitor thread wakes every 20 µs. A sketch with raw writes and AIO saved a fifth to a third.

## Options
A throwaway program made a write of 300 bytes, a sync and a marker every 1.5 ms. The variants ran side by side, on a busy machine. Processor time is over that of the idle program, in two to five runs.

| | CPU, µs | context switches | why not |
|---|---|---|---|
| ordinary calls | 170 to 205 | 9 to 10 | |
| the same without the marker | 180 to 210 | 9 to 10 | No gain. |
| raw writes and AIO, as sketched | 15 to 35 | 2.8 | A raw write that blocks, as on a frozen file system, stops the next collection, and so every heartbeat. |
| ordinary writes and AIO | 90 to 105 | 6 to 7 | See below. |
| io_uring: write, sync and marker linked | 160 to 170 | 8 | 170 to 200 µs slower. |
| io_uring: one write with `RWF_DSYNC` | 120 to 150 | 6 | 150 µs slower, and Pebble's log writes and syncs apart. |
| all raw, which is the floor | 60 to 70 | 3 to 4 | It blocks as a raw write does. |
| **the processor given up first** | 150 to 170 | 7 to 8 | Chosen. |

AIO seems to beat the floor because a kernel thread does the sync, and `getrusage` does not count that. By the floor it is about 50 µs, which leaves AIO with ordinary writes level with the chosen form.
It also delays the closing of a killed process's descriptors, from 1 to 10 ms to 54 to 70, in a program without `internal/keeper`.

In five real hosts at 1,250 writes a second, with only the sync giving up its processor, a write took 2 to 7% less processor time in each of six pairs of runs: on flat, after the switch, and on one core.
None of this was measured on a quiet machine.

## The rest of the store's share
- The 13 `pwrite`s of a write are a frame, a marker and the mark for each of 4.4 syncs. The marker is free, by the table, and the mark is a promise. All stay.
- A new goroutine for each batch of the mirror spent up to 1.7% of the processor on growing its stack. One now stays.
- At flat's peak the store takes 18% of the processor, or 1.4 µs for a write on five hosts, against a floor of 0.8. Most of it is one copy and the checksums.
