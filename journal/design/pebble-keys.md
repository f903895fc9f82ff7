# Entries as Pebble's own keys and values

**Problem.** To meet a target for bytes written, the backend had become a second flat log: entries lay in frames of our own, inside files named as Pebble's log,
and stock Pebble deleted them without an error. The target is withdrawn. This entry replaces three, on the first layout, on its sweeps, and on that second log.

| layout | why not |
|---|---|
| A key for each run of entries, a merger of our own, separated values (2331d5e). It wrote 2.04 bytes a byte. | Stock Pebble refuses the merger. Runs need rules for cuts, and a second pass to delete them. |
| Entries in our own frames in Pebble's log, and pointers in Pebble (65a2d14) | Pebble does not support it, and it was longer than flat. |
| A key for each entry, with the values in tables | The plainest, and built first. But compactions read dropped entries, so one damaged entry fails them for good and costs the store. `Excise` does not get round that, since it reads the blocks at its edges. It wrote 4.0 bytes a byte where separated values wrote 2.4. |
| **A key for each entry, with separated values** | Chosen. Damage to an entry costs that entry. |

**Also gone:** `ApplyNoSyncWait`, which is not for use outside CockroachDB; zeros written ahead of the log; flushes that rested; emptying the block cache by
reserving it (there is no cache now); our own check of Pebble's footers; and a `Fatalf` that returned. A lost flush is now found by the commit keys, without a merger.

**What rests on Pebble's documents, and what does not.** The names are those of v2.1.7.

| we use | Pebble says | verdict |
|---|---|---|
| The fuse ([pebble-failures.md](pebble-failures.md)) | `Options.FS` takes any `vfs.FS`, and its own `vfs.MemFS` keeps nothing. | An extension point. Once the fuse has blown, `File.Sync` no longer persists as its comment asks, but nothing that Pebble answers is used after that. Without it a full mirror ends the process. |
| More syncs of the folder | `vfs.FS` does not forbid them. | Within the contract. They went by the private name `marker.`, and now come before every file that is not data. |
| The search of the log for stamps | `DB.LogData` writes to the log, package `record` gives the bytes, and `wal.ParseLogFilename` the names. | Documented, and it only reads. Without it, damage before a later sync passes for a torn tail. |
| Value separation, the span policy, the scheduler, no read sampling | Each field of `Options.Experimental` is described, and so is `CompactionScheduler`. But they "may change at any time, so do not rely on them". | Used as described, **against that advice**. `go.mod` names the version, and the bytes are of the ordinary `FormatValueSeparation`. Without them one damaged entry costs the store, and a failed compaction leaves writers waiting for ever. |
| `DebugString`, to tell a rewritten value file from a lost one | It promises no form. | **Removed.** `Metrics.BlobFiles` gives the count and size of the live files. The price: in a read-only opening an obsolete file can stand in for a lost one, and then the read fails instead of the opening. |
| The category `pebble-compaction`, to know what to pace | It is not among those that `vfs.DiskWriteCategory` lists. | **Removed.** `TableCreateInfo.Reason` and `BlobFileCreateInfo.Reason` say the same. |
| A value policy that depends on the latest compaction to begin | `ValueSeparationPolicy` is a function, and any depth above 0 is valid. | Every answer is valid. One that reaches the wrong compaction costs time. |
| Flushes, to empty spare logs | `FS.ReuseForWrite` may make a new file instead. | Within the contract. The loop is bounded, and goes by `Metrics.WAL`. |
| No `LOCK` | `FS.Lock` must exclude other processes. | **Mended.** On Linux we lock the open file description: the store opens and closes each file of a mirror to evict it, which would end Pebble's own kind of lock. |

**Measured** with `CGO_ENABLED=0 GOMAXPROCS=4 go test ./backend/pebble -run '^$' -bench NAME -benchtime 1x`, three times each, in turn with the backend of 65a2d14.
The 32-core VM and its disk were shared, at a load average of 20 to 100. So trust bytes more than times.

