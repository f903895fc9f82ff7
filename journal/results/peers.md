# Against other libraries

In the run recorded here, 27 of 31 targets were met and 4 missed. **It flatters Afloat**, so read [the corrections](#corrections) first.
Every load is of 256-byte writes to new stores, with five replicas and 16 bytes of state a group.
Dragonboat here is v4 of **December 2022**, the newest that builds; a later one may do better.

One `make bench` on 2027-01-04, which took 45 min 1 s: three alternating rounds of 20 s loads, on a 32-core Xeon virtual machine with one disk that ran nothing else but
one brief build. The comparison ran at 5a3c729, and the main job after it at 471c1da, which differs only in package `fleet` and the main job's harness. [The method](../../bench/README.md).
Figures are medians, with the range of all runs. No run gave a wrong answer. The raw lines (`docs/results/peers/lines.txt` in commit ba9a1e0c), every run (`journal/results/peers/table.md` in commit f61102df7), summary.json (`docs/results/peers/summary.json` in commit ba9a1e0c),
and the main job's lines (`docs/results/peers/main-job.txt` in commit ba9a1e0c), whose 24 targets were all met in this run ([more runs, some with misses](main-job.md)).

## Corrections

These come from later runs of a6566c3, made by hand in a review. Their raw lines are not kept here. The tables and plots below are the original run's, unchanged.

- **Dragonboat is under-tuned below.** It does better with `RTTMillisecond` at 300, like our idle heartbeat, `GOGC=300` and shorter queues. With 4,000 groups its p99 at 20,000 writes/s is then
  103 to 115 ms, not 631; it idles on 3 cores, not 7.9; and our peak is 1.9 to 3.0 times its own.
- **Our lead at 32 groups is unproven.** Three runs gave 1.92, 1.11 and 0.99 times Dragonboat's peak.
- **The peaks are the disk's bursts.** It falls to 450 MB/s after 12 to 19 GB, and Afloat with it, to about 320,000 writes/s. That explains most of the goodput of 0.47 under overload:
  on a disk capped at a constant speed it is 0.93 to 0.97.
- **Writes do fail at peak,** though none did below: in 2 of 3 runs at 32 groups, and 1.7 and 14 million in two runs with Zipf spread. Their error was not recorded.
- **The CPU a write at peak says nothing of a light load.** At 250 writes/s a host, a write costs 1.2 to 1.3 ms of CPU, 16 packets and 4.6 syncs.
- **The main job's 24 targets were met with 60 MB a host or less** (180 MB with 4,000 groups, and 1 GB on the large host). With 400 MB, [going back misses its limit](main-job.md#corrections).

Also, before relying on a ratio:
- **Flat's peaks are the disk's.** It took five copies of 761,000 to 917,000 writes/s in the harness's own test, through the page cache, and its speed wanders.
- **Some targets are met within the noise:** the peak at 1,000 groups (2.04x for a target of 2) and the CPU there (0.196 for 0.2). At 32 groups Dragonboat won one round of three.
- **Each system's window was chosen on short loads.** Over 20 s Dragonboat fails some writes at its window, and a smaller one might suit it better.
- hashicorp/raft and etcd were run at peak only. Three regions are in [the main job](main-job.md).

## Targets

| target | ours | against | | unit | |
|---|---|---|---|---|---|
| peak, 1 groups (target 1x) | 952292 | 613049 | dragonboat-tan-tuned | writes/s | met |
| peak on Pebble, 1 groups (target 1x) | 538506 | 342756 | dragonboat-pebble-tuned | writes/s | met |
| CPU a write at peak, 1 groups (target 0.5x) | 5.88 | 9.06 | dragonboat-tan-tuned | µs | **missed** |
| p99 at 20,000 writes/s, 1 groups (target 1x) | 1.85 | 3.52 | dragonboat-tan-tuned | ms | met |
| bytes written a payload byte at peak, afloat, 1 groups | 1.08 | 1.3 | the target | bytes | met |
| bytes written a payload byte at peak, afloat-pebble, 1 groups | 2.11 | 3 | the target | bytes | met |
| peak, 32 groups (target 1x) | 957374 | 769105 | dragonboat-tan-tuned | writes/s | met |
| peak on Pebble, 32 groups (target 1x) | 604294 | 442078 | dragonboat-pebble-tuned | writes/s | met |
| CPU a write at peak, 32 groups (target 0.5x) | 6.5 | 14.8 | dragonboat-tan-tuned | µs | met |
| p99 at 20,000 writes/s, 32 groups (target 1x) | 2.03 | 7.65 | dragonboat-pebble-tuned | ms | met |
| bytes written a payload byte at peak, afloat, 32 groups | 1.08 | 1.3 | the target | bytes | met |
| bytes written a payload byte at peak, afloat-pebble, 32 groups | 2.11 | 3 | the target | bytes | met |
| peak, 1000 groups (target 2x) | 830200 | 407425 | dragonboat-pebble-tuned | writes/s | met |
| peak with Zipf spread, 1000 groups (target 2x) | 808663 | 231599 | dragonboat-pebble-tuned | writes/s | met |
| peak on Pebble, 1000 groups (target 1x) | 573841 | 407425 | dragonboat-pebble-tuned | writes/s | met |
| CPU a write at peak, 1000 groups (target 0.2x) | 9.99 | 51 | dragonboat-pebble-tuned | µs | met |
| bytes written a payload byte at peak, afloat, 1000 groups | 1.08 | 1.3 | the target | bytes | met |
| bytes written a payload byte at peak, afloat-pebble, 1000 groups | 2.12 | 3 | the target | bytes | met |
| peak, 4000 groups (target 4x) | 837475 | 293550 | dragonboat-pebble-tuned | writes/s | **missed** |
| peak on Pebble, 4000 groups (target 1x) | 464917 | 293550 | dragonboat-pebble-tuned | writes/s | met |
| CPU a write at peak, 4000 groups (target 0.2x) | 11.8 | 86.8 | dragonboat-pebble-tuned | µs | met |
| p99 at 20,000 writes/s, 4000 groups (target 0.1x) | 4.03 | 631 | dragonboat-pebble-tuned | ms | met |
| bytes written a payload byte at peak, afloat, 4000 groups | 1.09 | 1.3 | the target | bytes | met |
| bytes written a payload byte at peak, afloat-pebble, 4000 groups | 2.2 | 3 | the target | bytes | met |
| idle CPU, 4000 groups, five hosts | 0.212 | 0.25 | the target | cores | met |
| idle memory a replica | 7.03 | 20 | the target | KB | met |
| failed at 20,000 writes/s, 1000 replicas on one core | 0 | 0 | the target | writes | met |
| restart to serving, 4000 replicas | 3.69 | 3 | the target | s | **missed** |
| peak while dual-writing (target 0.6x) | 529335 | 604294 | afloat-pebble | writes/s | met |
| goodput under overload | 0.468 | 0.9 | the target | of peak | **missed** |
| groups starved under overload | 0 | 0 | the target | groups | met |

## Peak

![Peak writes a second](peers/peak.svg)
![CPU a write](peers/cpu.svg)

| system / groups | writes/s | CPU µs a write | failed writes | skipped % | bytes a byte | RSS GiB |
|---|---|---|---|---|---|---|
| afloat-pebble/1 | 539,000 (535,000-561,000) | 8.02 (7.92-8.45) | 0 | 0 | 2.11 | 1.31 |
| afloat/1 | 952,000 (917,000-1,075,000) | 5.88 (5.3-6.24) | 0 | 0.706 | 1.08 | 0.612 |
| dragonboat-pebble-tuned/1 | 343,000 (311,000-352,000) | 17.4 (17-19.4) | 48,000 (47,000-51,000) | 0 | 3.25 | 6.44 |
| dragonboat-tan-tuned/1 | 613,000 (550,000-632,000) | 9.06 (8.82-10.2) | 18,000 | 0 | 1.16 | 5.56 |
| etcd/1 | 29,000 (28,000-31,000) | 377 (360-387) | 0 | 0 | 2.9 | 1.23 |
| hashicorp-wal/1 | 329,000 (321,000-350,000) | 19 (18.2-20) | 0 | 0 | 1 | 0.917 |
| afloat-dual/32 | 529,000 (527,000-537,000) | 11.6 (11.4-11.8) | 0 | 0 | 2.24 | 3.88 |
| afloat-pebble/32 | 604,000 (561,000-610,000) | 10.8 (10.2-11.5) | 0 | 0 | 2.11 | 3.89 |
| afloat-tls/32 | 942,000 (935,000-992,000) | 7.94 (7.37-8.34) | 0 | 0 | 1.09 | 3.28 |
| afloat/32 | 957,000 (850,000-1,018,000) | 6.5 (5.79-7.08) | 0 | 0 | 1.08 | 3.24 |
| dragonboat-pebble-tuned/32 | 442,000 (364,000-445,000) | 34.5 (32.9-35.1) | 222,000 (213,000-275,000) | 0 | 2.88 | 24.1 |
| dragonboat-tan-tuned/32 | 769,000 (684,000-877,000) | 14.8 (13.8-17) | 51,000 (23,000-51,000) | 0 | 1.16 | 7.43 |
| afloat-pebble/1000 | 574,000 (487,000-576,000) | 13.2 (13.1-18.5) | 0 | 0 | 2.12 | 3.56 |
| afloat/1000 | 830,000 (789,000-1,035,000) | 9.99 (7.87-10.6) | 0 | 0 | 1.08 | 3.23 |
| dragonboat-pebble-tuned/1000 | 407,000 (389,000-408,000) | 51 (49.6-54.4) | 47,000 (26,000-67,000) | 0 | 2.82 | 31.2 |
| afloat-pebble/4000 | 465,000 (432,000-492,000) | 25.9 (22.3-28.9) | 0 | 0 | 2.2 | 3.52 |
| afloat/4000 | 837,000 (725,000-893,000) | 11.8 (10.8-16.6) | 0 | 0 | 1.09 | 4.52 |
| dragonboat-pebble-tuned/4000 | 294,000 (276,000-369,000) | 86.8 (67.3-96.6) | 0 (0-127) | 0 | 3.32 | 47.6 |

Afloat failed no write at peak in this run, but [did in others](#corrections). Mutual TLS cost 1.4 µs of CPU a write at 32 groups, and no throughput that could be told from noise. With Zipf spread at 1,000 groups
Afloat did 809,000 writes/s, and Dragonboat 232,000.

## Latency at 20,000 writes a second

![p99](peers/p99.svg)

The floor, one round trip and one sync, had a p50 of 0.18 ms and a p99 of 0.29 ms. At this load most CPU goes to waking threads, and at one group Dragonboat uses less.

| system / groups | p50 ms | p99 ms | p99 over the floor's | failed writes | CPU µs a write |
|---|---|---|---|---|---|
| afloat/1 | 0.947 (0.783-1.1) | 1.85 (1.34-2.27) | 6.4x | 0 | 214 |
| dragonboat-tan-tuned/1 | 1.87 (1.64-1.93) | 3.52 (2.37-3.65) | 12.2x | 0 | 190 |
| afloat/32 | 0.999 (0.939-1.23) | 2.03 (1.97-2.61) | 7.02x | 0 | 381 |
| dragonboat-pebble-tuned/32 | 3.57 (3.54-4.06) | 7.65 (6.08-7.65) | 26.5x | 0 | 610 |
| afloat-one-core/1000 | 1.3 (1.17-1.31) | 4.13 (3.49-4.64) | 14.3x | 0 | 142 |
| afloat/4000 | 1.08 (1.05-1.14) | 4.03 (3.62-4.13) | 13.9x | 0 | 432 |
| dragonboat-pebble-tuned/4000 | 82.4 (18.4-102) | 631 (459-725) | 2,183x | 0 | 1,202 |

Idle with 4,000 groups, Afloat took 0.21 core and 7.0 KB a replica (17 KB resident), and Dragonboat 7.9 cores and 1,228 KB.

## Since a6566c3

The loop and the transport have changed since, so a6566c3 and 8a7ea7d were run in turn, three times each, on an idle 32-core EPYC VM:
`go run . -rounds 1 -for 6s -burst-gb 0 -plan afloat/1/peak`, and the same with 1,000 groups. These are the disk's bursts, not its sustained speed.

| groups | commit | writes/s | CPU µs a write | failed writes |
|---|---|---|---|---|
| 1 | a6566c3 | 1,027,000 (968,000-1,048,000) | 7.44 (7.15-7.45) | 0 |
| 1 | 8a7ea7d | 1,012,000 (972,000-1,060,000) | 8.17 (7.90-8.32) | 0 |
| 1,000 | a6566c3 | 1,201,000 (753,000-1,378,000) | 11.3 (11.0-18.9) | 135,792 refused as busy, all in the slowest run |
| 1,000 | 8a7ea7d | 1,223,000 (1,219,000-1,318,000) | 12.0 (11.7-12.8) | 0 |

The peaks are the same within the spread. **A write to one group costs 10% more CPU,** which is beyond it.

## Against the baseline

a709bea and 471c1da in turn, three times each, with today's harness and 6 s loads, on an idle 32-core EPYC VM with a faster disk (the lines (`docs/results/peers/baseline.txt` in commit ba9a1e0c)). Each has its own
best window: 8,192 and 24,576. The baseline failed 4,000 to 29,000 writes in each peak at 32 and 1,000 groups, and its first run met a busy host.

| figure | baseline | now | ratio |
|---|---|---|---|
| afloat/1 peak | 1,013,000 (958,000-1,052,000) | 1,073,000 (981,000-1,152,000) | 1.06 |
| afloat/32 peak | 1,306,000 (1,189,000-1,432,000) | 1,405,000 (1,089,000-1,621,000) | 1.08 |
| afloat/1000 peak | 1,013,000 (856,000-1,131,000) | 1,285,000 (1,079,000-1,332,000) | 1.27 |
| afloat/4000 peak | 793,000 (449,000-850,000) | 1,151,000 (1,126,000-1,166,000) | 1.45 |
| afloat-dual/32 peak | 587,000 (582,000-616,000) | 575,000 (542,000-642,000) | 0.98 |
| afloat-pebble/1000 peak | 535,000 (523,000-566,000) | 645,000 (610,000-694,000) | 1.20 |
| afloat/1000 zipf | 677,000 (567,000-741,000) | 583,000 (563,000-704,000) | 0.86 |
| afloat/1 peak_cpu_us | 7.33 (6.98-8.04) | 6.09 (6-6.98) | 0.83 |
| afloat/32 peak_cpu_us | 9.65 (8.69-10.6) | 7.02 (6.98-8.63) | 0.73 |
| afloat/1000 peak_cpu_us | 14 (12.8-17.1) | 10 (9.06-11.2) | 0.71 |
| afloat/4000 peak_cpu_us | 20.9 (20.5-35.8) | 13.8 (13.1-14) | 0.66 |
| afloat-dual/32 peak_cpu_us | 15.2 (13.8-15.7) | 11.9 (11.5-12.4) | 0.78 |
| afloat-pebble/1000 peak_cpu_us | 24.1 (21.4-24.2) | 14.1 (14-14.3) | 0.59 |
| afloat/1 p99_ms | 2.01 (1.85-2.1) | 2.03 (2.02-2.38) | 1.01 |
| afloat/32 p99_ms | 2.45 (2.4-2.59) | 2.38 (2.24-2.81) | 0.97 |
| afloat/4000 p99_ms | 4.64 (4.58-10.2) | 3.92 (3.87-4.13) | 0.84 |
| afloat/4000 idle_cores | 0.734 (0.681-0.744) | 0.23 (0.198-0.232) | 0.31 |
| afloat/4000 idle_kb | 6.78 (6.76-6.86) | 6.88 (6.82-6.91) | 1.01 |
| afloat/4000 restart_s | 1.59 (1.55-3.64) | 1.8 (1.78-1.86) | 1.13 |
| afloat/1000 overload_goodput | 0.361 (0.306-0.565) | 0.666 (0.451-1.77) | 1.84 |
| afloat/1 peak_bytes_a_byte | 1.53 (1.51-1.55) | 1.08 | 0.71 |

**Zipf's peak and the restart are worse than the baseline's** by the medians, though the ranges overlap. The peaks at 1 and 32 groups, and dual-writing's, are no different beyond the spread.

## The misses

The journal has what was tried: [batching](../design/batching.md), [the page cache](../design/past-the-cache.md), [Pebble](../design/pebble-peak.md) and [earlier](../design/peak-and-idle.md).

- **CPU a write at one group** is 0.65 of the best peer's, for a target of 0.5. Waking and parking threads is about 19% of the profile; collecting a small heap often, and
  faulting it back in, 17%; checksums 8%; copying 7%. Three ways of waking less each gained under 10%.
- **The peak at 4,000 groups** is 2.9x, not 4x. That would be 1,174,000 writes/s, more than flat did on this disk in any of these runs at any size.
- **Restart** with 4,000 replicas, straight after a peak, took 3.35, 3.69 and 4.06 s. A busy log is written past the page cache, so it is replayed cold: 60% of the profile is reading
  each group's scattered entries. That is the price of the CPU saved at peak. After a 6 s peak on the other machine it took 1.8 s.
- **Goodput under overload** was 0.96, 0.47 and 0.41 of the Zipf peak. Memory stayed under 6.2 GiB for five hosts, and no group starved. Three more runs, made to profile a bad one, gave 0.94, 1.64 and 1.66.
  In the last two the device's writes fell from 1.4 GB/s to 0.5 for ten seconds *during the Zipf phase*, which raised the ratio; a dip during the overload would lower it. We did not find out whether
  the dip is the virtual disk's or ours, and have no profile of a bad run. The generator, which shares the hosts' processors, is 17% of the profile.

## The peak once more, at 345f883

Windows came to count bytes after the comparison with 8a7ea7d, so it was repeated. Each line is three runs of 6 s, within the disk's burst, alternating with the line beside it. Each commit used its own harness, and
the old ones have no `-burst-gb`. That of a709bea also keeps fewer writes in flight, which flatters the new code. The old commit always ran first, without warming up.

| groups | commit | thousands of writes/s | CPU µs a write | failed writes |
|---|---|---|---|---|
| 1 | a6566c3 | 1,120, 1,085, 1,062 | 6.9, 6.8, 7.1 | none |
| 1 | 345f883 | 1,099, 1,093, 1,127 | 7.8, 7.6, 7.0 | none |
| 1,000 | a6566c3 | 781, 1,327, 1,428 | 19.3, 12.0, 10.5 | 384,372 in the first |
| 1,000 | 345f883 | 1,294, 1,293, 1,338 | 11.7, 12.0, 10.7 | none |
| 1 | a709bea | 898, 1,040, 1,010 | 8.4, 7.7, 8.0 | none |
| 1 | 345f883 | 1,146, 1,060, 1,008 | 7.5, 7.6, 7.9 | none |
| 1,000 | a709bea | 592, 839, 879 | 25.4, 19.5, 19.8 | 55,658, 188,866, 28,953 |
| 1,000 | 345f883 | 1,443, 1,454, 1,286 | 11.0, 11.1, 12.2 | none |
