# What the fixes cost in speed

93481c62 and b120fc58 took turns on one virtual machine with 32 AMD EPYC cores, which other work shared. Each figure is a median and a range.

```sh
cd bench && go run . -rounds 1 -burst-gb 0 -for 3s -plan 'afloat/1/steady,peak afloat/1000/peak'   # the peaks with -for 2s
afloat local up --dir D --hosts 3 --groups 8
redis-benchmark -p 7001 -t set -r 100000 FLAGS
```

| | 93481c62 | b120fc58 | runs each |
|---|---|---|---|
| 1 group: peak, million writes/s | 0.99 (0.89 to 1.03) | 0.85 (0.79 to 0.89) | 5 |
| 1,000 groups: peak, million writes/s | 1.30 (1.18 to 1.44) | 1.24 (1.11 to 1.29) | 5 |
| 1 group: p50 under steady load, ms | 1.43 (1.29 to 1.66) | 2.54 (2.11 to 2.62) | 3 |
| and p99 | 2.5 (2.3 to 188) | 4.1 (3.3 to 4.3) | 3 |
| A door, `-n 1000000 -c 50 -P 64`: thousand writes/s | 281 (276 to 301) | 303 (300 to 304) | 3 |
| A door, `-n 2000 -c 1`: p50, ms | 1.10 (1.05 to 1.13) | 1.44 (1.42 to 1.53) | 3 |
| The same with `-k 0`, a connection for each write | 1.23 (1.22 to 1.32) | 2.14 (1.97 to 2.23) | 3 |

So one group's peak is a seventh lower, and a write's median time is 1.3 to 1.8 times as long. The likely main cause is [each batch's second sync](../../docs/results/README.md#a-migration).
Doors claim a pipeline of go-redis before they run it. On four shared cores, that cost 32 callers about 35% of their small writes, and 55% for one key through two doors.

## Operators' commands

They read what they rely on. These are single runs on three or four shared cores.

| seconds | 93481c62 | with those checks |
|---|---|---|
| `storage migrate` of a host with 600 MB | 1.5 | 3.9 |
| and back | 0.15 | 2.9 |
| `storage drop` there | 0.1 | 2.8 |
| `rollout commit` of 600 idle groups | under 1 | 14 |

## Against older figures

Most [other results](README.md) are of ea7e7c7 or earlier. In three runs each, 19a9b94 already had a peak for one group that was a tenth lower than that build's, and a p99 in rollouts that was 1.2 to 1.4 times as high.
It missed the aim of 1.25 times the p99 at rest in every run of this:

```sh
cd bench && go run ./mainjob -run rollout -scale 0.1 -aged=false -idle 0s -for 50s -disks none
```

[The journal](../testing/cost-of-the-fixes.md) has every run.
