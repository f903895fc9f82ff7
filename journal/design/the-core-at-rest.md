# The core at rest

**Decision.** While a host's threads queue for a processor, one thread saves a batch and its copy. If its commits are slow too, it batches steadily. Idle cores, a light load and clients that wait for their answers are not held.
**Holds:** yes. It adds to [the rule for stalls](ending-a-spell.md). **The aim of 12% of the core is missed,** and that of twice the floor's p99 is met only in some runs.
**Code:** `internal/batching/contention.go`, `internal/store/beside.go` and `workers.go`.

## The problem

On rented machines of one core, at 250 writes a second for each host, Afloat took 25 to 31% of the core where the floor took 6, and its p99 was 2.9 times the floor's.
The rule for stalls came and went there, since a busy core need not stall. On one large machine, steady batching saved 45% of the processor time, but tripled p99.

## Method

[Two clusters](../testing/questions-for-many-machines.md) of ten one-core hosts in two cells ran the stages of `main-job.sh`, with 66 groups and at most 100 MB of values a host. No answer was wrong, and no request failed.
In the trials, all hosts changed their rule together every 16 s, three or four times for each rule, and the first 3 s of each turn are left out. The switches are in the commits 1b894102 and b2550649 (branches `rest-trial` and `rest-trial2`).

**These machines' tails are mostly their hypervisors'.** The floor's p99 was 19 ms at the first cluster's start, and 56 at its end. So each turn's p99 is given, and only differences that repeat count. Processor time repeats to about half a point.
"Core" is the process's share of its core, and "idle" the machine's. Packets and batches are those that one host sends and syncs in a second.

## The rules, on flat

| | p50, ms | p99 | each turn's | core, % | idle, % | packets | batches |
|---|---|---|---|---|---|---|---|
| the floor | 6.8 | 19 | 20, 16 | 6.8 | 50 | 1,750 | |
| never batch | 11.5 | 42 | 42, 43, 41 | 23.2 | 12 | 2,280 | 387 |
| **only for stalls, as before** | 11.8 | 38 | 54, 36, 30 | 22.1 | 28 | 1,960 | 245 |
| one sync in each period of 4 ms | 12.8 | 44 | 46, 52, 26 | 22.5 | 30 | 1,750 | 228 |
| of 6 ms | 15.1 | 38 | 33, 47, 29 | 20.4 | 38 | 1,540 | 161 |
| of 8 ms | 16.4 | 31 | 38, 32, 26 | 18.8 | 44 | 1,380 | 122 |
| of 12 ms | 20.5 | 33 | 34, 34, 32 | 16.5 | 52 | 1,150 | 86 |
| any number of syncs in 4 ms | 11.5 | 35 | 33, 35, 37 | 23.9 | 20 | 2,000 | 343 |
| in 6 ms | 10.8 | 30 | 25, 36, 28 | 22.6 | 31 | 1,680 | 295 |
| in 8 ms | 12.3 | 47 | 27, 76, 20 | 20.8 | 35 | 1,460 | 233 |
| 8 ms, and the first sync waits a quarter of it, not an eighth | 12.0 | 29 | 36, 31, 19 | 19.6 | 40 | 1,410 | 174 |
| 6 ms, and it does not wait | 11.3 | 38 | 40, 43, 27 | 22.8 | 24 | 1,710 | 324 |
| 6 ms, and one thread for a batch and its copy | 10.0 | 23 | 20, 28, 18 | 20.9 | 35 | 1,660 | 288 |
| 6 ms, and answers on the data connection | 10.8 | 30 | 31, 31, 29 | 22.6 | 30 | 1,800 | 296 |
| 6 ms, and a tenth as many fast ticks | 10.5 | 30 | 28, 40, 18 | 22.6 | 32 | 1,710 | 297 |

- **Holding a write costs such a host little.** With 8 ms the median is that of no batching, since the queues for the core shrink by as much as the write waits.
- **One sync in a period costs 4 ms.** A peer's batch that just misses the sync waits for the next. So only stalls limit the syncs, as a disk's quota needs.
- **Without batching the hypervisor withheld 17% of the time,** and with it 4 to 11%.

After the switch, with one thread in every row, the old rule had 17.4 / 49 ms at 27.7% of the core. With 8 ms and the quarter's wait that was 16.1 / 65 at 25.8, and with 10 ms, 15.1 / 37 at 23.7.
On Pebble alone, the old rule had 14.8 / 49 at 25.4%, and 8 ms with one thread 13.6 / 40 at 22.4.

