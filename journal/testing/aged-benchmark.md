# A benchmark of hosts that have lived a while

Our rollout figures were of freshly loaded hosts of 60 MB, pooled over a whole rollout, and our peaks were the disk's bursts. A host of 2.4 GB that had
been overwritten for a while stored three times its values, and no benchmark showed it. The figures are in [docs/results/migration.md](../results/migration.md).

## Ageing

At the real load a host needs hours to level off. Writing flat out would take seconds, but snapshots yield to the log, so the log would pile up as it never does
in service. Snapshots and compaction fall due by bytes, so the harness writes a sixteenth of the values, waits until no store changes size, and repeats.
A round of 2.4 GB takes about 30 s. a6566c3 peaked at 6.31, 6.86, 7.17 and 7.24 GB in four rounds, so one round is not enough.

**A wrong guess:** that a store whose size is still has finished its work. While dual-writing, a6566c3 went on writing 51 to 82 MiB/s for half a minute after ageing, against
5 to 9 at rest. The harness now also waits until the host reports no dirty group and no lag. With that, and a later release, it was 8.9 against 8.7.

Five aged hosts on one disk would write over 80 GB, and the disk slows to a quarter after 12. So one host has a volume of its own, and its peers are in memory.
The volume also lets the kernel count: `statfs` counts a shared file once, the device counts the journal too, and shutting the file system down loses what was not synced.

## One harness for two releases

The harness used our own packages for the admin API, so it could drive only its own commit. It now runs `afloat local`, `status --json` and the operator's commands.
The price is that it learns of a rollout's progress from printed lines, and that it polls by starting a process.

## Three clusters at once were a mistake

To save time we ran three scenarios side by side, each on its own cores. Bytes and capped times are of use. Latency is not: the generator itself was 2.4 ms late at p99, against 0.3 alone.

## Peaks

A peak is now measured after the disk has taken 20 GB. At a6566c3, with 32 groups, bursts of 1.15 and 1.37 million writes/s became 439,000 and 627,000 over the next 10 s; Dragonboat went from 1.07 million to 633,000.
At 1,000 groups it was 313,000, and 394,000 with Zipf keys. Two runs that differ so much suggest that 20 GB does not always end the burst.

The writes that failed at peak were refused with `ErrBusy`: 8.6 million, on all five hosts, in one run of 20 s at 1,000 groups during which the disk slowed. None failed in the
runs above, which pause every 5 s until the disk is slow. Dragonboat refused 94,000 as too busy.

With a heartbeat of 300 ms, `GOGC=300` and queues of 256, Dragonboat at 4,000 groups idled on 2.96 cores, with a p99 of 190 ms and a burst of 408,000 writes/s (one run of 8 s).
Earlier tuning by hand reached 103 to 115 ms with queue lengths that were not recorded, so this may not be its best.
