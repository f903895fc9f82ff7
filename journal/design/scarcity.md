# Batching that follows scarcity

## The problem
At 250 writes a second for each host nothing is batched: a write cost 1.2 to 1.3 ms of CPU, 12 to 16 packets and over 4 syncs. With cores and disk
to spare that is harmless. On 0.15 core a host, or on 500 disk operations a second, it spends the quota, and all waits for the next period.
An outside study showed that a fixed tick of 5 or 10 ms mends that, but only together with [cells](cells.md), only with clocks that agree, and at the price of
a p99 of 12 ms instead of 2 where nothing is scarce.

## What was tried
`bench/mainjob -run cost -aged=false -wide-mb 20 -for 10s`: ten hosts in two cells on one machine of 8 cores, one thread each, 2,500 writes a second with hot keys
and bursts. Each line is one run, and the machines differed by a quarter in speed, so small differences mean nothing. Figures are p99 in ms / CPU a write in µs.

| | to spare | 0.15 core | 500 operations | packets, syncs (on 500 operations) |
|---|---|---|---|---|
| a6566c3, no cells | 2.8 / 1,163 | 140 / 546 | 18.8 / 1,017 | 11.2, 0.63 |
| cells, raw socket calls, nothing held | 4.4 / 1,233 | 73 / 546 | 18.6 / 524 | 10.8, 0.65 |
| and a fixed period of 8 ms, in step with peers | 9.9 / 505 | 28 / 475 | 22 / 540 | 6.2, 0.67 |
| and heartbeats in the entries' packets | 10.5 / 598 | 62 / 544 | 22 / 740 | 5.0, 0.67 |
| and the sync lingers for 1 ms | 11.0 / 517 | 19 / 474 | 10.8 / 461 | 4.7, 0.44 |
| the same at 5 ms | 8.2 / 680 | 51 / 541 | 7.9 / 623 | 6.3, 0.68 |
| period in proportion to a debt of stalls (3 runs) | 1.7 to 3.2 / 844 to 1,152 | 9 to 17 / 446 to 468 | 10, 36, 51 / 406 to 511 | 5.8 to 6.7, 0.6 to 0.7 |
| **spells at the full period** (2 runs) | 1.9, 4.3 / 899, 1,322 | 27, 43 / 467, 542 | 10.3, 11.0 / 383, 550 | 5.1, 0.44 to 0.55 |

A CPU figure of about 545 µs on 0.15 core is the quota itself: that host is saturated, and batches by queueing.

## The choice
- **In step without clocks.** A host releases its requests once a period, or as soon as a peer's entries arrive and half a period has passed.
  The first host of a cell to reach its deadline so sets off the rest. One wave is then 20 appends, 20 replies and 5 syncs, however many writes it carries.
- **The sync lingers** for an eighth of the period. Without that each host synced twice a wave, for its own entries and then for its peers', and 500 operations
  a second were still too few. It was the one change that mended the capped disk.
- **Stalls are the only signal.** Quotas, a crowded hypervisor and a slow device look different to the kernel, and alike to a commit: now and then it takes
  far longer than usual. A timer that fires late counts too, since a throttled host has few commits under way to notice by.
- **Spells.** Batching begins when stalls fill over a hundredth of the time, holds the full period for a while, and then fades to see whether it is still needed.
- **Two guards.** A host with more than 16 peers holds nothing, since the study found no gain there. And if hardly any request arrives late in a period, the
  clients are waiting for their answers, so holding them only slows them, and the spell ends.

## Wrong guesses
- *The period should be in proportion to the stalls.* A cell runs at the shortest period of any of its hosts. The host that stalled least chose 2 ms, and
  its peers had to sync at that pace: two runs of three had a p99 of 36 and 51 ms on the capped disk. That version was not committed.
- *Raw system calls would save 45%,* as a sketch with private runtime symbols had. With sockets alone (`rawtcp`) the gain is within the noise while
  nothing is held. Every sync and every timer still wakes Go's monitor thread, which stays at a fifth of the profile.

## Left
- With resources to spare a write still costs 0.9 to 1.3 ms, against a target of 0.7: the sync is a quarter, the monitor a quarter, sockets a sixth.
  Syncs through io_uring would avoid the monitor and the hand-off of the P. That was not built.
- On 0.15 core the hosts run at 85 to 100% of their quota even in batches, so a burst still stalls them, and p99 is 17 to 43 ms, not 15.
- On [sixty real machines](../runs/scale-5-sixty-machines-in-cells.md) the stalls are near the threshold, so batching comes and goes: p99 was 27 to 31 ms, against 23 with
  it held on, and 42 with it off. A commit is a poor witness there, since it waits only for the quicker half of the replicas.
- Hosts do not tell each other that they batch.
