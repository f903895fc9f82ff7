# The main job, measured

What clients feel while a fleet is rolled, restarted and broken. No run that finished gave a wrong answer or failed a request.
**The hosts hold little data:** 60 MB in the rollout, the planned restart and the silent failure; 15 MB while dual-writing; and only what the load writes for kill -9 and the regions.
Unless a figure says otherwise, the fleet takes 2,500 writes a second. Read [the corrections](#corrections) too.

```
make build && make -C bench mainjob          # 7 min 17 s; the large host is 1 GB
make -C bench mainjob MAINJOB='-run large -large-mb 5000 -for 10s'
```

These figures are from the harness as it was at a6566c3, with hosts that were not aged. [Migrating an aged host](migration.md) has later ones.

The harness ([bench/mainjob](../../bench/mainjob)) runs the two real binaries, one process a host. The wide shape is 10 hosts and
66 groups, so 33 replicas a host, with 2,500 writes and 625 reads a second, hot keys, and a threefold burst every 5 s. The load is open
loop, through the service's client. Each host's disk is capped at 100 MiB/s by a cgroup, but all are one device underneath.

Latencies are in ms, on an otherwise idle 32-core EPYC VM. **Now** is 471c1da, and every run of it is here. **Before** is 45900cb, run in turn
with it. **Baseline** is a709bea, measured earlier on the same kind of machine. The causes, and the runs between, are in [the journal](../testing/main-job.md).

| target | verdict |
|---|---|
| touched p99 and p99.9 in a rollout | met in 3 of 3 runs with 60 MB a host; with 400 MB, going back **missed** in 3 of 3. With one capped disk for all ten hosts, p99 is met and p99.9 **missed** |
| p99 while dual-writing | Pebble with a flat mirror: met in 2 of 2. Flat with a Pebble mirror: met in one, **missed** by 0.05 ms in the other |
| planned restart, 25 ms | met: 6.9, and no failed write (one run) |
| kill -9 at 70% of a peak of 184,000 to 199,000 writes/s, 150 ms | met: 92 and 98 (the first run is of ed1c9e1, whose hosts are the same) |
| silent failure, 1.5 s and one election | met: 1.02 s (one run) |
| 5 GB migrates in 300 s and rolls back in 30 s, unfelt, at 1,250 writes/s | met: 147 s and 0.06 s (one run). One of four smaller rollbacks **missed** p99 |
| a returning host is not felt, at 1,250 writes/s | met after an absence and on an empty disk, in 5 of 5 runs from 0.4 to 5 GB. The first restart of the 5 GB host **missed** p99 |
| a switch holds writes under 50 ms | met: 1.6 to 2.9 |
| memory during the copy, 256 MiB and Pebble's 96 | met: 164 to 180, and 278 at 5 GB (1,137 before) |
| 4,000 groups at 10,000 writes/s, 180 MB a host, on saturated disks, no unplanned election | met (one run) |

## Corrections

These come from later runs of a6566c3, made by hand in a review. Their raw lines are not kept here.

- **With 400 MB a host, the rollout is no better than the baseline's.** At 2,500 writes/s, p99 at rest, forward and back was 2.3, 3.2 and 4.6 ms, against the baseline's 2.5, 3.4 and 4.1.
  Going back missed its limit in 3 of 3 runs, and going forward took 146 s against 85.
- **Touched p99 pools the whole rollout,** so a slower rollout dilutes it. The worst seconds were 5 to 8 ms. The return of leadership after a rollout is left out.
- **With 1,000 replicas a host,** p99 in a rollout is 2.5 times that at rest, and 4 times while replicas are moved.
- **These hosts have cores to spare.** On 0.15 core a host, at the same 250 writes/s each, p99 at rest is 85 ms.
- **The stores are freshly loaded.** One whose values have been overwritten for a while is larger: 1 GB of values levels off at 3.3 to 3.8 GB on flat.
- **The figures for kill -9 and memory are not a library user's.** They rest on `internal/keeper` and on the tuning of the garbage collector, which only `cmd/afloat` has.

## Rollout

The limits are 2 ms above rest for p99, and 10 ms above for p99.9. Every election was a handover, about 285 a run.

| | rest p99 / p99.9 | forward | back | longest pause | forward, back in s |
|---|---|---|---|---|---|
| baseline | 2.64 / 4.14 | 4.33 (1.64x) / 8.14 | 4.20 (1.59x) / **117** | 153 | 19, 9 |
| | 2.77 / 3.69 | 3.84 (1.39x) / 5.77 | 3.88 (1.40x) / 6.32 | 13 | 18, 9 |
| | 2.56 / 3.47 | 3.47 (1.36x) / 5.24 | 3.37 (1.32x) / 5.96 | 34 | 18, 9 |
| before | 2.58 / 3.12 | 3.35 (1.30x) / 5.52 | 3.23 (1.25x) / 5.90 | 9 | 28, 11 |
| | 2.46 / 3.69 | 3.08 (1.25x) / 4.99 | 3.04 (1.24x) / 5.11 | 8 | 29, 12 |
| now | 2.59 / 3.36 | 3.10 (1.20x) / 5.38 | 3.33 (1.29x) / 6.12 | 10 | 49, 13 |
| | 2.94 / 4.90 | 3.04 (1.03x) / 5.25 | 3.70 (1.26x) / 6.13 | 10 | 51, 11 |
| | 2.47 / 4.94 | 2.65 (1.07x) / 4.46 | 3.25 (1.32x) / 5.21 | 9 | 49, 12 |

Going forward is a little better than before, and going back is no better. **Forward takes 50 s instead of 28**, for these hosts of 60 MB.
The budget climbs more slowly, which costs each host a few seconds, and a restart now reads a log that is not cached. The runs are too few to say
whether the higher figures at rest are noise.

**One capped disk for all ten hosts** (`-disks shared`), half of which their logs use at rest. These runs are of 080bc45 with every disk operation
logged, and with today's climb. Going forward, p99 / p99.9 were 2.84 / 5.63 with 10 MB a host, and 3.89 / **27.3** with 40 MB (baseline, 10 MB: 33.0 / 49.7).
Going back they were 3.53 / **44.8** and 3.31 / 6.28. The stalls going forward coincide with Pebble's flushes. The budget finds a quota by overshooting it, which stalls
all ten logs until the next 100 ms slice. It also has one rate for reads and writes, which the cgroup caps apart. The stall going back was not explained.

## Dual-writing

The limit is 1 ms above the authority alone. A mirrored phase lasts 21 s, so that it includes a verification; the baseline's lasted 5 or 6.

| p99 | flat | with a Pebble mirror | Pebble | with a flat mirror |
|---|---|---|---|---|
| baseline | 2.35 | 2.40 | 2.68 | 3.07 |
| now | 2.25 | **3.30** | 2.91 | 3.72 |
| | 2.39 | 2.66 | 2.52 | 2.48 |

In the first of these, the median rose from 1.38 to 1.74 after the first phase, and stayed there with the mirrors dropped. So the machine may
have slowed, but that run was not profiled. In one that was, with shorter phases, no operation of the mirror's stood out among the slow writes.

## Restarts and failures

Three hosts in turn. The figure is the longest pause of any group.

| | earlier | now | elections, for the 20 groups that they led |
|---|---|---|---|
| planned restart | 5.4 (1a0f489) | 6.9 | 40 handovers |
| SIGSTOP | 985 (1a0f489) | 1,020 | 20 timeouts, 20 handovers |
| kill -9 at 70% of peak, while it is down | **178**, **192** (1a0f489, 874abd2) | 65, 73 | 20 for a closed connection |
| while it comes back | | 92, 98 | 20 handovers |
| at that load, with nothing wrong | 74 to 114 | 80, 89 | |

The peak, through eight clients on the same machine, was 184,000 and 199,000 writes/s. Earlier runs had 141,000 to 258,000, and a lower peak makes this test easier.
Peers now hear of the death within 4 to 9 ms, and have a new leader within 11 to 33, because a second process kept the memory until the sockets had closed (it has since been [replaced](../design/failure-detection.md)).
That is on Linux and amd64 only. What is left is the load itself: ten hosts of three cores each, and the generator, which is 5 to 8 ms late at its p99.
The generator now also collects its garbage less often, which is part of the gain.

## A large host

`-run large`: five hosts and 33 groups, at 1,250 writes/s. Files are dropped from the page cache before the copy and before each return.

| p99 / p99.9 | rest | migrating | back after an absence | back on an empty disk | migrate, return, refill in s |
|---|---|---|---|---|---|
| 0.4 GB, baseline | 2.21 / 2.67 | 2.76 / 4.43 | **4.39** / 7.38 | **6.78** / 10.0 | 13, 5, 5 |
| before | 1.92 / 2.48 | 2.65 / 5.75 | 3.68 / 6.47 | **5.49** / 7.75 | 16, 5, 5 |
| | 1.96 / 2.32 | 2.27 / 3.62 | 3.22 / 4.92 | **5.68** / 9.69 | 15, 5, 5 |
| | 1.98 / 8.40 | **14.1 / 39.7** | 3.77 / 5.88 | **5.70** / 8.73 | 23, 5, 5 |
| now | 2.07 / 2.37 | 2.33 / 4.84 | 2.33 / 3.37 | 2.29 / 3.43 | 17, 6, 9 |
| | 1.92 / 2.24 | 2.12 / 4.34 | 2.27 / 3.12 | 2.11 / 2.87 | 16, 6, 9 |
| | 2.07 / 2.44 | 2.13 / 2.94 | 2.16 / 2.93 | 1.98 / 2.67 | 16, 6, 9 |
| 1 GB, now | 2.17 / 2.61 | 2.35 / 3.67 | 2.57 / 3.90 | 2.73 / 5.11 | 38, 13, 15 |
| 5 GB, now | 1.81 / 2.20 | 2.62 / 5.31 | 2.54 / 4.34 | 3.23 / 5.78 | 147, 69, 64 |

The 5 GB of values took 6.2 GB on disk. A refill is now paced, and a small one takes nearly twice as long.

- **The restart onto the new release**, before the migration, had a p99 of 2.0 to 2.4 up to 1 GB, and **5.03** at 5 GB. It has no row in the summary.
  A host reads its own store unpaced, and here its neighbours share the device. It was 10.8 with more and larger reads at a time, in one noisier run.
  At 0.4 GB it takes 5.6 s instead of 1.5, since large batches are now written past the page cache.
- **The way back** takes 0.04 to 0.06 s, so its p99 is the slowest of some 50 writes, among them those that the handovers hold:
  2.63, **4.53** and 2.03 at 0.4 GB, 3.38 at 1 GB, and 2.35 at 5 GB.

## Other conditions

| | |
|---|---|
| `-run saturated`: 4,000 groups, 10,000 writes/s | p99 3.6 at rest; 8.1 beside an unpaced copy; 19 with a neighbour saturating one disk; 797 with all five saturated. 2,513 elections, all handovers |
| `-run regions`: 2+2+1, round trips of 30, 60 and 80 ms, 1,250 writes/s, clients beside leaders | p50 32 and p99 63 at rest, against floors of 30, and 60 for the lone host's groups. Going forward: p99 93, longest pause 337 (baseline, on a busy machine: 112 and 354). While leadership goes home, p99 is 286 |
