# storage-9, storage-10, storage-11, check-3: a switch rested on old verdicts, or on memory

**How it showed.** An entry of the mirror rotted after it was verified. The online switch, and the offline one of a store of over 256 MiB, left a sound authority for it, and reported matching checksums (storage-9; check-3 in the rig).
A switch to Pebble went through with a sector of its manifest lost (storage-10). One to bolt went through with an entry that the device had garbled (storage-11). Neither store opened again.

**The cause.** The checksum was put together from remembered sums. Each opening of Pebble writes a new manifest, so the reopening tested another one. bolt's pages are mapped, so they never left the cache.

**The fix.** A switch empties the cache, and reads again all that was verified before it was asked for (`store/reread.go`): the log after each snapshot against the known sums, the log before it against its own checksums,
and snapshots that are not shared against their SHA-256. That reads only the mirror, which stays attached, and comes before the hold. A restart, and the end of a pause, count as asking again. The offline take-up does the same at any size.
- Pebble's `Reread` reads every table, `INSTANCE`, the manifest and the options, and opens each value file. It reads all of one that a compaction has written.
- bolt has a `Reread` now. It unmaps and evicts its file, and makes a start's checks. It remembers sound pages until they are freed, so under the hold it reads only the last commit's.

A snapshot that both backends share is still not read: the switch changes nothing about that file.

**The tests.** `old_verdicts_test.go`, `reread_test.go` in both backends, `TestNoSwitchIsMadeToAnEntryThatTheDeviceHasGarbled` on real ext4, and the rig's stage `rot`.
Without the fix the store switches, and its authority cannot be read. With it the switch is refused as a mismatch. [Three tests](../../testing/changed-checks.md#a-switch-reads-the-log-again) that demanded the old speed were replaced.

**The cost.** A switch to a mirror that was kept takes as long as reading its log within the disk's budget, and a host gives its leaderships away for one of over 16 MiB. A restart begins that reading again. No format has changed.
One host with 330 MB of log in 8 groups, under `afloat bench --rate 1000 --sizes 256B --mix set=1`, on three cores of a busy VM, timed once around `afloat storage migrate` and `afloat store rollback`:

| | ea7e7c7 | now |
|---|---|---|
| back to flat, 14 s after the log was written | 2.3 s | 2.4 s |
| to Pebble again, 12 s later | 0.5 s | 4.2 s |
| offline to flat, after a kill | 0.4 s | 1.7 s |
| to a new bolt | 7.6 s | 6.8 s |
| the longest pause of the writes in the first two | 36 ms | 26 ms |

The aged host of [the results](../../results/migration.md) was not measured again. On its disk of 100 MiB/s each gigabyte of log takes 10 s or more, so it will miss the aim of 3 s.

**Attack.** Someone else read bolt's `Reread` beside its rebuild, and found no flaw. Under steady writes of 8 MB/s a store of 8 MB switched to bolt and to Pebble in 1.1 s, against 0.9 s before.
At 16 MB/s, on three busy cores, the switch to bolt took 1.7 s against 0.9 s, and once had not come in 20 s. That to Pebble had not come in 12 s, with the fix or without it (see driver-6).
