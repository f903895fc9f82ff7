# Every measurement of what the fixes since ea7e7c7 cost

ea7e7c7 and 8d40f6f took turns, five runs each, on one virtual machine with 32 AMD EPYC cores. That commit has the fixes for lost writes and wrong answers.

```
cd bench && go run . -rounds 1 -burst-gb 0 -for 4s -plan 'afloat/1/steady,peak afloat/1000/steady,peak'
go test ./kv -run '^$' -bench ClientAndServer -benchtime 3s
```

Other tenants took processor time during the last two runs of each, so those are slower on both sides.

| | ea7e7c7 | 8d40f6f |
|---|---|---|
| 1 group: peak, million writes/s | 1.06, 1.02, 1.22, 1.09, 0.81 | 1.05, 1.08, 1.06, 0.78, 0.81 |
| 1 group: processor time for a write at the peak, µs | 7.7, 7.7, 7.2, 7.8, 9.7 | 8.7, 8.5, 8.5, 11.0, 10.6 |
| 1 group: p99 under steady load, ms | 2.5, 2.2, 2.1, 2.4, 4.9 | 2.5, 2.3, 2.3, 3.1, 3.4 |
| 1,000 groups: peak, million writes/s | 0.87, 1.45, 1.51, 1.30, 1.00 | 1.41, 1.40, 1.35, 0.76, 1.14 |
| 1,000 groups: processor time for a write at the peak, µs | 18.3, 12.9, 11.7, 12.1, 14.6 | 13.2, 13.4, 13.2, 17.8, 15.1 |
| 1,000 groups: p99 under steady load, ms | 2.8, 3.1, 2.8, 2.9, 14.4 | 2.9, 3.3, 3.3, 18.3, 5.4 |
| `kv`'s Go client and server, µs for a write | 3.4, 3.5, 3.6, 4.5, 4.6 | 3.7, 3.5, 3.9, 4.9, 4.6 |

A write to one group takes about a tenth more processor time. The likely cause is the copy that `Apply` is now given ([library-3](../bugs/library/library-3-shared-bytes.md)), which was not measured alone.
The peaks are within the noise. Rollouts, switches, starts, the scrub and stock clients' pipelines were not measured.

## With the fixes to the way back, the switch and pauses

ea7e7c7 and fb290e8 took turns in the same way, five runs each, with `-benchtime 2s`.

| | ea7e7c7 | fb290e8 |
|---|---|---|
| 1 group: peak, million writes/s | 0.97, 1.09, 0.95, 0.99, 1.06 | 0.95, 0.96, 0.90, 0.90, 0.92 |
| 1 group: processor time for a write at the peak, µs | 8.8, 7.6, 8.6, 8.5, 7.7 | 10.4, 10.1, 10.3, 10.0, 10.0 |
| 1 group: p99 under steady load, ms | 2.5, 2.5, 2.5, 2.6, 2.7 | 2.5, 2.5, 2.7, 2.7, 2.8 |
| 1,000 groups: peak, million writes/s | 1.31, 1.42, 1.30, 1.25, 1.28 | 1.00, 1.32, 1.19, 1.21, 1.16 |
| 1,000 groups: processor time for a write at the peak, µs | 11.9, 11.6, 11.9, 13.0, 12.0 | 18.6, 14.9, 15.2, 13.7, 13.8 |
| 1,000 groups: p99 under steady load, ms | 3.2, 3.5, 5.8, 4.0, 5.0 | 3.3, 3.5, 4.0, 4.6, 6.4 |
| `kv`'s Go client and server, µs for a write | 4.2, 4.4, 4.5, 3.8, 4.2 | 4.6, 4.5, 4.6, 4.6, 4.6 |

By the medians, the peaks are 8% lower, and a write at the peak takes a fifth to a quarter more processor time. Which fixes cost that was not measured.
No store here has a mirror. With one, between the switch and the commit, [a write takes three syncs](../bugs/storage/storage-13-back-after-a-power-loss.md). [A switch reads the log again](../bugs/storage/storage-9-a-switch-reads-again.md).

## With the fixes from a fresh review, and in a rollout

ea7e7c7 and 171ec37 took turns, three runs each. The peaks are of 3 s. The rollout moves ten hosts of 40 MB on disks that are not capped:

```
cd bench && go run ./mainjob -run rollout -scale 0.1 -aged=false -idle 0s -for 50s -disks none
```

| | ea7e7c7 | 171ec37 |
|---|---|---|
| 1 group: peak, million writes/s | 1.09, 1.10, 0.92 | 0.93, 0.96, 1.03 |
| 1 group: processor time for a write at the peak, µs | 8.1, 7.4, 8.0 | 10.6, 9.6, 9.2 |
| 1,000 groups: peak, million writes/s | 0.79, 1.34, 1.38 | 1.09, 1.20, 1.28 |
| 1,000 groups: processor time for a write at the peak, µs | 21.6, 12.3, 11.2 | 17.1, 16.8, 14.2 |
| p99 at rest, ms | 12.8, 3.5, 5.9 | 4.7, 2.4, 3.0 |
| p99 of the groups that are worked on, rolling forward, ms | 5.5, 5.0, 3.8 | 18.5, 6.4, 15.6 |
| and rolling back | 4.4, 5.0, 3.9 | 10.8, 7.5, 14.4 |
| a host's switch forward, s | 0.44, 0.51, 0.45 | 0.59, 0.57, 0.71 |
| and back | 0.17, 0.13, 0.17 | 1.36, 0.81, 1.38 |
| the whole rollout forward, s | 9.1, 8.6, 8.3 | 9.9, 7.1, 10.1 |
| and back | 2.8, 2.8, 2.8 | 11.3, 6.1, 12.8 |