## What a host measures

Linux says how long each thread has waited for a processor. Unbatched, these hosts' threads waited 3.7 to 6.9 times as long as they ran, and at 8 ms still twice as long. The choice of leaders already reads that figure.
Batching begins at twice, and lasts down to three quarters. That alone would also hold writes that have nothing to gain, so three more things must be true:

| condition | whom it spares |
|---|---|
| A usual commit takes 4 ms, or 3.5 once the host batches. The period is half as long again, up to 10 ms. | A busy host with a core to itself, whose threads only wait for each other. |
| Rounds fill 4% of the time. | A light load beside a greedy neighbour, and every test on a fake clock. |
| One write in eight arrives between a release and the next commit. | A lone writer, and a few clients that wait for their answers. |

The machine's idle time was not used, since work of low priority fills it and delays nobody. Nor was the time of a commit alone, which a distant quorum lengthens too.

## The result

On the second cluster, whose floor was noisier. The floor, the real 0.1.0 and this build took turns on new stores, for 28 s each, on flat. This build also syncs each copy by itself, which 0.1.0 did not.
It began to batch at commits of 3 ms, and did without the second thread only while it batched. Both were changed [afterwards](#five-hosts-on-one-core), and not timed on real machines again. There, a usual commit took 6.8 ms or more without batching, and 5.1 or more with it.

| | p50, ms | p99 | core, % | idle, % | packets | batches |
|---|---|---|---|---|---|---|
| the floor | 6.5, 6.7, 7.0 | 50, 29, 50 | 6.3, 7.0, 6.7 | 52 to 54 | 1,630 to 1,770 | |
| 0.1.0 | 8.4, 10.2, 7.9 | 90, 78, 74 | 22.3, 22.2, 22.9 | 26 to 31 | 2,100 to 2,290 | 395 to 450 |
| now | **9.5, 10.8, 11.8** | 58, 65, 64 | 19.5, 19.3, 19.7 | 41 to 43 | 1,550 to 1,620 | 204 to 209 |
| a tenth of the load: 0.1.0; now | 6.1; 6.4 | 39; 32 | 9.8; 10.5 | 64; 66 | 647; 646 | 109; 107 |

So p99 was 1.2, 2.2 and 1.3 times the floor's, where 0.1.0 had 1.8, 2.7 and 1.5. **The median is 1 to 4 ms longer.** Each part was then changed alone, after the switch:

| | p50, ms | each turn's p99 | core, % | idle, % | context switches a second |
|---|---|---|---|---|---|
| now | 11.3 | 54, 45, 60 | 23.9 | 42 | 4,640 |
| without steady batching, and so with a second thread | 9.2 | 65, 80, 30 | 29.0 | 24 | 7,280 |
| with one idle worker, as before | 11.8 | 74, 49, 92, 63 | 25.0 | 39 | 4,560 |
| whoever brings input runs the round, as without batching | 11.5 | 68, 80, 76, 55 | 24.1 | 40 | 4,470 |
| stalls are ignored | 11.3 | 63, 59, 68, 56 | 24.6 | 39 | 4,740 |
| that, with a fixed period of 7 ms | 12.0 | 80, 54, 102 | 24.5 | 39 | 4,620 |
| of 14 ms | 18.4 | 61, 47, 84 | 19.6 | 54 | 3,060 |

In that series no rule's p99 can be told from another's. With one idle worker, each round of several jobs started a goroutine, which grew its stack again. The profile gave that half a point, so about half of that row's gain may be noise.

## Five hosts on one core

`taskset -c N bench -rounds 1 -for 6s -burst-gb 0 -counts -plan afloat+relaxed/32/one,light`, on a crowded 32-core machine with one disk. Cells are the medians of three runs in turn. The rules take two seconds to begin.

| | one writer: p50, ms | CPU, µs | switches | 1,250/s: p50, ms | p99 | CPU, µs |
|---|---|---|---|---|---|---|
| 0.1.0, with one flush | 0.89 | 838 | 34 | 2.7 | 11.6 | 658 |
| two flushes, and the old rules | 1.10 | 1,039 | 54 | 5.8 | 20.7 | 717 |
| the rule as the second cluster ran it | 1.14 | 1,078 | 52 | 6.5 | 18.0 | 624 |
| one thread whenever the core is contended, and batches from commits of 4.5 ms | 1.09 | 956 | 45 | 4.9 | 13.2 | 658 |

So where a commit takes only 3 ms, batching does not shorten the tail, and the second thread should go first. The limit was set at 4 ms and not 4.5, to leave room below what the real machines showed.
With that limit, in turn with 0.1.0 at 1,250 writes a second, three times each:

| | p50, ms | p99 | CPU, µs |
|---|---|---|---|
| flat: 0.1.0 | 3.3 (2.6 to 3.4) | 11.6 (11.6 to 12.2) | 680 (659 to 688) |
| now | 4.0 (3.8 to 5.1) | **15.4** (13.7 to 25.3) | 661 (649 to 692) |
| after the switch (`afloat-after`): 0.1.0 | 9.4 (7.7 to 11.4) | 26 (24 to 30) | 756 (749 to 762) |
| now | 11.8 (8.6 to 12.0) | 23 (22 to 26) | 623 (612 to 640) |

So on flat, where five hosts share one disk, this build is still slower than 0.1.0 with its single flush.

## The second flush, on idle cores

[A sync of its own for the copy](../bugs/storage/storage-100-two-trades-for-speed.md) cost a lone write 0.2 ms, and 46% more processor time. The suspect was the second thread. **It causes most of the added switches, but none of the wait.**
One writer on four cores of the crowded machine. Cells are medians, of seven runs in turn, and of five with `+relaxed`.

| | p50, ms | CPU, µs | switches | relaxed: p50 | CPU | switches |
|---|---|---|---|---|---|---|
| 0.1.0 | 0.84 | 1,492 | 47 | 0.74 | 1,096 | 39 |
| two flushes in turn, on one thread | 1.08 | 1,567 | 56 | 1.18 | 1,428 | 44 |
| **a second goroutine, as is kept** | 1.06 | 1,801 | 75 | 0.96 | 1,466 | 59 |
| a second thread that stays outside Go's scheduler, and is called through an eventfd (1b894102) | 0.98 | 1,666 | 68 | 1.07 | 1,614 | 58 |

The ranges of the last three rows' times overlap. With the timers of `afloat host`, one thread is slower, and saves little. The thread outside the scheduler gains nothing there, and would hold up a fake clock. So idle cores keep the second goroutine.

**The wait is the flush itself, and remains.** Linux documents no call that makes two given files durable with one flush. These were considered, and not built:

- `syncfs` also waits for every snapshot that is being written.
- An `fdatasync` through AIO only moves the second thread into the kernel, and [keeps a killed host's sockets open](syncs-that-wake-no-thread.md) for 50 ms more.
- A direct write with `O_DSYNC` needs no flush on a device that supports forced unit access. None of these machines' disks does, so it could not be timed.
- A copy inside the log's file would share its flush, but [not outlast its loss](one-thread-for-a-batch.md#one-flush), and 0.1.0 could not read it.

## What stands in the way

**12% of the core.** No period reaches it: 12 ms leaves 16.5%, at nearly twice the median. A tenth of the load already takes 10%, with the probes of `main-job.sh`. This is a host on flat at 6 ms with two threads, by `perf`:

| % of the core | |
|---|---|
| writing and syncing the log and its copy, of which 3.2 are in their system calls | 5.5 |
| rounds, without their sends | 3.5 |
| sending to peers | 2.5 |
| reading from peers, with decoding | 2.3 |
| Go's scheduler and monitor | 2.5 |
| applying | 2.0 |
| reading from clients, and answering them | 1.7 |
| growing stacks, which has gone | 0.5 |
| the rest, and interrupts | 1.9 |

The floor does the first, third, fourth and seventh in 7%, with one file, and has no state machine on its followers. Half of our time is in Go code, where no function has much over a hundredth of the samples. Every wake-up finds the caches cold.
After the switch, a host takes 4 points more. The way back's write and sync are 2 of those, and [reading both backends back](mirror.md) in steps of 10 ms are 2. Both are guarantees.
We now send fewer packets than the floor does. What is left would need one thread that polls, steps, syncs and applies, so a slow disk or state machine would stop a host's heartbeats.

**Twice the floor's p99.** Three machines of the second cluster lost 7 to 18% of their time, and probably set both tails. That was not traced. The ratio moves between 1.2 and 2.2 with the floor's own luck.

## Wrong guesses

- *Fast ticks and TCP's bare acknowledgements are worth cutting.* Neither row moved. Answers on the data connection even sent more packets.
- *A longer period always lowers the tail.* Beyond 8 ms it only saves processor time.
- *The rule for stalls would get in the way of steady batching.* Ignoring stalls gained nothing, so a host that meets both a quota and contention is served by both rules.
