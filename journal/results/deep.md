# Groups of many gigabytes

[The journal](../design/deep-groups.md) has what each change gains.

## A snapshot over a long link

```
make -C bench build PACKAGE=./deep PROGRAM=/tmp/deep      # add AFLOAT=DIR to measure another checkout
unshare -n /tmp/deep -gb 0.5 -round-trip 50ms
```

A second host is added to a group whose state is on disk, under 1,250 writes a second. The link carries 125 MB/s, and the hosts' own TCP sees the delay.

| three runs each, in turn, on a quiet 32-core machine | f88932a2 | 0aad52bb |
|---|---|---|
| from adding the host until it votes, s | 46.1, 43.6, 42.0 | 9.1, 9.2, 9.0 |
| the transfer, MB/s | 12.8, 13.6, 14.2 | 69.2, 68.7, 68.6 |
| the most that both stores held together, MB | 1030, 1019, 1022 | 5, 5, 5 |
| the most memory of both hosts together, MB | 55, 47, 47 | 71, 77, 75 |
| p99 of writes meanwhile, ms (0.5 to 0.8 at rest) | 2.3, 1.7, 1.9 | 2.6, 2.3, 2.7 |
| the longest write meanwhile, ms | 73, 71, 71 | 66, 68, 63 |

One connection carries a host's snapshots to a peer, so Linux's default send buffer of 4 MiB bounds them to about 70 MB/s at this distance. For a faster link, raise `net.ipv4.tcp_wmem`.
Beyond that, a pull keeps at most 12 MiB on its way, and the [disk's budget](../../docs/operating/disks.md) applies at both ends.

## A group of 10 GB

`/tmp/deep -gb 10`, once, at f323099a, on loopback and a busy shared machine. The state machine appends to one file, so it costs little. The two files were equal afterwards.

| | |
|---|---|
| from adding the host until it votes | 54 s |
| the most that both stores held together | 24 MB |
| the most memory of both hosts together | 80 MB |
| p99 of writes at rest, and meanwhile | 5.7 and 5.9 ms |
| the longest write meanwhile | 66 ms |

Only [a new replica](../../docs/building/state-machines.md) is refilled without a copy in the stores.

## A host of 5 GB on a small machine

`mainjob -run tight`, once, at 0f388def, which is before a rollout compared replicas. One of three hosts has 3,750 MiB of memory with its page cache, and a disk of 8 GiB that moves 100 MiB/s.
It holds 2.4 GB of 4 KiB values in 33 groups, and has default settings. The fleet rolls forward, is overwritten three times, rolls back and forward again, and commits. No write failed, and the host kept its way back.

| | |
|---|---|
| the most stored on flat, and with both backends | 5.1 and 6.5 GB |
| the most resident memory | 2,863 MiB |
| the host rolls forward, and back, in | 53 and 37 s |

Smaller values take more memory for their size, and were not tried.

## kv's restore

`go test ./kv -run none -bench Restore -cpu 1`, twice for each build in turn, on a busy shared machine. The figures are MB/s.

| value bytes | 8 | 64 | 256 | 4,096 |
|---|---|---|---|---|
| f88932a2's code | 25, 23 | 74, 67 | 182, 185 | 1,546, 1,422 |
| 02a4f89c | 509, 621 | 1,292, 1,142 | 1,405, 1,572 | 2,997, 3,409 |
