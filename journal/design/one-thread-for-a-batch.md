# One thread, and one flush, for a batch and its copy

**Decision.** One thread writes and syncs a batch's log and [its copy](one-sync.md), and does not return to Go in between. On ext4 they share one flush of the disk's cache. Neither AIO, io_uring nor helper threads are used.
**Holds:** yes.
**Code:** `disk/save.go`, `disk/save_linux.go` and `internal/store/beside.go`.

Unless it says otherwise, a figure is from an otherwise idle 32-core AMD EPYC virtual machine, with ext4 without a journal on one virtio disk that has a volatile cache. Five hosts share that disk. Times are in µs.

## Where the time of one write goes
`bench/timeline.py` traces the system calls of one writer, and follows each write through the second follower to answer. The cells are medians, which tracing lengthens by up to a tenth.

| step | what it waits for | floor | before (7998b790) | now | before, one core | now, one core |
|---|---|---|---|---|---|---|
| the leader's first send, to that follower's read | the sends, and the wake-up of an idle core | 87 | 136 | 130 | 92 | 84 |
| to its first write | a round, and a thread for the store's writer | 3 | 64 | 53 | 25 | 28 |
| to the end of its syncs | the disk | 268 | 439 | 332 | 413 | 328 |
| to its answer | Go's monitor being woken, the marker, the mark, a round | 3 | 50 | 51 | 27 | 33 |
| to the leader's read | a wake-up | 34 | 57 | 56 | 52 | 50 |
| to its next send | a round, the state machine, the caller, a round | 10 | 80 | 80 | 44 | 37 |
| **the whole write** | | 391 | 867 | 715 | 599 | 547 |
| context switches | | 16 | 56 | 32 | 30 | 20 |
| operations of the disk | | 10.2 | 14.8 | 10.6 | 14.0 | 10.4 |

"One core" has `RelaxTimers` too, as `afloat host` does. The floor's column is from the quietest run of an earlier series, and the others are medians of three.

The sleeps of all five hosts' threads, for each write at 1,250 a second, by `perf` on four busy cores with six threads a host:

| the thread sleeps | before | with one thread |
|---|---|---|
| in a sync | 12.9 | 12.3 |
| as Go's monitor | 13.4 | 10.5 |
| for want of work, or before it steals some | 11.5 | 8.9 |
| in Go's poller | 6.0 | 7.0 |
| since it is preempted | 6.9 | 3.6 |

A block trace at 20,000 a second showed 6.7 operations for a batch, where the floor has two: the log's pages 1, the copy's 2.5, inodes 1.2, and flushes 2. The copy's file had grown a page at a time, and was scattered.
Without a journal, ext4 writes a file's inode in each sync after its time stamp has changed, which is every 4 ms.

## Ways to sync two files
Commit dedbbbd7 makes a batch of 330 bytes durable every 1.2 ms. Cells are the medians of three runs. The kernel's workers are counted too, which no figure of `bench` does.

| | p50 on one core | CPU + workers | switches, whole machine | CPU + workers, six threads |
|---|---|---|---|---|
| no disk at all | 12 | 38 + 1 | 2.3 | 66 + 1 |
| the floor: one direct write with `O_DSYNC` | 275 | 114 + 27 | 7.7 | 139 + 28 |
| a goroutine for each file, as before | 383 | 217 + 63 | 21.9 | 354 + 49 |
| **all calls on one thread, which gives its processor up once** | 402 | 191 + 50 | 15.4 | 184 + 43 |
| the same as raw calls, which would stop the host with its disk | 414 | 162 + 55 | 11.6 | 158 + 50 |
| the same on a helper thread outside Go's scheduler, with an eventfd | 432 | 176 + 52 | 13.5 | 227 + 48 |
| that, with the copy as a direct write | 471 | 195 + 58 | 13.5 | 245 + 53 |
| that, with both in one file, and so one flush | 333 | 151 + 27 | 9.9 | 183 + 32 |
| a helper thread for each file | 434 | 197 + 64 | 16.1 | 270 + 52 |
| AIO: two direct writes with `O_DSYNC` | 356 | 119 + 146 | 14.4 | 158 + 105 |
| AIO: raw writes, and two syncs | 407 | 72 + 164 | 17.4 | 116 + 158 |

