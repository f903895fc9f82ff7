# What is left of a rollout's p99

**Decision.** The mirror yields the processor within a step, and deletes dead snapshots as fast as they come. The disk's budget, the comparing and the process-wide settings are left as they are.
**Holds.** Yes. The aim of 1.25 is missed both ways in [the latest runs](#measured-again).
**Code.** `yield` and `tidy` in `internal/store/pass.go`; the measurement is `bench/mainjob/tail.go`.

## The measurement

`mainjob -run tail -rounds 1 -aged=false -for 3s -idle 0 -disks none -steps -wide-mb 20`: ten hosts share one disk of a quiet 32-core EPYC VM, at 2,500 writes a second with hot keys and bursts.
The rest is pooled from before and after, since the disk drifts. The builds ran in turn, three times. The middle row is from an earlier set, with 40 MB a host, in which 4e5f285d had 1.92 to 2.34 forward.

| touched p99 over p99 at rest | at rest, ms | forward | resting after the switch | back |
|---|---|---|---|---|
| 4e5f285d | 3.8, 3.7, 3.7 | 2.94, 2.67, 2.53 | 2.44, 2.53, 2.43 | 2.72, 2.66, 2.56 |
| 20bbe879, with the syncs of store format 1 | 4.1, 4.0, 4.0 | 1.84, 2.16, 1.98 | 1.73, 1.89, 1.91 | 2.30, 1.88, 1.89 |
| 602cac5d, in format 2 | 4.3, 4.1, 3.5 | **1.20, 1.25, 1.34** | 1.16, 1.23, 1.24 | **1.33, 1.46, 1.41** |

No write failed. A fleet that may still go back to 4e5f285d keeps format 1, so the middle row is the nearest to its figure.

**The roofline is the column after the switch.** A rollout forward ends in that state, and one back begins in it. In the middle row the steps added under a sixth to it, so nearly all of the gain is that of the one sync in a row.
With three syncs in all against two, that state is itself at 1.2, which leaves the steps almost nothing.

| step of 602cac5d | forward: share of the writes; of the slow ones | back |
|---|---|---|
| catching up after the restart | 5%; 14 to 31% | 19 to 22%; 30 to 31% |
| draining | 4 to 5%; 11 to 22% | 0 to 2%; 1 to 3% |
| restarting | 6 to 7%; 8 to 14% | 8 to 9%; 8 to 18% |
| comparing | 5 to 7%; 2 to 9% | 8 to 13%; 13 to 23% |
| copying and verifying, or switching back | 64 to 66%; 25 to 43% | 42 to 53%; 31 to 36% |

Copying beside snapshots was expected to be the next bottleneck, and is not: it has fewer slow writes than its share. Nor is comparing, going forward.
Going back has no long calm copy to dilute its restarts, and that is its miss. A host that catches up reads cold files and syncs its backlog on the disk that all ten share. Nothing was built against that. It should first be measured with a disk for each host.

## Measured again

The same command, in format 2, on a quiet 32-core EPYC VM. The two commits ran in turn, three times. No write failed.

| | p99 at rest, ms | forward, over rest | after the switch | back | forward, ms | back, ms |
|---|---|---|---|---|---|---|
| 7998b790 | 3.42, 3.34, 3.36 | 1.46, 1.37, 1.29 | 1.29, 1.27, 1.27 | 1.48, 1.43, 1.55 | 5.0, 4.6, 4.3 | 5.1, 4.8, 5.2 |
| 7b81f891 | 2.55, 2.58, 2.55 | **1.48, 1.44, 1.49** | 1.44, 1.40, 1.46 | **1.60, 1.69, 1.71** | 3.8, 3.7, 3.8 | 4.1, 4.4, 4.4 |

A rollout is a fifth quicker for a write going forward, and the ratio is worse, since the rest has gained more. That gain is probably the write path's: these hosts are too small for the changes to the rollout to matter.
**What stands in the way is the state after the switch,** which is at 1.4 by itself, with its second log to sync. The steps forward add under 0.05 to it, and those back 0.16 to 0.29.
Catching up still has a quarter of the slow writes forward, in a twentieth of all. Nothing was built against that, and format 1 was not measured again.

[One flush after the switch](one-flush-after-the-switch.md) was tried against that state, and [the release](../results/release.md) has the last figures.

## Yielding within a step

A step of the mirror reads 1 MiB, and yielded only at its end. A probe of the thread's processor time showed stretches of milliseconds. It now reads pieces of 128 KiB, and yields between them unless the writer waits for it.
In one run each on a crowded machine, the mean stretch fell from 4.1 ms to 0.8 in copying, and from 1.1 to 0.7 in verifying. Its gain in p99 was not measured by itself, and can show only on a host with one core.

## A slow mirror never switched

With `-tags afloat_lag`, some runs of `TestAnyBackendMirrorsAnyOtherUnderLoadAndBack` never switched. We suspected the hold's patience. But the hold was never tried: every pass found a snapshot missing.
The mirror deleted one dead snapshot in each step, and slow flushes made its steps few. With 64 dead ones it was given no new snapshots, so each of those detached it.
It now deletes all but eight in a step. `TestASwitchEndsThoughManySnapshotsComeBetweenTwoOfTheMirrorsSteps` failed without that. With a first form that deleted half, 18 lagging runs of 18 switched, and none detached.

## A loss of power at 70% of the peak

`mainjob -run power -rounds 1 -scale 0.5 -for 4s -disks none`, on Pebble, at 155,000 to 180,000 writes a second. The host is stopped by a signal, so its disk loses nothing.

| three runs, ms | 84267403 | with [spill files](spill-files.md) |
|---|---|---|
| the longest pause | 166, 226, 168 | 179, 160, 169 |
| p99 at rest | 39, 38, 43 | 27, 31, 32 |
| p99 from one second on | 37, 29, 35 | 30, 32, 28 |
| p99 while the host returns | 117, 44, 47 | 36, 43, 44 |

The aim, 0.25 s and normal within a second, was already met. No write failed. Three hosts of one core, where 4e5f285d paused for up to 3 s, were not run again.

## Tuned settings

None became a default. `TuneCollector` and `RelaxTimers` change the whole process, which a library must not do unasked, and `ReuseData` would corrupt a state machine that keeps its commands' bytes. `afloat host` sets all three.
The peaks of [spill-files.md](spill-files.md) are without them.
