# Recorded runs, missed aims and corrections

These runs are of earlier code; [the manual](../../docs/results/README.md) has the present figures. Raw outputs are in commit ba9a1e0c, under `docs/results` and `journal/testing`. This page sums up every run, the old ones and the misses included. Each link names the commit, the command and the machine.

[The speed of 0.1.0, aim by aim](release.md) · [Speed at each stage of a rollout](speed.md) · [against other libraries](peers.md) · [100,000 groups on a host](dense.md) · [what clients feel in a rollout](main-job.md) · [migrating an aged host](migration.md) · [what admission and the failure detector cost](pauses-and-overload.md) · [what the fixes cost](cost-of-the-fixes.md) · [after the switch, and going back](after-the-switch.md) · [stock clients through a door](door.md) · [400 hosts on one machine](wide.md) · [on real machines](scale.md) · [the independent check](independent-check.md) · [the check of every promise](promises/README.md)

## The largest run so far

[Where the time goes](where-the-time-goes.md) has the latest runs on real machines, with each phase beside its limit. [Their tables](thirty-hosts-tables.md) are whole. [The same code on one machine](speed-beside-0.1.0.md) was timed beside 0.1.0.
[480 hosts on machines of their own](scale.md) went through a whole rollout, with power cuts and lost machines. That page has the figures, the missed aims and the earlier runs.

On one machine, with aged stores, disks capped at 100 MiB/s, and a payment load of 250 writes a second for each host ([these runs](migration.md), three of each):

| | at 65a2d14 | now | aim |
|---|---|---|---|
| a host with 2.4 GB of values migrates in a rollout in, s | 52 to 103 | 3.2, 3.3 and **5.4** | 5 |
| from a long log, s | 85 to 116 | 28 to 39 | 45 |
| p99 while it dual-writes, and on flat alone, in the quiet run, ms | 2.2, 2.5 | 2.6, 2.5 | equal |
| it switches back in, also after a restart, s | 0.05 to 0.2 | 0.1 to 0.6 | 3 |
| straight after a power loss, s | 1.0 to 1.2 | 0.9 to 1.0 | 3 |

The last two rows are from before [a switch read the log again](../bugs/storage/storage-9-a-switch-reads-again.md), which takes at least 10 s for each gigabyte on such a disk.
Going back also restarts the host on the old release, which at that size takes about half a minute while its groups serve without it.
At 4204d8c ten hosts of 400 MB rolled forward in 52 and **70** s, against a target of 60. Their touched p99 in the worst 10 s was 4.3 and 6.6 ms, **a miss** of 3.7. [Earlier runs](main-job.md) had hosts that were not aged.

## Against other libraries, at 5a3c729

Five processes on one 32-core machine, five replicas, real syncs, 256-byte writes, new stores and 16 bytes of state a group; medians of three 20 s runs of `make bench`.
Each cell is Afloat on flat, then the best peer. That was always Dragonboat (v4 of 2022); at one group hashicorp/raft did 329,000 writes/s, and etcd 29,000.

| groups | peak writes/s, in a burst | CPU µs a write, at that peak | p99 ms at 20,000 writes/s | idle cores |
|---|---|---|---|---|
| 1 | 952,000 / 613,000 | 5.9 / 9.1 | 1.9 / 3.5 | |
| 32 | 957,000 / 769,000 | 6.5 / 15 | 2.0 / 7.7 | |
| 1,000 | 830,000 / 407,000 | 10 / 51 | | |
| 4,000 | 837,000 / 294,000 | 12 / 87 | 4.0 / 103 to 115 (*) | 0.21 / 3 (*) |

- **Dragonboat was under-tuned in that run.** The two figures marked (*) are from later runs with better settings, in place of 631 ms and 7.9 cores. Against those settings
  our peak at 4,000 groups is 1.9 to 3.0 times its own. Its other figures may improve too.
- **Our lead at 32 groups is unproven.** Three later runs gave 1.92, 1.11 and 0.99 times Dragonboat's peak.
- **The peaks are the disk's bursts.** After 12 to 19 GB it slows to 450 MB/s, and Afloat to about 320,000 writes/s. In later runs some writes failed at peak.
- **A write is that cheap only at peak.** At 250 writes/s a host one costs 0.9 to 1.3 ms of CPU over its five replicas. When CPU or disk operations run short,
  hosts [batch by themselves](../design/scarcity.md), and it costs 0.4 to 0.55 ms.
- **The rollout and fleet figures are with the garbage collector tuned,** which your own program gets from `afloat.TuneCollector`. The table above is without.

That run missed 4 of our 31 targets, among them goodput under overload (47% of peak). [All runs, the misses and the corrections](peers.md).
