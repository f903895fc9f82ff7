# Laying a Raft log out in Pebble

**Problem.** A log written by many groups at once is an LSM tree's bad case: every flush overlaps every table, and an earlier experiment
had each byte written 5.1 times. The aim was at most 3, with several hundred thousand entries a second and a quick start.

**Choice.** One key for each run of entries, so a batch costs a key a group. Runs are never rewritten, so `Apply` never reads. The last
index is found from the last key at the start, which saves a second key for each append. Values are separated from keys. I did not
build one key for each entry.

**Measured** with `CGO_ENABLED=0 GOMAXPROCS=4 go test ./backend/pebble -run '^$' -bench NAME -benchtime 1x`, once each, on a 32-core Xeon
VM that others were loading heavily (load average 49 to 62). Rates are rough: earlier runs were up to half as fast again.

`Peak`: 4 million entries of 256 bytes in synced batches of 4,000. "Compacted" keeps 400,000 to 800,000.

| groups | log | entries/s | written per byte | peak heap, MiB | reopen, ms |
|---|---|---|---|---|---|
| 1 | growing | 1,145,000 | 2.04 | 171 | 279 |
| 1 | compacted | 1,240,000 | 2.04 | 169 | 213 |
| 33 | growing | 877,000 | 2.03 | 162 | 416 |
| 33 | compacted | 1,018,000 | 2.04 | 156 | 184 |
| 4,000 | growing | 654,000 | 2.44 | 110 | 331 |
| 4,000 | compacted | 429,000 | 2.50 | 181 (253 in another run) | 220 |
| 33, values not separated | growing | 684,000 | 3.58 | 137 | 216 |
| 33, values not separated | compacted | 798,000 | 3.76 | 149 | 175 |

`Copy`, a mirror filled in key order: 246 MiB/s at 2.04, against 203 MiB/s at 2.59 without separation. (The bolt backend: 73 MiB/s.)
An empty instance takes 0.6 MiB of heap and 3 KiB of disk.

`Steady`: 1,250 appends a second over 33 compacted groups, with a plain file written and synced beside it at the same time.

| `Apply` and `Sync`, ms | median | p99 | p99.9 | worst |
|---|---|---|---|---|
| pebble | 0.62 | 5.1 | 12.9 | 63 |
| plain file | 0.49 | 4.7 | 11.8 | 61 |

So the tail here is the shared disk's, and says nothing finer about Pebble's.

**Wrong guess.** Reopening with 4,000 groups took 1.3 s, and I blamed the seek for each group. That was 0.09 s. A block profile showed
`Open` waiting for a compaction that it had started itself, and which could have been a paced one. The backend now has its own
scheduler, which starts nothing until the instance is open.

**Price.** Pebble calls value separation experimental. It brought two of the panics in [pebble-failures.md](pebble-failures.md), and all
of [pebble-space.md](pebble-space.md).
