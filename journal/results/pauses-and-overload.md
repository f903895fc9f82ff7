# What the present admission and failure detector cost

The windows of admission and the transport's failure detector were replaced in dcfef0e. These runs compare the result with 65a2d14, in turn, on an otherwise
idle 32-core EPYC VM. Every run is here, in order. None gave a wrong answer. Overload on real, slow links is judged by [the independent check](independent-check.md), and not here.

| aim | verdict |
|---|---|
| a frozen leader pauses its groups for at most 300 ms | met in 3 of 3 runs since a647d25, and **missed** in 3 of 3 before it |
| kill -9 at 70% of peak, at most 150 ms | met in 3 of 3 |
| offered three times its peak, a cluster still does nine tenths of it | **missed** in 4 of 6 runs, as at 65a2d14; the median is 0.89, and was 0.80 |
| 4,000 idle groups on five hosts take at most 0.25 cores | **missed** in 6 of 6; the median is 0.36, and was 0.27 |
| no slower than before | **missed** for one group, whose peak was 6 to 10% lower, until a mend that was not compared with 65a2d14; within the noise for 1,000 |

## Throughput, latency and idling

```
cd bench
go run . -rounds 1 -burst-gb 0 -for 4s -plan 'afloat/1/steady,peak afloat/1000/steady,peak afloat/1000/zipf,overload'
go run . -rounds 1 -for 10s -plan afloat/4000/idle
```

The loads last 4 s, so the peaks are the disk's bursts. The last three runs of "now" are of a647d25's change on 31806da, and the first three of a draft of dcfef0e.

| | 65a2d14 | now |
|---|---|---|
| 1 group: peak, million writes/s | 1.03, 1.08, 1.02, 1.18, 1.03, 1.04 | 1.03, 0.94, 0.99, 0.96, 1.04, 0.91 |
| CPU µs a write there | 8.0, 7.7, 7.6, 6.8, 7.5, 7.3 | 8.1, 8.6, 8.1, 8.5, 7.8, 8.2 |
| at 20,000 writes/s: p50, ms | 1.48, 1.35, 1.30, 1.14, 1.32, 1.34 | 1.33, 1.55, 1.36, 1.31, 1.25, 1.34 |
| p99, ms | 2.7, 2.4, 2.4, 2.0, 2.2, 2.4 | 2.4, 3.0, 2.5, 2.5, 2.2, 2.4 |
| CPU µs a write | 239, 236, 231, 236, 237, 239 | 239, 244, 234, 238, 237, 241 |
| 1,000 groups: peak, million writes/s | 0.77, 1.32, 1.44, 0.97, 1.40, 1.37 | 1.40, 1.21, 1.29, 1.39, 1.49, 1.43 |
| writes refused there | 23,470, 0, 0, 5,226, 0, 0 | none |
| at 20,000 writes/s: p50, ms | 1.83, 1.48, 1.43, 1.33, 1.46, 1.48 | 1.55, 1.66, 1.49, 1.47, 1.40, 1.46 |
| p99, ms | 4.7, 2.7, 2.6, 2.5, 2.7, 2.7 | 3.2, 3.4, 2.8, 4.8, 2.7, 2.9 |
| CPU µs a write | 511, 517, 505, 501, 513, 518 | 526, 538, 532, 530, 521, 528 |
| peak with hot groups, million writes/s | 1.35, 1.34, 1.37, 1.52, 1.38, 1.19 | 1.46, 1.14, 1.12, 1.33, 1.37, 1.35 |
| the share of that done under overload | 0.93, 0.75, 0.79, 0.62, 0.81, 1.04 | 0.73, 0.91, 1.22, 0.895, 0.84, 0.88 |
| 4,000 idle groups: cores | 0.27, 0.29, 0.27, 0.25, 0.24, 0.27 | 0.39, 0.33, 0.35, 0.34, 0.37, 0.39 |

