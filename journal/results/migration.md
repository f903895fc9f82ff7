# Migrating an aged host

```
make build && make -C bench mainjob MAINJOB='-run switches,bytes,crowded -for 20s'      # as root; half an hour
make -C bench mainjob MAINJOB='-run switches -for 20s -against /path/to/bin'             # with another commit's programs too
```

**The times to switch back no longer hold.** [A switch now reads the log again](../bugs/storage/storage-9-a-switch-reads-again.md), and this host has not been measured since.

The host holds 2.4 GB of 4 KiB values in 33 uneven groups, at default settings. They were overwritten without a break until its disk use had levelled off.
It has an ext4 volume of its own, capped at 100 MiB/s each way, and a cold page cache. Its two peers keep their stores in memory.
The load is 1,250 writes/s with hot keys and bursts, which is what one host appends in the fleet that Afloat is designed for. Every answer was checked, and none was wrong or failed.
The machine has 32 cores. [bench/README.md](../../bench/README.md#the-main-job) says how each figure is taken.

## One host

The new code is 7663dbe with [shorter logs and the budget that withstands noise](../design/short-logs.md). 65a2d14 has a mirror that trails, and keeps Pebble's entries in log files of our own.
One harness drove both, on a virtual machine that ran nothing else. In each of three rounds both were aged side by side, and then measured in turn, the new one first.
In the second and third rounds that machine waited 14 and 19 times as long for its processors as in the first, so their latencies say little. Bold marks a miss.

| | aim | new | 65a2d14 |
|---|---|---|---|
| to migrate with snapshots taken ahead, s | 5 | 3.2, **5.4**, 3.3 | 52, 103, 83 |
| the whole turn of that host in the rollout, s | | 15, 32, 14 | 58, 111, 90 |
| to migrate from a long log, s | 45 | 28, 30, 39 | 116, 85, 116 |
| read by that, GB | | 0.11, 0.14, 0.13 | 2.86, 2.76, 2.75 |
| written by that, GB | | 2.79, 2.85, 2.84 | 2.43, 2.28, 2.52 |
| to switch back, s | 3 | 0.30, 0.12, 0.15 | 0.05, 0.18, 0.06 |
| the same after a restart, s | 3 | 0.61, 0.51, 0.51 | 0.05, 0.12, 0.13 |
| the same after a power loss 5 s after the switch, s | 3 | 0.97, 0.91, 0.98 | 1.00, 1.18, 1.20 |
| p99 at rest on flat, ms | | 2.46, 1.24, 6.59 | 2.54, 1.33, 3.06 |
| on Pebble alone | | 2.54, 17.3, 2.88 | 1.34, 5.10, 3.15 |
| while dual-writing | as either alone | 2.59, 1.48, 6.20 | 2.18, 14.0, 3.10 |
| p99 in the worst 10 s from a long log, ms | | 2.85, 1.67, 8.43 | 3.25, 13.7, 3.45 |
| the same in the rollout | | 4.17, 60.8, 4.22 | 2.67, 6.95, 4.62 |
| hold of the first switch, ms | | 17, 19, 33 | 3.7, 3.9, 7.9 |

- The mirror was never detached. The p99 of 61 ms came as the machine turned slow, and the rest that followed had 17. That the budget had no part in it was not shown.
- The migration with snapshots ahead comes after another in the same run. The first rollout of a host that had just been aged, in the crowded runs below, migrated in 3.6 and 1.7 s.
- **Going back is quick only once the former authority has been read again**, which begins at the switch. After a first migration that is at most a sixteenth of the snapshots, and what was written meanwhile.
  After a switch to a mirror that has followed for long it is the whole log. While a restart restores its snapshots from a cold cache, that reading gets about 8 MB/s.
- Going back is the switch alone. The restart before it, from a cold cache, took 25 to 27 s with either commit.
- **Beside a neighbour** that kept all cores busy and synced 32 MiB about twice a second, one migration from a long log took 54 s, which is 1.4 to 1.9 times those above. p99 at rest was then 23 ms.
  The run of 7663dbe beside it met the harness's time limit after 50 s, so what the new budget gains is shown only on a model. A whole fleet's rollout beside a neighbour was not measured again.
- With two peers in memory, this shape hides much of one host's disk. It does not show the higher p99 that 65a2d14 had while dual-writing on machines of one core, so it cannot show that this is mended there.

## Bytes and lines

One run each of `bytes`, with the volume in memory, on a busy machine. Values are overwritten at 51 MB/s, in large batches; small ones leave pages part filled, and cost more.

| | flat | Pebble alone | dual-writing |
|---|---|---|---|
| bytes written for each byte of payload | 2.38 | 3.73 | 6.06 |
| the same, 65a2d14 | 2.43 | 2.43 | 3.20 |
| most stored, GB | 5.66 | 6.62 | 9.61 |
| the same, 65a2d14 | 6.46 | 6.46 | 7.76 |

An earlier run wrote 4.18 on Pebble and 5.26 while dual-writing; its mirror was detached four times, and this one's never. Over all runs, flat alone stored 5.7 to 7.0 GB.

Without tests, `internal/store` has 8,590 lines and `backend/pebble` 1,568. At 65a2d14 they had 7,381 and 2,533.

## The whole cycle on 8 GiB

At 813f8fd, on a volume that was 70% full, forward, dual-writing until the size was level, back, forward and commit all completed. No request failed, and the mirror was never detached.
The host stored at most 7.16 GB, and wrote 5.13 bytes a byte while dual-writing. Its migration took 13.0 s, and its switch back 0.03.
This was one run, on a busy machine with the volume in memory, so its latencies say little: the worst 10 s going forward had a p99 of 32 ms.
Other runs of that code lost their mirror. Since the mend, two runs of two have passed with the volume on a disk, and wrote 7.4 and 7.7 bytes a byte ([the journal](../design/lasting-shortage.md)).

With shorter logs it was run twice more, and no request failed. The first run lost its mirror while dual-writing. The second also had the later rules for a short disk, and completed.
It wrote 7.81 bytes a byte while dual-writing. Straight after those overwrites, **its switch back took 9.9 s**, and its second migration 7.6.

## Ten hosts of 400 MB

These are from before dual-writing, and were not measured again. `mainjob -run rollout -idle 0`: aged hosts, alone on the machine, whose links had not been left to go idle. a6566c3 took 146 s with an earlier harness, and hosts that were not aged.

| | forward, s (target 60) | back, s | p99 in the worst 10 s, ms: rest | forward | back | replacing a host |
|---|---|---|---|---|---|---|
| 8a7ea7d | **146** | 27.7 | 2.74 | **7.09** | 3.65 | 2.79 |
| 5ee2185: [snapshots a wave ahead](../design/snapshots-ahead.md) | **65.1** | 26.4 | 2.81 | **4.02** | **4.06** | 3.46 |
| 4204d8c, on a slightly earlier base: and a quicker start of the budget | 52.4 | 25.7 | 2.75 | **4.29** | **3.83** | **3.99** |
| 4204d8c | **70.0** | 27.6 | 2.72 | **6.64** | **4.30** | **4.38** |

So 4204d8c met the time in one run of two. In the other, the virtual machine waited six times as long for its processors. No run met the limit on p99 going forward, which is 1 ms over rest.
On a machine that others were loading, 8a7ea7d took 156 s and 5ee2185 108.
