# Shorter logs, and a budget that withstands noise

**The problem.** An aged host migrated in 12 to 19 s with its snapshots taken ahead, and went back in 15 to 18 s after a power loss. Noise made a migration 2.5 to 3.3 times as long.
[The results](../results/migration.md) have the figures since.

## The log that is left
Status, sampled twice a second, showed one cause for the first two: 140 to 160 MB of log after the snapshots, since a replica kept up to a quarter of its snapshot's size. The migration copied that
while the budget was still climbing. The way back read 95 MB of it again, at 8 MB/s, because its reads queued behind the restart's. The budget, at 20 to 40 MB/s, was not the limit.

**Chosen.** A replica now leaves a sixteenth ([later a quarter](fewer-readings.md), if there is room). Ahead of a migration it leaves half that, or logs just under the limit would pass it during the restart, and take their snapshots on the clock.
A repeated order for snapshots now only waits, since with so low a limit each repeat would find new work. Nothing changed in what is read from the device. A migration from a long log writes 2.8 GB, against 1.8 to 2.1.

| not built | why |
|---|---|
| Snapshot every log ahead of time | A rollout orders snapshots twice, a wave apart, and would write everything twice. |
| Keep each backend's verdicts across a switch | It needs a second set of verdicts, saved across restarts. It spares only what the former authority held before it became that, which is little after a day. |

So a switch to a mirror that has followed for long still leaves the whole log to be read before going back is quick.

## Noise
Each slow sync became the disk's limit, above which the rate only crept. But a limit does harm at the same rate each time, and noise at any rate. So the rate now creeps only after two harms at about the same one.
And a stall after two cuts, or at the floor, raises the tolerance at once; the count of such stalls is gone.

These are from the tests' model of a quota, in MiB/s, with the log's p99 in ms. The recorded noise is the syncs of a machine that others were loading.

| | before | chosen | cut only after three slow windows |
|---|---|---|---|
| 100 MiB/s, quiet | 85, 0.3 | 85, 0.3 | 87, 0.3 |
| recorded noise, mild | 29, 1.0 | 69, 1.3 | 84, 1.5 |
| recorded noise, heavy | 29, 3.8 | 56, 4.0 | 61, 3.9 |
| a stall of 5 to 30 ms twice a second | 23, 12 | 52, 13 | 62, 12 |
| 25 MiB/s, quiet | 19, 0.3 | 19, 0.3 | 21, 7.7 |
| five hosts on 200 MiB/s | 177, 0.3 | 176, 0.3 | 182, 1.9 |
| ten hosts on 200 MiB/s | 175, 0.3 | 172, **4.2** | not run |

**What failed.** Raising the tolerance after one cut gave 71 in heavy noise, but hosts on one disk then taught each other to bear their own harm: ten had a p99 of 46 ms.
A window at the floor after each harm, as a control, did the same to five. A higher floor was not tried, since it would take all of a slow disk.
