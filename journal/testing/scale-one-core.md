# Should a host on one core run with two Ps?

**The guess.** With `GOMAXPROCS=1`, a blocking sync holds the only P until the runtime's monitor takes it back, so everything else
waits. Two should give a better p99, and `afloat host` could then set that by itself.

**The measurement.** Five one-core machines, 33 groups, release v1 at fe457c7, `scripts/fleet/load.sh traffic t 1250` for 8 s.
The hosts were restarted with 1, 2, 1, 2, first on disks capped at 100 MiB/s and then without a cap.

| GOMAXPROCS | p50, ms | p99, ms | cores |
|---|---|---|---|
| 1 | 3.37, 3.45, 3.22, 3.09 | 21.4, 90.8, 29.1, 26.7 | 0.21, 0.22 |
| 2 | 3.45, 3.08, 3.29, 2.97 | 28.1, 27.8, 28.8, 27.4 | 0.23, 0.23 |

**The decision.** No change. The medians are the same, and one slow run in four proves nothing. Reads, which sync nothing, had the
same p99 as writes, so the tail on these machines is not the disk's. Their syncs also take under a millisecond; the guess may yet hold
on a disk whose syncs are slow, which we did not try.
