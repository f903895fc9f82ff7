# Stock clients through a door

The aims, beside f88932a2 in one run: pipelined `SET` five times as fast, 12,000 pipelined `INCR`s of one key in under half a second, and single commands on 50 connections within a quarter of its rate.
The medians meet all three. The worst single-command run through a supervisor's door was 26% below f88932a2's in the same round, **a miss**.

## Method

```sh
bench/door.sh CHECKOUT 1   # and 3, for three hosts
```

One otherwise idle 32-core AMD EPYC virtual machine ran the hosts and redis-benchmark 7.0.15, on loopback without TLS. The hosts had 64 groups on Pebble, at their build's highest level, with real syncs to one ext4 disk.
`SET` wrote 100 bytes to 100,000 random keys. The `INCR`s were one pipeline on one connection, timed with the client's start, and the counter read 12,000 in every run. The two builds ran in turn, three times each.
A cell gives the median, and then the lowest and the highest. The pipelined runs through a door last only 0.3 to 1.4 s, so they show bursts.

## One host, at 2170b402

No client of f88932a2 is redirected here.

| | f88932a2, supervised | a supervisor's door | f88932a2, bare | the door inside a bare host |
|---|---|---|---|---|
| `SET`/s, 50 connections, pipelines of 16 | 14,600 (14,500, 14,700) | 146,000 (143,000, 152,000) | 14,700 (14,700, 14,800) | 193,000 (186,000, 218,000) |
| the same, pipelines of 200 | 19,500 (19,400, 19,500) | 195,000 (191,000, 228,000) | 19,400 (19,300, 19,500) | 595,000 (567,000, 660,000) |
| 12,000 `INCR`s, s | 5.3 (4.9, 6.5) | 0.034 (0.030, 0.036) | 4.9 (4.2, 5.1) | 0.031 (0.026, 0.033) |
| single `SET`/s, 50 connections | 32,400 (31,500, 32,600) | 26,400 (**24,100**, 26,600) | 31,200 (31,100, 31,900) | 31,800 (31,700, 32,300) |
| single `SET`/s, one connection | 1,790 (1,730, 1,820) | 1,390 (1,340, 1,490) | 2,160 (1,790, 2,350) | 2,140 (1,860, 2,380) |
| `afloat bench` at 5,000 a second, p50 in ms | 0.98 (0.85, 1.05) | 0.79 (0.77, 0.84) | 1.00 (0.90, 1.10) | 0.81 (0.76, 0.85) |

The door's own process costs a lone command about 0.16 ms.

## Three hosts, at 5ca7a9a6

Against f88932a2, redis-benchmark was a cluster client, with connections to every leader. Against doors, all connections went to one door.

| | f88932a2, supervised | a supervisor's door | f88932a2, bare | the door inside a bare host |
|---|---|---|---|---|
| `SET`/s, 50 connections, pipelines of 16 | 11,100 (10,900, 11,300) | 161,000 (154,000, 164,000) | 14,500 (11,400, 14,500) | 177,000 (176,000, 190,000) |
| the same, pipelines of 200 | 12,500 (12,100, 12,700) | 333,000 (330,000, 344,000) | 19,300 (12,900, 19,400) | 341,000 (340,000, 350,000) |
| 12,000 `INCR`s, s | 9.1 (8.1, 9.6) | 0.060 (0.057, 0.067) | 8.5 (8.3, 8.5) | 0.068 (0.055, 0.071) |
| single `SET`/s, 50 connections | 26,100 (25,000, 27,200) | 22,200 (21,700, 22,300) | 25,000 (*) | 24,100 (22,200, 24,700) |
| `afloat bench` at 5,000 a second, p50 in ms | 1.35 (1.28, 1.41) | 1.29 (1.21, 1.34) | 1.27 (1.24, 1.29) | 1.25 (1.25, 1.34) |

(*) One run. In the other two, redis-benchmark gave no figure just after the hosts' restart.

## The Go client pays no hop

Its latency is no higher than before, in the last row of each table. `TestMarkedConnectionsGoPastTheDoorAndAreClosedWhileTheHostIsDown` also runs `afloat bench`, and demands that no door has counted a command.