| | before | now |
|---|---|---|
| lines, without tests (flat has 1,975) | 2,533 | about 1,450 |
| `Steady`, 1,250 synced appends of 256 bytes a second: bytes written a byte | 3.4 to 4.4 | 2.3 to 2.5 |
| its median append and sync, ms | 0.50 to 0.69 | 0.44 to 0.72 |
| its p99, ms, which was the shared disk's | 3.3, 209, 224 | 2.7, 4.7, 229 |
| `Mirror`, unsynced beside a syncing goroutine, 1,250 a second: median and p99 of `Apply`, µs | 18 to 25, 218 to 284 | 12 to 15, 71 to 136 |
| the same at 125,000 a second, in batches of 100 | 67 to 74, 690 to 1,640 | 97 to 102, 550 to 780 |
| there: bytes a byte; peak disk, MiB | 1.14; 390 | 2.36; 820 |
| `Peak`, 33 groups, compacted: thousand entries a second | 923, 2,451, 3,037 | 410, 788, 866 |
| there: bytes a byte; peak heap, MiB; opening, ms | 1.04; 12; 84 to 161 | 2.33; 170 to 190; 300 to 400 |
| `Peak`, 4,000 groups: thousand entries a second | 218, 708, 946 | 395, 555, 556 |
| `Churn`: MiB left for 120 of entries, 30 s after the last write | 322 to 354 | 170 |

So the price is twice the bytes under load, a third of the peak with few groups, and 150 MiB of heap. The rows above `Churn` predate the last mends of sweeps.

**Settings.** With memtables of 8, 16 and 32 MiB, `Mirror` at 125,000 a second wrote 2.38, 2.36 and 2.31 bytes a byte, in 104, 183 and 253 MiB of heap (once each). 16 stays:
four of them are what the store's reserve must hold at a start. Copying values when a third of the files is dead, and not a half, wrote 2.36 against 2.34 there, and 2.75 against 2.44 in `Churn`.

**Two costs that stay**, measured once in the same way, at a load average of 20 to 45.

- The first read after a range deletion sorts all those in the memtable, and a mirror reads each batch back. A replica drops its log in sixteenths of what it keeps, which with 33 groups is 2 MiB.
  So a memtable has about 8 deletions, or 500 on a disk that is nearly full, and `ReadBack` has a p99 of 0.06 and 0.11 ms. The step of 4,000 groups gives 0.18 ms.
  It takes a deletion for each entry to reach 16 ms, as with 4,000 groups on a nearly full disk, or a `KeepLogBytes` of a few KiB.
- A switch to Pebble holds writes across a `Flush`, so that the last entries too are compared from the device. However few they are, that is seven syncs in a row: the old log, the folder, two tables, a value file,
  the folder and the manifest. `Flush` has a median of 4.4 ms here. The backend could spare only the states' own table. To spare them all, the store would have to accept those entries as compared from memory, and synced in the log.

**Wrong guesses.**

- I took Pebble's count of sublevels for the depth of level 0. Commit keys make each flush overlap only the one before, so the count rose while Pebble saw nothing to compact, and `Apply` waited for ever. It now goes by Pebble's own fill factor.
- `SingleDelete` suits the commit keys, but its compaction panics on a failed read. Only the tests with `AFLOAT_LONG=1` showed it, so run them after any change here.
- To make a copy reach every table, I deleted a key at each end of the entries. The flush split the two, and `Churn` kept 300 MiB. Now each table gets one.
- From the first layout: range deletions alone give no space back, since Pebble leaves separated values out of their weight; and if every compaction copies values during a sweep, writes wait for seconds.
- A small store could not start on a full disk, since a start copies the log. The zeros ahead of the log had hidden that. Its reserve is now twice as large, and the log may use less of it.
- A host said that its disk was full while this backend held tens of MiB of old logs and dropped entries, and had room again after a restart. On a disk that is running short, a sweep and its deletions now wait for nothing.
- I took a value file's id for its name. Stock Pebble rewrites such files under new numbers, so after it had opened a folder we sometimes called that damaged. The test of stock Pebble failed once, by chance, and one now forces the rewrite.
  Letting any later file stand in for a missing one hid real losses. To let a read decide does not work either: Pebble panics on a file that was missing when it opened. The files are now counted, once the obsolete ones have gone.