- **The share under overload is noisy,** since it divides one short run by another, and the generator shares the hosts' cores. Every write that was not done was refused as not applied.
- **The lower peak of one group came with this change.** In four more runs each, 200e580, just before it, did 1.22, 1.18, 1.11 and 1.16 million, and a647d25 did 1.09, 1.09, 1.00 and 1.03.
  The leader now notes each write's places in three windows (`noteLogged`), which takes about a quarter of a core in the one loop that limits the group.
  Half of that was a queue that kept growing anew. With that mended, as it is now, four runs did 1.25, 1.08, 1.09 and 1.21 million, against 1.10, 1.12, 1.03 and 1.06 without.
- **So did the cost of idling.** Every replica is now advanced on every beat, which is two fifths of the profile. On a busy machine 200e580 took 0.25 to 0.26 cores, and the draft 0.40 to 0.44.
  A trial in which resting replicas sit out most beats took 0.27, 0.28 and 0.31. It is not kept, since it needs a list of all that a replica may be waiting for.

## The main job

```
make build && cd bench
go run ./mainjob -run freeze,kill,rollout -scale 0.1 -aged=false -idle 0s -for 50s -timeout 80s
```

This is a small run: ten hosts of 40 MB that are not aged, and whose links have not gone idle. "Now" is 471f2c4, unless a647d25 is named. Times are in ms.

| | 65a2d14 | now |
|---|---|---|
| p99 at rest | 2.5, 2.3, 2.5 | 2.5, 2.4, 2.4 |
| touched p99, rolling forward | 3.7, 3.0, 3.0 | 4.0, 3.3, 3.5 |
| rolling back | 5.5, 3.0, 3.0 | 3.8, 4.1, 4.0 |
| the rollout's length forward, and back, in s | 17, and 10 to 11 | 10, and 4 |
| longest pause, kill -9 at 70% of peak | 80, 100, 91 | 112, 100, 72 |
| while that host comes back | 196, 121, 155 | 82, 98, 69 |
| that peak, thousand writes/s | 299, 309, 331 | 256, 334, 322 |
| longest pause, frozen leader | 218, 239, 148 | **450, 370, 385** |
| the same, with a647d25 | 228, 151, 228 | 232, 222, 152 |
| p99 while it is frozen, in those runs | 2.7, 2.7, 2.7 | 39, 49, 3.0 |

- **The first figures for a frozen leader were a bug.** Hosts that had just begun to share a group learned each other's slower keepalives as lateness, and for a minute took 340 ms to suspect a peer.
- In each run with a647d25, one of the 19 elections that brought leadership home was counted as `no_progress`, and not as a handover. That, and the higher p99, were not traced.
- The rollout is shorter because [migrations are](migration.md), so its p99 is less diluted by quiet seconds. We did not separate that from this change.
- A loss of power was not measured. To its peers, a frozen host looks the same.
- In the first run of 65a2d14, the 80 s for `kill` ran out before all leaders were home again.

## Before the release
One run of each stage at 97bb5015e, with seed 2, on four cores. All passed, and so did `payments`.

| stage | figure |
|---|---|
| `flood-of-writes`, `flood-in-rollout`, `flood-of-reads` | Every payment was done, with a p99 of 614, 400 and 158 ms. |
| `overload` | No election, and no unknown outcome. |
| `burst` | 244,000 writes a second, after 212,000 at the peak. No unknown outcome and no election by timeout, but two handovers. Of 360 single writes 43 were refused, and **their p99 of 1.7 s misses one election timeout.** |
| `slow-machine-leader`, `starved-leader`, `narrow-leader` | The leader was replaced after 1.3, 1.9 and 2.1 s. In `all-slow` it stayed. |
| `frozen-early` | The slowest request took 112 to 127 ms. |

The handovers in a burst, the payments beside a flood with four shards, and what is left of pauses-4 and pauses-13 were not worked on. So close to a release, a new rule for them would have risked more than it could gain.
