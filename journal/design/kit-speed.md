# The kit's speed

Decision: clients pack commands into entries; rows stay in memory above Pebble and are written back in the background; idempotency keys lie in generations behind Bloom filters; plain types have their own CBOR codec.
It holds, but [values and ids have since left Pebble](kit-runs.md), and the figures here are from before that.
The code is in `kit/pack.go`, `kit/shape.go` and, in `kit/internal/state`, `table.go`, `rows.go`, `view.go`, `writeback.go`, `memory.go`, `ids.go` and `filter.go`.

## The problem

A transfer took 240 to 290 µs of CPU on 32 cores, against a roofline of about 4. Half of that was lookups in Pebble, and most of the rest its compactions and one Raft entry for each command.

## Where it stands

[The manual](../../docs/results/README.md#the-kit) has the method. Three runs, alternately with 06310bc8:

| aim | 06310bc8, for 3 to 5 s | now | |
|---|---|---|---|
| 400,000 a second for a minute | 92,000, 101,000, 117,000 | 353,000, 480,000, 512,000 | Met twice. In the first run the machine's host withheld 195 core-seconds. |
| 25 µs each | 291, 273, 240 | 57, 50, 47 | Missed. Four cores need 26 to 27 µs: each step costs about twice as much when all 32 are busy. |
| half that rate between groups | 77,000, 76,000, 83,000 | 273,000, 331,000, 321,000 | Met. |
| p99 of 20 ms at half the peak | 199, 87, 82 | 44, 22, 177 | Missed. After a peak of only 6 s it was 29, 20 and 24. The 177 was not traced. |
| half the rate with a book ten times its cache | | see below | Missed. |

## What each change gained

Each row adds one change. The figures are µs of CPU for a transfer in two runs of `bench/kit -accounts 200000 -for 10s`, on four cores of a busy machine. The first pass ran while it was busier.

| change | commit | µs | |
|---|---|---|---|
| none | | 190, 131 | |
| packs | 3de07259 | 99, 97 | |
| own codec | e82d2589 | 83, 100 | Within the noise at this stage. Its gain by itself was not shown. |
| rows in memory, written back lazily | adfe24c4 | 48, 47 | |
| generations and filters | 476c8588 | 37, 26 | |
| write-back in the background, a lagging `Sync`, and fewer allocations | 7206a004, 0ca4418f | 35, 27 | No gain in CPU was shown. The first is for the tail, and was not timed alone. |
| ids in tables of their own | 46db5557 | 27, 26 | For a large book it saved a seventh: 68 to 58 µs on one replica. With a small book it may cost a twentieth. |

## Choices

| question | chosen | and not, because |
|---|---|---|
| When does a pack go? | When fewer than two writes to its group are under way. | A timer delays a lone command. With one write in place of two, three runs gave 445,000 to 452,000 a second against 362,000 to 474,000, and the same latency. |
| The cache | Records in chunks of bytes, with an index of integers. | A Go map takes about 200 bytes and three pointers for a row, by estimate. |
| Scans and queries | A B-tree of the changes, which is brought up to date only when somebody needs it. | Keeping it always would tax every write. A lock for the length of a query would let a slow one hold writes up. |
| Sharing memory | Whoever finds a pool full takes from each group in turn. | With fixed shares, a thousand idle groups starve a busy one. |
| Storing ids | One Pebble row each. | Packed pages took 0.6 to 1.1 µs an id, against 2.1 to 3.5. But they need an index of their own, with its own merges, or lookups grow linearly once the filters are out of memory. **This is the next step:** Pebble's writes are still 30% of the CPU. |
| Expiring ids | By generation, as one deleted range, whose sum the head has. | A queue doubles the rows, and each expiry then needs a cold read for the checksum. The price is up to twice the disk. |
| Growing a filter | Build it again from the rows, in the background. | A chain of filters needs a probe for each link, and a start must read the rows anyway. |
| The codec | The library's bytes, so the format is the same, and a test compares the two. | Another format would give up names of fields, and readable rehearsals. |

## The large book

A row that is not in memory costs a `Get` in Pebble on each replica. With this skew a transfer misses about 1.4 times, at about 20 µs each.
One replica alone so takes 42 to 57 µs a transfer with 8 million accounts and 32 MiB, against 7.5 when the book fits.

On 32 cores, 2.5 million accounts and 12 MiB gave 26,000 a second at 900 µs, before the last change. Pebble's blocks then had a quarter of the cache, less whatever a third memtable took, which could be all. They now have half.
A later run with 8 million accounts did not end within its two minutes, so the present build has no figure on 32 cores. On four busy cores it took 418 µs a transfer with 2.5 million accounts and 10 MiB, and 265 with 600,000 and 4 MiB, against 26 when the book fits. Both were stopped before their audits had ended.

| tried on one replica, with 4 million accounts and 16 MiB, one run each | µs |
|---|---|
| none | 68 |
| ids in tables of their own (kept) | 58 |
| and indexes of one level | 55 |
| and also blocks of 2 KiB; or half of the cache for blocks (kept); or no compression, for twice the disk | 55; 59; 49 |

No option of Pebble's comes near. Half the rate needs a miss of about 5 µs, which means one read of a page at a known place, and so a store of another kind for values.

## What failed

- **Dropping Pebble's own filters** saved nothing in writing, and made the lookup of a new id take 157 µs in place of 68.
- **Sorting a write-back only by slot,** as integers, cost more in Pebble's skip list than it saved: 8.0 µs against 7.3.
- **A query beside a `Restore` was refused.** No host does that, but the test of moves does, and its consumer then stopped, once in a few runs. Such a query now waits.
- **A handler's query could have missed a switch.** A view orders only the changes to cached spaces, and switches arrived in a new space while this was written. That was seen in the merge.
- **`TestMessagesSurviveMovesAndARollout` ran out of its two minutes once,** under the race detector, on four cores that also ran three other packages. The test after it took eight times its usual time, so starvation is the likely cause. Alone it takes 29 s, and took 24 before this work.

The benchmark does not yet run through a rollout. No run was long enough for ids to expire or for the filters to run out of memory.
