# Background work takes places from one scheduler, and stops for the network

**The problem.** Seven gates each bounded one kind of work, with no priorities: a snapshot of 8 bytes that a quorum waited for queued for 4.9 s behind paced ones.
A shard's state machines shared one goroutine, so 2 ms of waiting in `Apply` made a write take 36 ms among 64 groups. And nothing budgeted the processor.

**Places.** `internal/background` has places for each kind of work, and others for the same work when a quorum or a request waits for it. A state machine that has stopped
reading or writing its snapshot loses its place within two timeouts. Workers are started as they are needed, so that no state machine waits for another.
At first a chunk was freed from the budget only if it was urgent when its write began. A budget so small that paced work never ends showed the hole, and now a write that already waits is freed too.

`go test -run XXX -bench SixtyFour -benchtime 300x`, three runs, one host on six cores of a shared machine with a load average near 70. With the store on a tmpfs, a write takes 3.0 to 3.2 ms
with 2 ms in `Apply`, and 0.25 to 0.28 ms without. On the shared disk it takes 4.8 to 5.6 ms, and 1.7 to 9.0 ms without.

## The processor

A host on one core restores 2.4 million values of 1,000 bytes in 33 groups, from snapshots and log on a tmpfs, so that only the processor limits it. It runs with `GOMAXPROCS=1`,
pinned. Each group has one other voter. We send that one a read every 2 ms, which it cannot answer without a round trip to the restoring host.
The machine was shared. Other programs took up to a quarter of even that core, and the slowest `PING` of a run to the idle host took 5 to 54 ms.

| | p50, ms | p99, ms | longest, ms | restore, s | load average |
|---|---|---|---|---|---|
| a6566c3 | 52 | 326 | 782 | 26 | 66 |
| nothing yields | 32 | 210 | 304 | 18 | 62 |
| jobs rest together for 1 ms in 4 (three runs) | 3.6 to 4.7 | 90 to 110 | 213 to 236 | 21 to 22 | 53 to 65 |
| the same, and the replay rests too | 5.0 | 34 | 117 | 21 | 156 |
| jobs stop every 2 ms until the network is polled (four runs) | 5.4 to 6.0 | 27 to 29 | 39 to 48 | 20 to 27 | 74 to 186 |
| the same, what the poll woke goes first, and the replay takes 256 KiB at a time (four runs) | 3.0 to 4.3 | 22 to 38 | 52 to 89 | 21 to 39 | 72 to 198 |
| the same, at c4b7ba8 and on a quieter machine (two runs) | 2.3, 2.1 | 18, 15 | 44, 28 | 18, 14 | 58, 60 |
| that host, once it is idle | | 5.0, 4.5 | 9, 13 | | |

We expected the collector, or the hashing of whole chunks. An execution trace showed something else. Go polls the network when a processor is idle. Failing that, its monitor does so every 10 ms, but puts what it finds in the
global queue, and a busy processor looks there once in 61 turns. The replay, at 3 to 10 ms a job, and the collector ran through every rest, so the processor was never idle.
A rest by the clock fails whenever anything ignores it. A rest that ends *because* the network was polled cannot, so jobs now wait on a pipe, which only the poller can end.
The mirror, the scrub and upkeep stop in the same way between their steps. The loser is the commit "replica: a replay rests with the other background work".

**The aim was 25 ms throughout, and it holds only for the p99.** In the last two runs, 6 of 2,945 answers and 2 of 2,396 took longer. Some of that is the machine. In the trace, the collector also
ran for up to 12 ms at a time, which a program cannot shorten, and an answer can meet it twice.
Pebble's own compactions do not yield, and a restore during a migration was not measured.
