# Sixty machines, in cells

Sixty one-core virtual machines with a host each, 400 groups of five, and 400 MB of values a host, loaded once and not aged. Two generators on
machines of their own offered 15,000 writes and 3,750 reads a second, with Zipf keys. The least round trip was 2 ms. All settings were the defaults, and the hosts ran v1 on flat.
Every answer was checked; none was wrong, and no request failed.

## At rest

Three clusters were kept on the same machines, and started in turn, in the order of the columns. Each run is 28 s, after 11 s of warming up. Each cell gives both generators' figures, in ms.
The new code is that of 0fa99a6, give or take unrelated commits.

| round | a6566c3, p50 | p99 | in cells of five, p50 | p99 | scattered as before, p50 | p99 |
|---|---|---|---|---|---|---|
| 1 | 12.2, 12.6 | 63, 62 | 6.7, 6.9 | 27, 26 | 14.8, 16.2 | 66, 68 |
| 2 | 12.0, 13.2 | 63, 65 | 6.2, 6.6 | 31, 29 | 16.0, 16.5 | 68, 68 |
| 3 | 17.5, 19.0 | 71, 72 | 8.6, 8.5 | 27, 29 | not run | |

- In cells p99 is **0.39 to 0.47** of what it was. The target was a third, so that is **missed**.
- Scattered, the new code is 4 to 10% slower at p99, and a quarter at p50, where it should be no slower. The cause was not traced, and a6566c3's own third round was slower than either.
- A host used 200 to 220 ms of CPU a second before, and 160 to 270 in cells (five hosts sampled). So the gain is in packets and waiting, not in CPU.

[Batching](../../journal/design/scarcity.md) went on and off by itself in those runs. Later single runs, with one generator's p99, held its period fixed:

| period | as it chooses | 8 ms | 5 ms | none |
|---|---|---|---|---|
| p50, p99 | 9.1, 31 | 10.7, 23 | 9.6, 32 | 9.1, 42 |

So it should batch more readily here than it does. One run with a lower threshold for a stall gave 35 ms, but the machines had grown noisier by then (the generator itself ran 4 ms late), so that proves nothing, and the threshold was left.

## A rollout, and dead machines

One run of each, in cells, with that lower threshold.

| | p99 | touched p99 | worst 10 s | longest pause |
|---|---|---|---|---|
| at rest | 35, 30 | | 38, 34 | 147 |
| forward, 144 s | 31, 31 | 31, 32 | 53, 57 | 188 |
| at rest on v2 and Pebble | 34, 33 | | 35, 33 | 140 |

The worst 10 s of the rollout are 1.4 to 1.7 times those at rest, against a target of 1.25. There was no unplanned election.

One machine was then frozen for 4 s, and two lost power. Their groups paused for 263, 256 and 441 ms, where a silent machine used to cost 1.0 to 2.1 s. The target is 300 ms on a quiet network, which this is not.
