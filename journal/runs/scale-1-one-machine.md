# One machine: 60 processes, and larger fleets in the simulator

A shared 32-core Xeon VM at a load average of 67 to 274, nearly all of it from other work, with every host on one disk.
**The latencies here say little.** The point is that the sequence works, and how a host's cost moves with the fleet.
[scale.md](scale.md) explains the scripts and the tables.

## 60 processes, 400 groups of five

Commit 4c566ee, with `GOMAXPROCS=2` for the hosts.

```sh
cluster-file.sh one 400 $(yes 127.0.0.1 | head -60) >$CLUSTER
for id in $(seq 60); do host.sh $id start; done
drive.sh healthy rest:8
load.sh ballast ballast 200;  load.sh await ballast
load.sh traffic traffic 5000; load.sh await traffic
drive.sh rest:15 forward rest:8 back-wave forward back forward commit rest:8
load.sh stop traffic; load.sh stop ballast
```

![Latency over the rollout](../results/scale/one-machine.svg)

```
           phase  seconds  writes      p50       p99     p99.9  touched p99  touched p99.9  longest pause  read p99  elections  failed  late p99
    rest v1/flat     15.5   77671  3.72 ms  14.10 ms  21.90 ms            -              -       34.29 ms  11.04 ms          0       0   4.64 ms
         forward     29.9  148641  5.79 ms  24.18 ms  41.73 ms     25.36 ms       43.81 ms       61.02 ms  19.87 ms          0       0   8.57 ms
  rest v2/pebble     16.5   82142  4.06 ms    111 ms    181 ms            -              -         201 ms  10.73 ms          0       0   4.42 ms
            back     13.1   65965  6.78 ms  30.53 ms  57.12 ms     35.55 ms       59.62 ms         111 ms  23.05 ms          0       0   9.13 ms
          commit      0.5    2037  7.05 ms  28.57 ms  36.32 ms            -              -       37.98 ms  20.80 ms          0       0   6.65 ms
             all     75.5  376456  5.00 ms  26.73 ms    145 ms     27.76 ms       52.16 ms         201 ms  18.27 ms          0       0   7.49 ms

All 542859 answers were right, and all 71755 keys written were read back.
```

| step | seconds | runs | cores | memory, MB | disk, MB | all disks, GB | peers | open files | messages/s | sent, kB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| rest:15 | 15 | 1 | 0.17 / 0.29 | 61 / 72 | 18 / 20 | 1.1 | 45 / 48 | 110 / 173 | 1,267 / 2,630 | 155 / 380 |
| forward | 16 | 1 | 0.19 / 0.31 | 82 / 152 | 36 / 42 | 2.0 | 37 / 48 | 105 / 183 | 1,369 / 2,871 | 147 / 407 |
| rest:8 | 8 | 1 | 0.16 / 0.25 | 139 / 152 | 38 / 44 | 2.3 | 37 / 44 | 106 / 179 | 1,254 / 2,487 | 47 / 196 |
| back | 11 | 1 | 0.19 / 0.30 | 136 / 183 | 40 / 46 | 2.4 | 37 / 44 | 104 / 144 | 1,393 / 2,598 | 130 / 378 |
| forward | 11 | 1 | 0.21 / 0.31 | 78 / 134 | 39 / 48 | 2.2 | 34 / 39 | 98 / 175 | 1,341 / 2,688 | 145 / 399 |
| rest:8 | 9 | 1 | 0.19 / 0.31 | 115 / 138 | 40 / 49 | 2.3 | 36 / 43 | 106 / 196 | 1,271 / 2,730 | 49 / 195 |

5,000 writes a second were held, with no failed request, no election other than handovers, and nothing lost, doubled or wrong.
The 3,051 values of ballast were read back too. The wave back and its return took 2 s each, and the commit under one.
The 111 ms at rest on v2 was not looked into; the machine's load average rose from 67 to 153 during the run.

## Does a host's cost grow with the fleet?

Real processes on v1 (commit 197f596), each with 33 replicas and 8 client writes a second, for 12 s. Medians, and the highest.

| hosts | groups | cores | memory, MB | peers | open files | messages/s | founding, s | `status`, s |
|---|---|---|---|---|---|---|---|---|
| 5 | 33 | 0.04 / 0.04 | 17 / 18 | 4 / 4 | 33 / 34 | 468 / 508 | 1 | 0.02 |
| 60 | 400 | 0.06 / 0.09 | 21 / 40 | 45 / 48 | 108 / 171 | 435 / 674 | 2 | 0.06 |
| 240 | 1,600 | 0.06 / 0.10 | 40 / 105 | 97 / 108 | 181 / 444 | 413 / 928 | 2 | 0.27 |

Messages do not grow. Peers, files and memory **do** over this range, though much more slowly than the fleet. Peers cannot pass four
for each replica. Two things do follow the fleet's size: every host keeps a copy of the directory, and each of the directory's five
hosts holds a connection from a fifth of the fleet.

## In the simulator

`AFLOAT_LONG=1 AFLOAT_HUGE=1 go test ./internal/sim -run 'CostDoes|Thousand' -v -timeout 0` takes 600 hosts with 4,000 groups, and 1,000 hosts
with 40,000, forward, back, forward and through the commit. At 60 and 600 hosts, a host sends 552 and 545 messages a second, and
has at most 48 and 128 peers: see [journal/simulator.md](../../journal/testing/simulator.md). The directory and the driver are not in the
simulator. `AFLOAT_LONG=1 go test ./fleet -run SixHundred` has them, with 600 hosts in one process, but only 120 groups.
