# A rollout, and going back

f88932a2 and ab158896 took turns on one virtual machine with 32 AMD EPYC cores. Ten hosts of 40 MB share its one disk, and take 2,500 writes a second. Each cell has three runs, in order. No write failed.
What a write costs after the switch is on [the page of each stage](speed.md).

```
cd bench && go run ./mainjob -run rollout -scale 0.1 -aged=false -idle 0s -for 50s -disks none   # the last column adds -threads 1
```

| | f88932a2 | ab158896 | with one thread a host |
|---|---|---|---|
| p99 at rest on flat, ms | 2.7, 2.6, 2.4 | 2.7, 2.5, 2.7 | 2.5, 2.8, 2.8 |
| p99 at rest after the switch | 5.6, 6.3, 6.1 | 3.2, 3.7, 3.7 | 4.0, 3.8, 4.0 |
| touched p99, forward | 6.1, 6.1, 5.5 | 3.8, 4.2, 3.7 | 4.7, 5.1, 5.1 |
| touched p99, back | 6.5, 7.7, 8.0 | 4.6, 5.1, 4.1 | 5.3, 5.7, 5.8 |
| forward, over rest on flat | 2.3, 2.4, 2.3 | 1.4, 1.7, 1.4 | 1.9, 1.8, 1.8 |
| back, over rest on flat | 2.4, 3.0, 3.4 | 1.7, 2.0, 1.5 | 2.1, 2.1, 2.0 |

**The aim of 1.25 is missed.** Resting after the switch, where each write syncs two backends, is by itself 1.2 to 1.6 times as slow as on flat. [The journal](../design/what-limits-speed.md) has the other causes.

## Going back

| in the same rollouts, s | f88932a2 | ab158896 | with one thread a host |
|---|---|---|---|
| one host's switch back | 1.16, 1.20, 1.16 | 0.28, 0.32, 0.28 | 0.35, 0.30, 0.34 |
| the whole rollout back | 9.7, 9.8, 9.4 | 5.3, 5.5, 5.3 | 9.2, 8.9, 9.3 |
| the whole rollout forward | 8.2, 8.1, 8.0 | 7.9, 8.1, 8.4 | 9.2, 9.8, 10.0 |

With a long log, going back still takes longer than going forward. A host reads that log again, and replays it after its restart, since it does not have the release that it is leaving replace the log by a snapshot.
In one run of `mainjob -run long-log`, five idle hosts with 600,000 entries each went forward in 3.2 s, and back in 8.8. [The journal](../design/a-quicker-way-back.md) has the alternative.