**AIO only moves the work to threads that `getrusage` does not count.** It would have met the aim for processor time in our benchmark, and saved a one-core host nothing. io_uring uses the same workers, or threads like the helpers, and [was slower](syncs-that-wake-no-thread.md).
Helper threads spare Go's monitor, but add two wake-ups to the wait. So the plain way won, and the row with one file showed what was left: the second flush.

## One flush
The copy cannot move into the log's file. It must outlast that file's loss, Pebble's log has no room for it, and one write that held both would be zeroed as one.
But a flush belongs to the device, not to a file. So the copy is written out with `sync_file_range`, and waited for, and only then is the log synced.

That call's manual says what it leaves undone: metadata, and the disk's cache. Git's `core.fsyncMethod=batch` ends the same way, with one sync for many files. Here it is used only where neither gap is open:
- The copy overwrites bytes that an `fdatasync` of its own has made durable. A copy that is longer than any before gets such a sync.
- Both files are on one ext4, which overwrites in place. Its sync flushes the device, or waits for a commit of its journal whose flush is yet to come. It needs that for the log's own pages.

The log, which is the authority, always gets its own `fdatasync`. So does a way back. If the argument were wrong, a power loss could tear a copy, which matters only if the log's last batch is damaged too.
Real power cuts pass on ext4 with a journal, without, with fast commits and with journalled data. Three controls fail as they should: an append that passes for an overwrite, which is a test;
and, by hand, no write-out (three of the four kinds lose the copy), and XFS treated as ext4 (lost after a reflink). XFS could share a flush where no block is shared, but a backup can change that at any time.

Elsewhere each file is synced in turn, after both writes have begun. Where the second sync then takes over 100 µs, a second thread takes the copy as before, and the first tries again after 1,024 batches. With 256, p99 with syncs of 1 ms was 2.5 ms, for a p50 of 1.6. The likely cause is that a write waits for three hosts, any of which may be trying. The new figure was not timed on a quiet machine.
That is about the processor time which the thread costs. The limit was first 250 µs, with which one writer on XFS, on a loop device of a busy machine, was slower than before in both of two runs. XFS was not timed on a quiet one.

## What each gains
`bench -counts -rounds 1 -for 1s -burst-gb 0`, with 32 groups, in turn with 7998b790. Cells are three runs.

| | before | now (40bc3ca2, before a rebase) |
|---|---|---|
| one writer, p50; the floor took 389 to 451: flat | 887, 867, 851 | 759, 759, 783 |
| after the switch | 1,167, 1,087, 1,011 | 1,003, 1,055, 911 |
| Pebble | 1,019, 939, 859 | 899, 827, 795 |
| flat with TLS | 935, 931, 883 | 731, 707, 831 |
| flat with `RelaxTimers` | 879, 759, 887 | 639, 659, 603 |
| flat on one core, with that | 647, 635, 675 | 575, 599, 587 |
| after the switch, likewise | 719, 783, 751 | 587, 663, 631 |
| CPU a write at 1,250/s; the floor took 424 to 509: flat | 2,077, 2,159, 1,931 | 1,630, 1,529, 1,542 |
| after the switch | 3,026, 2,604, 2,761 | 2,746, 2,693, 2,223 |
| Pebble | 2,312, 2,138, 2,057 | 1,804, 1,572, 1,746 |
| flat with TLS | 2,049, 2,230, 1,981 | 1,519, 1,462, 1,702 |
| flat with `RelaxTimers` | 1,634, 1,462, 1,562 | 1,171, 1,178, 1,148 |
| flat on one core | 1,186, 1,331, 1,205 | 954, 975, 986 |
| flat on one core, with `RelaxTimers` | 1,000, 905, 942 | 865, 911, 879 |
| after the switch, likewise | 1,326, 1,274, 1,354 | 1,198, 1,260, 1,155 |
| p99 at 20,000/s; the floor's was 1,287 to 1,519: flat | 4,031, 4,415, 4,255 | 3,567, 3,679, 3,663 |
| after the switch | 5,727, 5,759, 4,479 | 4,223, 5,055, 4,159 |
| Pebble | 5,503, 4,671, 4,319 | 4,223, 3,343, 3,807 |
| flat on one core, with `RelaxTimers` | 3,711, 2,991, 3,231 | 2,575, 2,991, 3,023 |
| p50 at 1,250/s with 500 disk operations a second, ms | 41, 42, 44 | 38, 39, 38 |

