# The speed of 0.1.0, aim by aim

The code is 04c00e012, after which the engine gained no mechanism. The machine is a 32-core EPYC VM with one disk. [The manual](../../docs/results/README.md) has the commands, and the medians of the quiet set.
There were three sets, each of three runs in turn with an older commit. The machine's host was busy in the first two. "Wait" is how long the VM's processors waited for it in a run; a quiet run has under 10 s.

## The aims of issue 78
A ratio is taken within one run, and the three runs are given. Figures that semicolons divide are for flat, after the switch, and Pebble.

| aim | measured | verdict, or what limits it | what was tried |
|---|---|---|---|
| touched p99 going forward, 1.25 times that at rest | 1.39, 1.49, 1.49 | **Missed.** Resting after the switch is at 1.31 to 1.65, for the way back's flush. With no sync of the way back at all, it is 1.25 to 1.43. | [One sync](../design/one-sync.md), [yielding](../design/a-rollouts-tail.md), and [one flush](../design/one-flush-after-the-switch.md), whose prototype reached 1.27 to 1.42 and which is not merged |
| the same going back | 1.72, 1.78, 1.78 | **Missed.** Without that sync it is still 1.5 to 1.7. Catching up has a fifth of the writes and 33 to 40% of the slow ones. | The same, and [hashing in turn](../design/what-limits-speed.md). **Nothing against catching up,** whose cause, cold reads on a shared disk, is inferred |
| and twice the floor's p99 | 3.6 to 4.7 ms forward, 4.5 to 5.6 back | **Missed.** The floor was not run under this load. Its p99 at 1,250/s is 1.3 ms, and ours here is twice that at rest. | As above |
| one writer with syncs of 1 ms: 1.4; 1.55; 1.4 ms | 1.62; 1.70; 1.68 | **Missed.** There is one sync in a row. [380 µs are outside the disk](../design/one-thread-for-a-batch.md#what-limits-each-aim-now), and the sleep that stands for a sync ends late. | The copy, and the flag with the preview, from 2.5; 3.6; 2.5 |
| one writer: 1.5 times the floor; twice after the switch | 1.8 in each run; 2.2 to 2.5; 2.0 to 2.2 | **Missed.** [By a trace](../design/one-thread-for-a-batch.md#where-the-time-of-one-write-goes), 64 µs of the gap are the disk, and half of the other 260 are Go waking threads. On one core flat takes 0.61 ms, and 0.70 after the switch. | Nine ways to sync two files, AIO among them; io_uring; one thread and one flush; answers on the data lane |
| p99 at 20,000/s: half the peer's; below it after the switch | 0.46, 0.47, 0.42; 0.60 to 0.69; 0.63, 0.50, 0.42 | Met on flat and after the switch. **On Pebble, missed** in one run and on the line in one. The peers took 7 to 9 ms here, and 4.3 in the issue, half of which is missed everywhere. [The disk completes 26,000 operations a second](../design/one-thread-for-a-batch.md#what-limits-each-aim-now), and a batch takes three for the floor's two. | One flush, from 6.7 operations; [larger steps of growth, and paced flushes](../design/what-limits-speed.md) |
| CPU at 1,250/s: half the peer's; three quarters after the switch | 0.68 to 0.76; 1.17 to 1.21; 0.78 to 0.92 | **Missed.** [Go's monitor, which each sync wakes](../design/one-thread-for-a-batch.md#what-limits-each-aim-now), has 10 of 37 switches. After the switch a second thread syncs. On one core with timer slack it is 0.95 and 1.14 ms, but the peer was not timed so. | One thread; helper threads; AIO; timer slack; one flush after the switch, whose prototype saved 15% |
| peak on Pebble, 256 bytes: 1.5 times the peer's | 1.79, 1.50, 1.72 times Dragonboat on Pebble; 1.54, 1.35, 1.34 times Dragonboat on Tan | Met against the first, and **missed** against the second. The limit is the floor, whose peak was 1,087,000 to 1,382,000 beside our 1,281,000 to 1,385,000. | [Spill files](../design/spill-files.md); [the bound of packing](../design/what-limits-speed.md#the-peaks) |
| the same with 16 bytes: twice the peer's | 4.7, 2.6, 2.4 | Met | |
| peak after the switch: 500,000, with no failed write | 825,000, 676,000, 673,000 | Met | |
| one read: 110 µs | 187, 228, 204; the floor took 64 to 89 | **Missed.** [A read wakes one thread](../design/one-reader.md#what-limits-each-aim). With a core for each host, and so no hand-off, it took 128 to 138. Why the wake costs 70 µs is a guess. | One reader for all connections; timer slack, with which it took 130 |
| a host loses power at 70% of the peak: 0.25 s | 240, 190, 185 ms | Met, with a host that a signal stops | |
| and normal within 1 s | p99 from then on, over that at rest: 0.6, 0.6, 1.7 | Met in two runs, whose rest was slow, and in [six earlier ones](../design/a-rollouts-tail.md#a-loss-of-power-at-70-of-the-peak). **Missed in the quietest,** with 40 ms for 24. **The cause was not measured.** | Nothing |

So the issue's condition does not wholly hold. Nothing was tried against catching up, and the last row has no measured limit.

## The main job, in every run
Each cell has the three runs. No write failed in any, and no answer was wrong.

| set | commit | wait, s | p99 at rest, ms | forward, over rest | after the switch | back |
|---|---|---|---|---|---|---|
| first | 4e5f285d | 921, 262, 74 | 15.7, 11.9, 3.9 | 5.24, 1.68, 3.19 | 2.39, 2.63, 2.20 | 1.38, 2.74, 2.58 |
| | 0.1.0 | 1,023, 34, 131 | 43.7, 5.0, 4.0 | 0.81, 1.02, 2.68 | 0.16, 0.72, 1.69 | 0.59, 1.13, 1.90 |
| | v1 of 4e5f285d to v2 of 0.1.0 | the same | 26.4, 3.9, 5.7 | 1.36, 2.56, 3.01 | 1.70, 3.03, 1.28 | 1.30, 3.34, 2.29 |
| second | a709bea | 7, 61, 0.3 | 2.6, 4.9, 2.3 | 3.25, 1.20, 1.71 | 1.10, 0.80, 1.06 | 2.29, 1.32, 2.15 |
| | 0.1.0 | 583, 93, 6 | 3.7, 3.4, 2.8 | 3.88, 1.66, 1.35 | 3.39, 1.35, 1.38 | 4.71, 1.61, 1.49 |
| third | 4e5f285d | 2, 5, 0.7 | 3.8, 4.0, 4.0 | 2.55, 2.79, 2.55 | 2.89, 2.42, 2.35 | 2.76, 2.52, 2.47 |
| | 0.1.0 | 0.8, 9, 2 | 2.6, 3.1, 2.9 | 1.39, 1.49, 1.49 | 1.39, 1.31, 1.65 | 1.72, 1.78, 1.78 |

A ratio under 1 means that the machine was busiest during the rest. The third set was run because the first was spoiled.

**Against a709bea, the first baseline, little is gained in time.** In the one quiet pair, touched p99 was 3.8 ms forward and 4.2 back, against its 4.0 and 5.0. It was quicker at rest, and after the switch, at 2.5 ms for our 3.9.
Its rollouts took 10.8 and 4.7 s, and ours 14.5 and 8.7. It did not sync the way back for each write, or compare replicas.
Its hosts do not answer `CLUSTER ID`, so in the second set the client's check of that was taken out, for both commits.

## The first set's other figures
The loads lasted 1.5 s. Each cell has the three runs of 0.1.0, and then those of 4e5f285d.

| | flat | after the switch | Pebble |
|---|---|---|---|
| one writer, p50, ms | 0.81, 0.79, 0.71 / 1.61, 1.95, 1.34 | 0.92, 1.09, 0.90 / 9.66, 5.34, 2.86 | 3.04, 0.77, 0.74 / 6.69, 2.22, 1.44 |
| one read, p50, µs | 198, 206, 184 / 285, 355, 226 | 225, 210, 198 / 675, 309, 277 | 329, 193, 178 / 715, 309, 267 |
| p99 at 1,250/s, ms | 2.8, 2.3, 2.1 / 7.4, 30, 2.9 | 35, 3.6, 3.0 / 80, 24, 6.2 | 15, 2.0, 1.9 / 26, 9.3, 2.9 |
| p99 at 20,000/s, ms | 4.0, 3.5, 3.7 / 106, 27, 3.9 | 39, 5.4, 7.5 / 444, 151, 17 | 35, 3.9, 3.1 / 24, 11, 5.1 |
| peak, thousand/s | 1,157, 1,099, 1,210 / 1,055, 1,049, 1,183 | 318, 740, 694 / 73, 179, 223 | 1,307, 1,393, 1,326 / 195, 294, 414 |

Writes failed in each peak of 4e5f285d after the switch, and in none of 0.1.0. The peers ran in 4e5f285d's turns. At best hashicorp/raft had 1.18 ms for one writer and 278,000 at its peak, and Dragonboat 1.54 ms and 803,000.
The second set had the kit, the silent host and the conditions. With syncs of 1 ms its worst run took 1.81, 1.90 and 1.90 ms.
