# One reader for all quiet connections

**Decision:** one goroutine waits for all of a host's quiet connections to its peers, reads those that are ready, and runs one round for all that they brought.
**Holds:** yes, on Linux. It meets none of the aims below by itself.
**Code:** `internal/rawtcp/poller.go`, and `offer` in `host.go`.

Figures are from `bench -counts -rounds 1 -for 1200ms -burst-gb 0` on an otherwise idle 32-core AMD EPYC virtual machine: five processes of six threads, one disk, 32 groups, flat, 256 bytes. Variants of one build took turns, three times. All times are in µs.

## What a request costs
These are sums over five hosts, before the change.

| | context switches | TCP segments | device writes | allocations | CPU |
|---|---|---|---|---|---|
| a read: the floor | 4.4 | 8.1 | | | 160 |
| a read | 8.3 | 5.1 | | 5 | 365 |
| a write at 1,250/s: the floor | 14 | 7.0 | 8.8 | | 460 |
| with two syncs in a row | 51 | 7.2 | 12.2 | 35 | 1,830 |
| with a copy synced beside the log | 58 | 7.4 | 13.3 | 28 | 2,160 |

Processor time is 32 to 37 µs for each context switch of a write, for the floor and for us. So the roofline is the number of switches: three syncs and two round trips need 12, or about 400 µs.
Allocations do not matter here: `GOGC=2000` changed neither processor time nor p99. In a profile of reads, the kernel had 62% of the samples, and the rounds without their sends 14%.

`perf` on a busy machine, with two syncs in a row, counted 55,600 switches in a second at 1,250/s:

| the thread that goes to sleep | share |
|---|---|
| Go's monitor, which each `pwrite` and the end of each sync wake, and which then polls until all is idle | 35% |
| the store's writer, in a sync | 29% |
| one that Go woke to look for work | 23% |
| the one in Go's poller | 12% |

For reads, 62% of the threads that Go woke were for sockets that had become readable together. Go runs the first reader itself, wakes a thread for each other, and one more to look for work.

## The design
The sockets are in an epoll instance, for which one goroutine waits in Go's own poller. Each reader is the same blocking code as before, with or without TLS. It runs as a coroutine, and yields where it would have waited.
A reader goes back to a goroutine of its own if it reads 16 KiB in a turn, or must wait for a full inbox or for a note's sync. It returns after 64 small reads. So the peak is read in parallel as before.
If a round holds the goroutine up for a whole beat of the failure detector, every reader gets its own back, so that a slow round does not make all peers look silent.

| | a reader for each | one reader |
|---|---|---|
| a read: p50 | 201, 197, 207 | 209, 202, 196 |
| its CPU | 365, 342, 389 | 337, 333, 313 |
| with `RelaxTimers`, as in `afloat host`: p50 | 179, 151, 152 | **142, 132, 128** |
| its CPU | 319, 255, 283 | **222, 197, 194** |
| CPU a write at 1,250/s | 2,157, 2,030, 2,252 | 2,106, 1,984, 2,193 |
| at 20,000/s | 479, 470, 487 | 443, 445, 453 |
| its p99 | 4,351, 4,735, 4,863 | 4,511, 4,639, 4,735 |
| the Go client, one `GET` at a time, thousands a second | 2.5, 2.5, 2.7 | 2.5, 2.5, 2.8 |
| one `GET` through a door: p50 | 495, 463, 439 | 479, 479, 423 |
| 50 connections' `GET`s through one door, thousands a second | 38.7, 39.8, 40.0 | **37.1, 37.8, 37.7** |

With TLS, on one core and at the peak, the two were compared only on an overloaded machine, where the differences were within the noise (last medians of a read: 178 for 164 with TLS, and 101 for 95 on one core).
The last row is a loss of 5%. Its cause is not traced; one goroutine now runs two shards' rounds in turn.

## What was tried, and left
These were built on branches that were not kept, so the commits named here are gone. Each is measured on top of the one reader, whose figures are above.

| | result | why it is not in |
|---|---|---|
| The loop's alarm on a timerfd, moved lazily. One of Go's timers costs five switches. | 54 switches at 1,250/s for 57; CPU 2,017, 2,065, 2,105 | Within the noise. Under a full processor a timerfd is also seen later than a timer. |
| The store's writer always runs the round that follows its sync. | CPU 2,133, 2,095, 2,271; p50 at 20,000/s 2,639, 2,479, 2,559, for 2,207 | It delays the next sync. |
| Both, with the detector on a timerfd. | CPU 2,007, 1,937, 2,046 | 5%, and both drawbacks. |
| Those, with acknowledgements on the data lane, and sends before the store's wake. | CPU 1,916, 1,853, 1,923; 5.4 segments for one writer's 7.3 | The two were not told apart. A reply could wait behind a lost entry, which needs the tests of failing paths. This is the best next step outside the store. |
| A door or server writes a lone reply without its writer (`wip/lone-replies`, 778a8cec). | `GET` through a door 415, 447, 463 | 4%, within the noise, for 50 lines. |
| The client never stops its watchdog's timer. | The client's CPU for a `SET` 156, 172, 161, for 128 to 140 | Worse. |
| A leader spins for up to twice the usual time, while a read round of under 250 µs is open (`wip/spinning-reads`, 85680ed4). | On a busy machine only: a read 164 (124 to 196) for 188 (158 to 221), in five runs each; later 115 for 155, with no more CPU | It burns a processor for the whole round trip, and helps only where that is as short as on loopback. It is the one thing that came near the aim, and should be timed across a real network. |

**Not built: hand-offs through an eventfd,** which wake no thread. While the state machine or the caller then computes, nobody polls the network, for up to 20 ms. The thread that Go wakes is the price of avoiding that.

## What limits each aim
**A read: 200 by default and 130 with `RelaxTimers`, for an aim of 110 and a floor of 70.** With a core for each host, and so no hand-off at all, it takes 128 to 138. One hand-off is left, to the state machine, and the caller's own wake would take its place.
The thread that it wakes takes over Go's poller, so two threads take turns. Timer slack keeps that thread asleep. That the turns cost 70 µs in cold caches is a guess; this machine has no hardware counters.

**CPU at 1,250/s: 2,100 by default and 1,500 with `RelaxTimers`, for an aim of 1,100.** Nearly all of it is the syncs. A program that does nothing but wake, write and sync took 8.3 switches for one file, and 14 for two files side by side.
With each `pwrite` in the same stretch without a processor as its sync, it took 12.5. There are 3.2 such batches for a write, which is 45 of our 57 switches. An idle cluster takes 0.15 cores, or 120 µs of each write.
So the aim needs a store whose writes do not pass through Go's scheduler, or that syncs one file. Timer slack cannot be the library's default, since it changes every timer of the program and its children.

**One writer: 830 to 910, for an aim of 1.5 times the floor's 390 to 430; 700 to 760 with `RelaxTimers`.** The five hosts share one device with one queue, and a batch is four operations where the floor has two.

**p99 at 20,000/s: 4.1 to 4.4 ms with [everybody prompt](late-followers.md#what-they-cost-the-tail), for an aim of 2.15.** The device then completes 32,000 operations a second, and 26,000 for the floor. No change to hand-offs, shards, threads or the collector shortened it.
