# Loading a host's state

**Decision.** Leaders are restored first. A restore reads into one buffer, and checks a kept XXH3-128 in place of the SHA-256. It uses no huge pages.
**Holds:** yes.
**Code:** `internal/background/scheduler.go`, `replica.restore`, `internal/store/quick_sums.go`, `disk/readahead_linux.go` and `kv/snapshot.go`.

## The problem

On one-core machines, loading 2.75 GB took 20 to 33 s of each host's turn in a rollout, and nearly all of a blackout. The core was busy, and loading had 41% of it.

One real host with `GOMAXPROCS=1`, 33 groups and 1 GB of 64 KiB values was started on a cold cache, with no load. The figures are the whole process's CPU seconds, of which about 0.1 is its start. The machine's load average was about 400, so runs differ by a tenth.

| CPU s/GB | runs | |
|---|---|---|
| before | 1.97, 2.12 | SHA-256 34%, reading 24%, page faults 13%, CRC 6%, copying 6% |
| one buffer for all chunks | 1.98, 1.87 | Within the noise. Resident memory falls by 23 MB. |
| and the quick sum | 1.20, 1.22; later 1.15 to 1.46 | The first restore of a snapshot that has none costs 2.08. |
| and one read less for each chunk | 1.22 to 1.28, beside 1.29 and 1.37 | Asking the cache for a page has that page fetched, so it now asks for the page that is needed anyway. |
| and large values read into their place | **1.10** (1.03 to 1.81), beside 1.31 without these two | Medians of five alternating runs. |
| a C program that reads the files directly, and copies them into fresh memory | 0.50 (0.42 to 0.95) | It checks nothing. With the CRC and the quick sum, the floor is about 0.65. |

What is left above the floor is five requests to the disk for each MiB where the floor has one, two opens for each chunk, and the collector, which runs as the heap grows.

## What failed

| option | result |
|---|---|
| Huge pages for the heap, by `madvise` | 3.1 to 3.8 s/GB in place of 1.2, all of it in the kernel, with the same resident memory. An earlier trial on a quieter machine had gained an eighth. We guess that free huge pages are often memory that the hypervisor has yet to supply. Not kept. |
| Reading 768 KiB at once after a piece that took under 0.8 ms | 1.08 beside 1.10. Not worth a longer wait for the log's sync. Its commit is 362283e5. |
| Serving a group from a part of its snapshot | Not built. The checksum is of the whole snapshot, and no damaged byte may be served. A state machine in memory reads a stream, so it would need a new interface and an indexed format. That design is the kit's: see below. |

## Does a restore need the SHA-256?

It needs a check of the whole. A chunk's CRC has 32 bits, and is computed anew when a snapshot is copied to another backend, so it misses what happens in between. A backend of the user's own may check less. And in a rollout the restore [stands for the switch's reading](one-reading-of-a-large-host.md), which promises matching checksums.

It need not be a SHA-256, but the header has room for no other, and is frozen. So the store computes an XXH3-128 in the same pass as the SHA-256, when it writes or first restores a snapshot, and keeps the pair in an unsynced file.
A pair is a fact about some bytes, so an old or foreign file does no harm: it is used only if its SHA-256 is the header's. A wrong quick sum fails that attempt and is forgotten, and only the SHA-256 of the next attempt declares damage. The scrub still takes the SHA-256.

A snapshot that 0.1.0 wrote has no pair, so **the first start in a rollout from 0.1.0 gains almost nothing.** Every later start does. By the hash's speed, writing a snapshot costs about 0.06 s/GB more.

## Leaders first

Five hosts with 330 MB each, on three cores and under 1,250 writes a second, were killed at once and started again. These are the seconds until every group served, in five alternating runs.

| | runs | mean |
|---|---|---|
| before | 1.0, 1.3, 1.4, 2.9, 2.4 | 1.8 |
| leaders and likely leaders are urgent, and the normal restores wait for the urgent | 1.1, 0.9, 2.0, 2.8, 1.9 | 1.7 |
| **a priority for leaders alone** | 1.0, 1.1, 1.2, 1.3, 1.4 | 1.2 |

The second row was our first design, and a log of each restore showed why it did nothing. The sample service reads every replica as it starts, so every restore was urgent after the first four.

Other restores wait while two leaders are loading for each core. A restore that hangs loses its permit after two sweeps, as before. One that crawls holds up the others for eight sweeps, after which all load side by side.

What remains is an uneven share. A host whose log is behind wins no election, and its groups go to the next host in the order. After kills one by one, one host led most groups, and had to load them all.

## The kit

Its state is on disk, and its checksum is a running sum, so it serves and is compared without loading. With 1 GB of 64 KiB values in 33 groups, on one core and a cold cache, 200 keys across the groups were read 1.2 to 1.9 s after the start, for 0.8 to 0.9 CPU s.
That start read 350 to 430 MB. About a third of its time went to reading the log after the last snapshots, and a third to applying it. Nothing in the kit was changed.
