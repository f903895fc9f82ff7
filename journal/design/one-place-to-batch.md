# One place to batch

**Decision:** only the loop's batcher makes a write wait for company.
**Holds:** yes, with the changes of the last section. It replaces the choice in [batching.md](batching.md), and extends [scarcity.md](scarcity.md).
**Code:** `internal/batching`, called from `loop.go`.

## The problem
Four rules held a write, each with its own signal, and none knew of the others. Their waits added up.

| rule | was in | now |
|---|---|---|
| requests leave once a period while the host stalls | `internal/batching` | the same |
| the sync lingers for the peers' batches | the store's writer | the shard keeps its write until `Batcher.Save` lets it go |
| small syncs are spaced on a disk with a quota | `disk/spacing.go` | the same call: one save a period, or two on a host with many peers |
| a leader's writes wait for its earlier ones on a crowded disk | each group | the shard's writes wait until they are a quarter of its queue, or for 25 ms |

`collector.go` holds no write. A full batch no longer restarts the period: that made a high rate look like clients who wait for their answers, and ended the batching where it was needed most.

## What it costs
- Saves are spaced for each shard, where syncs were for each host. A host of up to five cores has one shard.
- A host that leads nothing sees no commits, so only late timers make it space its saves.
- The simulator does not run the batcher.
- While a host batches, a vote waits for its save too.

## Measured
[hand-offs.md](hand-offs.md) has the method. The slow disk has 500 operations a second. Its runs last 3 s, of which the second half counts, so they say little of a steady state.

| three runs | f88932a2 | now |
|---|---|---|
| slow disk, one core, 1,250/s: p99, ms | 46, 47, 47 | 47, 47, 47 |
| the same at 20,000/s | 57, 61, 55 | 45, 54, 41 |
| slow disk, two shards, 1,250/s | 47, 62, 47 | **61, 58, 60** |
| peak of 1,000 groups: CPU a write, µs | 19.0, 17.7, 18.7 | 19.6, 19.7, 17.0 |

CPU on the slow disk is unchanged, at about 580 µs on one core. One sync took 4.7 operations at 20,000 writes a second, so even one sync in 8 ms is at that disk's limit.

## What failed
- *Hold writes for 8 ms whenever the disk is crowded.* At 1,000 groups that cost 16.6 to 17.5 µs a write, against 18.0 to 18.7 with no rule, and 14.8 in two runs of f88932a2's three.
  It would also have held a lone write behind another group's catch-up. The wait now follows the shard's own queue.
- *Space saves only where requests are held.* A host with more than 16 peers holds none, and would have lost what `disk/spacing.go` gave it. In the test's model its mean wait is 2.2 ms with spacing, and 37 without.

## One period for a host, and a trial
The first form lost to f88932a2 in three ways, and each has its own cure.

| loss | cause | now |
|---|---|---|
| p99 of 60 ms against 47 on the slow disk | Each shard spaced its own saves. | The shards share one period and one time for the next sync. Each gives its write to the store at once, with that delay. |
| A mean wait of 5.2 ms under the test's quota, where 3.7 are allowed | The period was always 8 ms. | It begins at 4 ms, and doubles only if the stalls go on. The mean is 2.7 ms, and the longest wait 4.6. |
| 6.0 ms against 1.3 beside stalls that nothing cures | Any stall began a spell. | The first five seconds are a trial. Unless they cure a quarter of the stalled time, the spell ends, and such stalls begin no other for 160 s. |

On fifteen one-core virtual machines the stalls are sparse, and batching came and went: p99 was 30 to 32 ms, against 23 to 25 with the period fixed at 8 ms.
So stalls that return within ten seconds of a spell now renew it. In the test's model that leaves under 25 s of 120 unbatched, where there were 66. This entry has no timing of that on real machines.
A host that leads nothing still notices scarcity only by its timers.
