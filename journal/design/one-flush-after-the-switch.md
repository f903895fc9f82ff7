# One flush after the switch

**Decision.** The way back keeps its own `fdatasync`. A design in which it shares the authority's flush was built and passes the power cuts, but was not merged.
**Holds:** yes, for 0.1.0.
**Code:** none in the tree. The history keeps the prototype, 139ec9813, and the safe form, d2cb06a22.

## The problem
[A rollout's p99](a-rollouts-tail.md) was 1.45 times that at rest going forward and 1.7 times going back, for an aim of 1.25. Resting after the switch was at 1.4 by itself.
In that state a batch takes two threads and two flushes: one for Pebble's log [and the copy](one-thread-for-a-batch.md), and one for flat's log.

## What could be gained
The prototype has three ways to save flat's frame. None is safe, and two are only bounds.

- **One flush.** The writer's thread writes all three files, writes two of them out, and syncs Pebble's log.
- **No flush.** Flat keeps its thread, and writes its frame out, but nothing flushes it.
- **No sync.** The writer's thread puts the frame in the page cache, and leaves it there. No design can do less.

It ran in turn with f61102df7, three times, on a quiet 32-core EPYC VM. The rollout is that of [the earlier entry](a-rollouts-tail.md#the-measurement), and the rest is `bench -counts -for 1s` with 32 groups.

| | main | one flush | no flush | no sync | Pebble alone |
|---|---|---|---|---|---|
| p99 over that at rest: forward | 1.59, 1.50, 1.57 | 1.27, 1.30, 1.42 | | 1.25, 1.25, 1.43 | |
| resting after the switch | 1.66, 1.37, 1.46 | 1.09, 1.14, 1.24 | | 1.13, 1.21, 1.26 | |
| back | 2.12, 1.71, 1.73 | 1.41, 1.50, 1.60 | | 1.66, 1.52, 1.64 | |
| one writer, p50, µs | 1,303, 975, 967 | 895, 935, 807 | 927, 963, 863 | 859, 915, 919 | 927, 787, 807 |
| CPU a write at 1,250/s, µs | 2,928, 2,540, 2,466 | 2,164, 2,231, 2,125 | 2,487, 2,635, 2,158 | 2,221, 2,381, 2,324 | 1,846, 1,690, 1,644 |
| the disk's operations for each of those | 17, 19, 19 | 15, 15, 15 | 15, 14, 12 | 11, 12, 12 | 9, 9, 9 |
| p99 at 20,000/s, ms | 5.5, 4.2, 5.1 | 4.5, 4.5, 4.7 | 4.6, 5.0, 4.0 | 4.5, 4.3, 5.0 | 5.2, 5.6, 3.6 |

So the second flush is nearly all that the way back's sync costs, and one flush reaches the bound.
**But the bound itself misses the aim.** With a way back that is never synced, going back is still at 1.5 to 1.7, and going forward at 1.25 to 1.43.
What is left is the restarts. Catching up has 28 to 52% of the slow writes going back, and a third going forward. Comparing has 12 to 44% going back.

## The safe form
The prototype holds flat's locks while Pebble writes, gives each backend the other's errors, and only assumes that flat overwrites. The safe form mends each.

- **Flat keeps its goroutine,** and writes its frame through the usual layers. It then hands only its file to the thread that syncs Pebble's log. If either side is 5 ms late, each syncs by itself, so a way back that hangs is detached as before.
- **Each side keeps its own failure.** If the authority's sync fails, the way back makes its own. That is the moment at which it is needed.
- **The file system is asked whether a write overwrites.** After an `fdatasync` of the file, `FIEMAP` gives the range of written blocks, and any write outside it or any cut forgets the range.
  A file's size does not show that, since a restore may make holes of zeros. `SEEK_HOLE` takes a cached page over an unwritten block for data.
  To trust only what this process has written would have passed our benchmark, whose hosts are young, and gained an aged host nothing just after its switch.

All of `test/powercut` passed with it, with the real 4e5f285d, and so did the store's tests and the torture of real processes. A new test cuts the power after seven kinds of write, on four kinds of ext4.
Two controls failed it as they should. With the file's size in place of `FIEMAP`, writes into a hole and into reserved blocks were lost on one kind. Without the write-out, overwrites were lost on three. Two more controls were not finished, the scenarios on the real clock were cut off after five minutes on crowded cores, and nobody else has read the code.

## Why it was not merged
It was timed twice, three times each in turn with main. The machine's host was busy for most of both: its processors waited for up to 418 s in one run, where a quiet run has under 2.

| six runs | main | the safe form |
|---|---|---|
| resting after the switch, p50, ms | 2.55, 2.40, 3.48, 2.25, 2.34, 2.55 | 2.01, 2.08, 2.11, 1.90, 1.64, 2.16 |
| its p99, ms | 7.4, 5.7, 19.9, 4.3, 5.4, 5.2 | 4.9, 3.7, 4.7, 3.7, 2.8, 4.1 |
| the processors' wait, s | 67, 4, 149, 73, 26, 71 | 8, 12, 10, 0.2, 418, 36 |
| one writer, p50, µs (three runs) | 1,855, 1,019, 1,167 | 955, 1,119, 1,031 |
| CPU a write at 1,250/s, µs | 2,738, 2,372, 2,634 | 2,405, 2,593, 2,392 |
| on one core: context switches for each of those | 39, 42, 34 | 30, 26, 26 |
| p50 with 500 disk operations a second, ms | 42, 44, 44 | 38, 41, 43 |

Its one quiet run had 1.42 forward, 1.50 after the switch and 1.59 back, which is within or just under main's range. The hand-offs between goroutines take back the prototype's gain in processor time.
The median after the switch is probably a seventh lower. But no gain in p99 had been shown when the engine was frozen for the release, and the change rests a promise, the way back, on one more assumption about ext4. So it waits.

## The other two leads
**Catching up** is measured above, and nothing was built against it. Each restarted host reads cold files, syncs its backlog and takes its leaderships back, on the one disk that all ten share.
**The door's 5%** with 50 connections was not traced. The rollout's client does not pass through the door.

## What went wrong
Two runs of the power cuts at once filled their memory limit. The process that serves the test's disk then waited, in the kernel's reclaim, for a write to that same disk.
While such a device is stuck, every `mount -o loop` and `sync` on the machine waits for it. `umount -f` of its FUSE mount frees it. Run one at a time.