Other tenants took much processor time in the first rollout of each, and in the last of 171ec37. Three earlier runs a side, of which only a part of the output was kept, had a p99 of 4.7 to 5.3 ms rolling back at ea7e7c7, and 7.2 to 8.7 at 171ec37.
So a rollout's p99 is about half as high again on a quiet machine, and up to four times as high on a busy one. Going back takes two to five times as long. No write failed.
The peaks are about a tenth lower. [Pipelines of clients that give no name](../bugs/service/service-21-a-pipeline-that-outlasts-a-stop.md) are far slower.

## With all of the fixes

ea7e7c7 and 19a9b94 took turns in the same way, three runs each. The times of the switches were not kept.

| | ea7e7c7 | 19a9b94 |
|---|---|---|
| 1 group: peak, million writes/s | 1.04, 1.03, 0.90 | 0.93, 0.92, 0.88 |
| 1 group: processor time for a write at the peak, µs | 8.4, 7.3, 8.3 | 10.2, 9.8, 10.0 |
| 1,000 groups: peak, million writes/s | 0.78, 1.35, 1.22 | 1.22, 1.05, 1.23 |
| 1,000 groups: processor time for a write at the peak, µs | 21.4, 12.2, 13.1 | 15.5, 18.5, 15.2 |
| p99 at rest, ms | 3.5, 2.8, 2.8 | 2.8, 2.6, 2.5 |
| p99 of the groups that are worked on, rolling forward, ms | 4.3, 3.6, 4.0 | 6.3, 5.6, 5.4 |
| and rolling back | 5.5, 4.4, 5.8 | 6.6, 6.4, 7.2 |

By the medians, one group's peak is a tenth lower, and a rollout's p99 is 1.2 to 1.4 times as high. It now misses the aim of 1.25 times the p99 at rest in every run, where ea7e7c7 met that in two rollouts forward.

## Since 93481c62

93481c62 and a58dc034 took turns, three runs each, on a virtual machine with 32 AMD EPYC cores. That commit watches the names of its files, and its doors [ask about resends](../design/resends.md).

```
cd bench && go run . -rounds 1 -burst-gb 0 -for 3s -plan 'afloat/1/steady,peak afloat/1000/peak'
afloat local up --dir D --hosts 3 --groups 8
redis-benchmark -p 7001 -t set -r 100000 FLAGS
```

| median and range | 93481c62 | a58dc034 |
|---|---|---|
| 1 group: peak, million writes/s | 1.06 (1.04 to 1.08) | 1.06 (1.06 to 1.08) |
| 1 group: p99 under steady load, ms | 2.2 (2.2 to 2.6) | 2.2 (2.1 to 2.2) |
| 1,000 groups: peak, million writes/s | 1.32 (0.87 to 1.36) | 1.37 (1.28 to 1.39) |
| A door, `-n 1000000 -c 50 -P 64`: thousand writes/s | 322 (322 to 326) | 329 (325 to 330) |
| A door, `-n 2000 -c 1`: p50, ms | 1.02 (0.99 to 1.05) | 1.05 (1.02 to 1.06) |
| The same with `-k 0`, a connection for each write | 1.10 (1.06 to 1.17) | 1.33 (1.30 to 1.37) |

So the first write on a connection takes about 0.23 ms longer, and nothing else is measurably slower. Operators' commands are, since they now read what they rely on. These are single runs on three or four shared cores:

| seconds | 93481c62 | now |
|---|---|---|
| `storage migrate` of a host with 600 MB | 1.5 | 3.9 |
| and back | 0.15 | 2.9 |
| `storage drop` there | 0.1 | 2.8 |
| `rollout commit` of 600 idle groups | under 1 | 14 |

04593296 also has peers [note each other's progress](../design/notes-of-peers.md), and [allows for distance](../design/distance-and-deadlines.md) in admission. It took turns with 93481c62 in the same way, four runs each, with `-for 2s` and only the peaks:

| million writes/s, median and range | 93481c62 | 04593296 |
|---|---|---|
| 1 group | 1.02 (0.97 to 1.08) | 0.90 (0.86 to 0.95) |
| 1,000 groups | 1.34 (1.25 to 1.38) | 1.29 (1.26 to 1.37) |

Its doors claim a pipeline before they run it. On four shared cores, that cost 32 callers of go-redis about 35% of their small writes, and 55% for one key through two doors.

ffd40817 also gives [each update of a batch its own checksum](../bugs/storage/storage-90-a-short-entry-shares-a-damaged-part.md). It took turns with 93481c62 for five runs each, with `-for 2s`. The loss is within the spread of [the figures without it](../results/cost-of-the-fixes.md).

| million writes/s, median and range | 93481c62 | ffd40817 |
|---|---|---|
| 1 group | 0.88 (0.75 to 1.01) | 0.82 (0.78 to 0.87) |
| 1,000 groups | 1.31 (0.97 to 1.35) | 1.22 (1.19 to 1.26) |
