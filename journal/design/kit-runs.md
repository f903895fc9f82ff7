# The kit's values and ids lie in sorted runs

Decision: a busy group's values and idempotency keys are written to sorted files of the kit's own. Pebble keeps the list of those, the head, all other rows, and small write-backs.
It holds. The rate was met, and the tail in one run of three. The CPU and the large book came much closer, and were missed.
The code is in `kit/internal/sorted` and, in `kit/internal/state`, `shelves.go`, `store_changes.go`, `stored.go` and `merge.go`. [The earlier work](kit-speed.md) put the rows in memory, and [the manual](../../docs/results/README.md#the-kit) has today's figures.

## Where it stands

Three runs of f06625c4, alternately with 7998b790, which ran at its peak for only 10 s. Between those two the engine has changed too. In the first two runs the machine's host withheld 138 and 41 core-seconds, and in the third 6.

| aim | 7998b790 | now | |
|---|---|---|---|
| 400,000 a second for a minute | 348,000, 397,000, 450,000 | 579,000, 670,000, 694,000 | Met. |
| 25 µs each | 62, 55, 52 | 33, 31, 31 | Missed. |
| half that rate between groups | | 343,000, 334,000, 455,000 | Met twice, and missed by a hair in the second run. |
| p99 of 20 ms at half the peak | 28, 33, 27 | 27, 34, 17 | Met only on the quiet machine, and after a peak of 12 s: 17 and 16. |
| half the rate with a book ten times its cache | | 305,000, in the second run | Missed, at 45%. Two earlier builds had 40 and 42%. |
| p99 through a rollout, as separate processes | | 117 and 48 ms | At rest it was 32, in one run of an earlier build. |

## Where the CPU goes

These are µs for a transfer within a group, of all three replicas and the callers, on 32 virtual cores. Each column is one run with a CPU profile, whose samples were sorted by their stacks.
The roofline is an estimate: 1 µs to carry and sync a packed command, and 1 to apply it on each replica.

| | roofline | before | after | a book ten times its cache, before | after |
|---|---|---|---|---|---|
| handlers, and rows in memory | 3 | 16.3 | 13.9 | 50 | 16.8 |
| reading rows that are not in memory | | | | 99 | 25.4 |
| Pebble's flushes and compactions, or merges of runs | | 13.2 | 0.3 | 379 | 9.3 |
| sorting and writing a write-back | | 5.4 | 3.1 | 4 | 7.1 |
| building filters of ids | | 1.9 | 0.8 | 3 | 0.9 |
| callers: encoding, waiting, waking, and the benchmark's own | | 7.1 | 6.5 | 12 | 6.9 |
| routing and Raft | 1 | 5.7 | 4.3 | 43 | 4.2 |
| network | | 3.0 | 2.2 | 32 | 2.2 |
| log | | 2.2 | 2.0 | 25 | 1.6 |
| Go's scheduler | | 2.3 | 2.0 | 61 | 2.3 |
| Go's collector | | 1.2 | 1.0 | 13 | 2.4 |
| **all** | **4** | **58** | **36** | **721** | **79** |
| transfers a second | | 397,000 | 588,000 | 33,000 | 267,000 |

The large book had a million accounts and 4 MiB before, and 8 million and 32 MiB after. The build before had not finished the larger one in two minutes. So those two columns are not like for like.
At the peak, 20 to 23 of the 32 cores are busy. The rate is that of 4,096 callers who each wait for about 6 ms, and with the data in memory in place of a disk it was a quarter higher.

## Where the slowest 1% go

Temporary probes recorded each collection, each sync of the log over 8 ms, and each `Apply` over 5 ms. The table says how many of the slowest 1% overlapped one, and in brackets how many of the others did, in percent.

| | p50, ms | p99, ms | a collection | a slow sync | a slow `Apply` of its group | the longest `Apply`, ms |
|---|---|---|---|---|---|---|
| peak, before | 7.8 | 27 | 49 (2) | 77 (7) | 37 (1) | 1,220 |
| peak, after | 5.8 | 20 | 54 (1) | 52 (2) | 44 (1) | 50 |
| half the peak, before | 4.3 | 23 | 100 (1) | 85 (2) | 11 (0) | 28 |
| half the peak, after | 3.7 | 16 | 91 (1) | 56 (1) | 7 (0) | 23 |

At half the peak **the tail is the collector**, though it takes only 3% of the CPU. Its marking takes about 17 ms and every idle core, and the slow syncs come with it, also on a tmpfs. It ran 14 times in 15 s before, and 7 times in 10 s after, at 1.4 times the rate.
`GOGC=400` was no cure: in its one run the collector left the tail, and the p99 was 37 ms, while the heap grew to 5 GB.
At the peak, `Apply` stood for up to a second. The likely cause is a write-back that waited for Pebble's memtables, since it has gone with them.

## The options

| option | why not, or what it costs |
|---|---|
| Tune Pebble further. | [None of its options came near](kit-speed.md#the-large-book). |
| Pack rows into pages, which are Pebble's values. | Atomic commits and snapshots come free. But a miss is still a `Get`, and each byte passes through Pebble's log, memtable and compactions. Not built. |
| A scratch file as a second cache, at a hashed place. | It does nothing for writes, and a write that the disk has lost would bring an old balance back. Not built. |
| Replace Pebble. | Its handling of damage and of full disks is tested, and small groups need no file each. |
| **Runs beside Pebble, and loose rows in it** | Chosen. A row costs one append, and a miss one read of 1 KiB. It is 1,200 lines, a sync of each run and of the folder, and a file descriptor for each run in use. |

A run has an index in two levels, so that all but its root can leave memory. The oldest run of a shelf has no filter, which saves about half of the filters' memory, and costs one read for a row that does not exist.
A scan must seek in every run. Scans of a few rows took 10 to 12 µs of CPU, against 11 to 15 in Pebble.

## What each change gained

Only the lane was timed by itself on 32 cores. For the others these are shares of a profile on four busy cores, where µs differed by a quarter from run to run.

| change | gain |
|---|---|
| runs | Flushes, compactions, write-backs and filters fell from 22.5% to 10.5%, of which 5.9 were probably merges. On 32 cores they fell from 20.5 µs to 4.2. |
| a filter of the loose rows | [The tests with a cache of 1 KiB](../testing/kit-tests-under-the-race-detector.md) took 30% less time. |
| one pack at a time on a busy lane | One run each: 36.3 to 33.5 µs at the peak. At half of it, 63.8 to 56.5 µs, and a p99 of 20.2 to 17.3 ms, with the same p50. Over a long link a command waits longer for its pack: half a round trip on average, in place of a quarter. That was not measured. |
| touching the rows of a pack together | `Apply` fell from 48.4% to 43.6%. A payee's row still misses the processor's cache, since only the handler knows its key. |
| plain types without reflection | Before, encoding and decoding had 13%. The gain was not measured alone. |
| using tables' memory again, and no second index for a write-back | Not measured alone. |
| few write-backs at once, and no scan or query waits for one | With the next row, the longest `Apply` at the peak fell from 168 ms to 50. The benchmark has no queries beside its writes, so their gain was not measured. |
| all of `CacheBytes` for rows, in place of half | **None was shown:** the large book took 79 µs before, and 82 on a noisier machine after. With this skew, hits grow with the cube root of the cache. |

## Separate processes, a rollout, and kills

With each host and the callers in a process of their own, a transfer took 54 to 57 µs. HTTP takes 29% of a host, of which JSON is only a small part. The callers' process spends 40% on collections, since its heap is small and has 4,096 stacks.
A stream of frames in place of one HTTP request for each pack is the next step there.

A rollout of three hosts at half of that peak takes 6 s. In fifths of a second, the p99 was 26 to 95 ms while hosts restarted and caught up, against 32 at rest.
**The worst of it was the commit,** at 194 ms. The host calls `Sync` in every group as its level rises, and each began a write-back. The kit has nothing to convert, so a busy group now declines that one. In one run each on four cores, that removed the spike.

A host that is killed applies its log again while the load goes on. With each of the three killed as soon as the fleet was healthy, the p99 was 451 ms.
A later run waited 1.5 s before each restart, and printed the p99 of each quarter of a second. **The kill itself cost 49 to 81 ms.** The rest, 180 to 305 ms, came 0.3 to 1 s after the restart, while the host led nothing and used some 20 cores for 10 to 13 s of CPU.
So it most likely starves the other hosts and the callers, which share its machine in this benchmark. That was not confirmed on separate machines. Kills that come 1.2 s apart add their backlogs up, to 580 ms.

## Cuts beside writes, and ids that expire

These are single runs on a shared machine.

The phase `audits` adds up a million accounts without pause, at half the peak. On 32 cores the p99 rose from 21 ms to 370, and was 190 and 670 in two more runs. All audits added up.
**A wrong guess:** that the scans were to blame. They take 6% of the CPU. A group that passes a cut first puts all rows that it has not written back into a B-tree, inside `Apply` and on every replica. That takes 14 to 19%, and the first cut after a peak is the worst.

| tried | result |
|---|---|
| a scan yields the processor every 64 rows | p99 1,491 ms against 1,556, on four cores |
| two groups are scanned at once, in place of 16 | 745 ms, at a lower rate, and a scan takes 2.5 times as long |
| the rows are sorted before they go into the tree | no change in its share of the CPU |

None was kept. A capture would have to keep the table's chunks as they are, and sort them only when it is read.

With `-keep-ids 1m` for 200 s on four cores, 23 million ids were made. A host then held 549 MiB, against 449 in a run with 11 million that did not expire. A transfer took 27 µs, and every balance was right. Each 10 s had 0.8 to 1.5 million transfers, and fewest in the last quarter. The p99 of each was 16 to 32 ms, but once 110; that was not traced.
A new profile on 32 shared cores showed 24 to 25 µs at 420,000 to 450,000 a second, and no function above 7%. That is at a lower rate than the figures above, so it does not replace them.

## What stands in the way

- **25 µs.** No single part is left. A replica applies a transfer in 4.6 µs on 32 busy cores, and in about 2.6 on four. No function in it has more than a tenth of that.
  What an entry costs, from routing to the scheduler, is 10.5 µs for each of its 30 or so commands, and waking a caller for each is most of another 6.5. Only calls that take many commands at once would spread both.
- **20 ms.** Each collection delays what is under way for 20 to 30 ms, so the p99 depends on whether collections fill more than a hundredth of the time. A transfer allocated about 1,600 bytes when that was last counted, and much of it is copies of its entry.
- **Half the rate with a large book.** A transfer misses about 1.4 times on each replica, at 6 µs each, and about half of that is the system call. Write-backs are small, so runs are merged more often.
  The hosts then write 1,700 bytes for a transfer in place of 750, and four in ten transfers meet a slow sync of the log. A run need not be synced until the log is cut, and most would be merged away by then. That is the next step.
- **Ids beyond their filters.** With the default cache the filters hold 80 million ids at 13 bits each, which is two minutes at the peak. With 8 MiB and 6 million ids, or 5 bits each, the rate fell from 282,000 to 226,000 a second.
  Without any filter, a new id costs the guide of each of its generations' runs, which are up to seven for each factor of seven in size. No run was long enough for that.