The steps were timed alone in a noisier series, at commit e38d4d05, where variables switch them. These are the runs in which the machine's processors were not kept waiting, for flat.

| | CPU at 1,250/s | on one core | one writer on one core | kept |
|---|---|---|---|---|
| before | 2,063 | 1,053 | 627 | |
| each write fused with its sync, a thread for each file, and the copy's file in one piece | 2,011, 1,870 | 980, 892 | 671, 587 | yes |
| one thread, but two flushes in turn | 1,588, 1,668 | 794, 839 | **895, 779** | only where the second is quick |
| and the sends before the store's wake | 1,632, 1,558 | 870, 886 | 871, 787 | no gain |
| and answers on the data lane | 1,578 | 907, 869 | 827, 835 | no gain in time; 5.3 packets for one writer's 7.2, and 4% fewer at 1,250/s |

So one thread saves the processor time, and one flush saves the wait. With two flushes in turn, on a disk that five hosts share, a write was slower than before.

## What limits each aim now
**CPU at 1,250/s** is under its aim on one core, and within 7% of it with `RelaxTimers`. At the defaults with idle cores it is 1,540, for 1,100. The difference is Go's monitor, which the end of each sync wakes, and which then sleeps 20 µs at a time: 10 of a write's 37 switches.
Only a thread that never returns to Go avoids that, which is the helper above. By its counts it would leave about 1,250, and add two wake-ups to each sync. It would gain a one-core host with `RelaxTimers` nothing, so it was not built into the store.

**No tuned setting became a default.** Timer slack changes every timer of the program and of its children, `TuneCollector` changes its collector, and `ReuseData` breaks a state machine that keeps a command's bytes. The monitor's slack alone can be set only with `CAP_SYS_NICE`.

**After the switch** the way back has a thread and a flush of its own. Its whole delivery is 17% of the samples on one core, and 11 of those points are its write and sync. To share the authority's flush, it would have to know that it overwrites synced blocks.
The copy knows that, since it empties its files at each start. A reused or restored segment does not, and a way back's sync is a promise. So that was not built.

**One writer** waits 64 µs longer for the disk than the floor does, for the copy's page and the log's inode. The other 260 µs of the gap are in the first table: about half are Go waking threads, since one core does without them, and the rest is the rounds on cold caches.

**p99 at 20,000/s** is twice p50, as the floor's nearly is. The one disk of all five hosts completes about 26,000 operations a second, for the floor as for us. A batch takes a little over three of them where the floor's takes two, so batches are that much longer, and a write waits for about two.

**With syncs of 1 ms** on tmpfs nothing is gained, since a second thread takes the copy: 1,575 to 1,583 on flat, for an aim of 1,400. The sleep that stands for a sync ends late too, and the rest is the first table's 380 µs outside the disk.
On a busy machine, 7998b790 with the same sleep took 1,871, 1,559 and 1,999, beside 1,751, 1,551 and 1,775.

**The peaks,** in bursts of 1 s, were 764, 1,303 and 1,362 thousand before on flat, and 1,264, 1,244 and 1,237 after. After the switch they were 866, 924 and 899, then 903, 907 and 829; on Pebble 1,340, 1,561 and 1,500, then 1,467, 1,431 and 1,361.
Each median is lower or level, by up to 5%, and within the earlier range. A large batch makes the same calls as before.

**One read** was not changed. It wakes one thread (0.9 by `perf`), and [what that costs](one-reader.md#what-limits-each-aim) still holds. Nor was the door's loss of 5% with 50 connections traced.

**On thirty real machines** of one core, a profile of 4e5f285d had the store at 26% of the host's samples, and the network's tunnels took as much of the machine as the host did. A quarter of the packets here carry only TCP's acknowledgement, and answers on the data lane removed a quarter of those.
