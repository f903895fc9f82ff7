# Fifteen one-core machines: 5 GB hosts, and the dense shape

Three fleets of five machines ran side by side, each with a two-core load generator, on commit fe457c7. Disks were capped at
100 MiB/s. [scale.md](../runs/scale.md) describes the machines, the scripts and the tables. **No answer was wrong, no write was lost or
doubled, and no request failed, in any run on this page.**

## 5 GB a host, with pacing on and off

Five hosts with 33 groups, so each host has the replicas and the 1,250 appends a second of one host in the wide fleet.
Each held 2.4 GB of values in its 4 GiB. Hosts ran with `GOMAXPROCS=2`.

```sh
export HOST_FLAGS="--keep-log 62MiB"                      # and --pacing=false for the second fleet
cluster-file.sh large 33 $A $B $C $D $E >$CLUSTER
host.sh $ID start                                         # on each machine
load.sh ballast first 1000 --name b; load.sh await first; load.sh stop first    # to be overwritten
load.sh ballast ballast 2400 --name b; load.sh await ballast
# cap the disks now
load.sh traffic traffic 1250; load.sh await traffic
drive.sh rest:20 forward-wave rest:15 back-wave
load.sh stop traffic; load.sh stop ballast
```

That moves one host of the five, there and back. Pacing on, with 5.7 GB a host by `du`:

![Latency while a 5.7 GB host goes forward and back](scale/large-paced.svg)

```
         phase  seconds  writes      p50       p99     p99.9  touched p99  touched p99.9  longest pause  read p99  elections  failed  late p99
  rest v1/flat     20.5   25811  2.70 ms  14.49 ms  23.57 ms            -              -       37.89 ms  12.73 ms          0       0   0.16 ms
       forward    194.5  242930  2.64 ms  17.21 ms  29.79 ms     17.18 ms       29.82 ms         100 ms  16.40 ms          0       0   0.17 ms
    rest mixed     15.0   18814  2.77 ms  16.77 ms  26.48 ms            -              -       35.46 ms  17.54 ms          0       0   0.17 ms
          back     31.0   38660  2.95 ms  21.34 ms  57.31 ms     21.34 ms       57.31 ms         135 ms  19.95 ms          0       0   0.16 ms
           all    261.0  326215  2.69 ms  17.68 ms  30.38 ms     17.97 ms       31.10 ms         135 ms  16.86 ms          0       0   0.17 ms

All 473109 answers were right, and all 65649 keys written were read back.
```

| step | seconds | runs | cores | memory, MB | disk, MB | all disks, GB | peers | open files | messages/s | sent, kB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| rest:20 | 20 | 1 | 0.25 / 0.29 | 3,061 / 3,226 | 5,682 / 5,832 | 28.6 | 4 / 4 | 152 / 157 | 3,017 / 3,152 | 416 / 451 |
| forward-wave | 195 | 1 | 0.25 / 0.45 | 2,881 / 3,316 | 5,843 / 10,945 | 34.1 | 4 / 4 | 155 / 550 | 3,238 / 3,636 | 468 / 543 |
| rest:15 | 15 | 1 | 0.26 / 0.30 | 2,877 / 3,316 | 5,845 / 10,999 | 34.2 | 4 / 4 | 154 / 548 | 3,048 / 3,155 | 419 / 455 |
| back-wave | 30 | 1 | 0.26 / 0.34 | 2,865 / 2,880 | 5,749 / 5,876 | 28.9 | 4 / 4 | 154 / 161 | 3,252 / 3,567 | 470 / 532 |

Pacing off, with 6.7 GB a host:

```
         phase  seconds  writes      p50       p99     p99.9  touched p99  touched p99.9  longest pause  read p99  elections  failed  late p99
  rest v1/flat     20.6   25874  3.50 ms  16.07 ms  27.68 ms            -              -       36.36 ms  15.34 ms          0       0   0.24 ms
       forward    183.0  228304  3.73 ms  15.73 ms  25.93 ms     15.76 ms       25.93 ms         113 ms  15.23 ms          0       0   0.23 ms
    rest mixed     15.0   18823  3.43 ms  16.09 ms    107 ms            -              -         149 ms  15.02 ms          0       0   0.18 ms
          back     36.5   45783  3.37 ms  16.41 ms    107 ms     16.41 ms         107 ms         255 ms  16.28 ms          0       0   0.18 ms
           all    255.1  318784  3.64 ms  15.92 ms  28.21 ms     15.89 ms       27.05 ms         255 ms  15.36 ms          0       0   0.22 ms

All 463670 answers were right, and all 64910 keys written were read back.
```

| | pacing on | pacing off | target |
|---|---|---|---|
| restart, until caught up | 29 s | 32 s | |
| copy, verify and switch | 165 s | 150 s | 300 s: met |
| back, of which the switch takes under 1 s | 30 s | 36 s | 30 s: just met, with pacing |
| touched p99, forward and back, against rest | 17.2 and 21.3 ms against 14.5 (1.19x, 1.47x) | 15.8 and 16.4 against 16.1 | 1.5x: met |
| touched p99.9, likewise | 29.8 and 57.3 ms against 23.6 (1.27x, 2.43x) | 25.9 and 107 against 27.7 | 3x: met, with pacing |
| longest pause, forward and back, against rest | 100 and 135 ms against 38 | 113 and 255 against 36 | 25 ms: **missed** |
| peak memory, and disk | 3.3 GB, 11.0 GB | 3.3 GB, 12.2 GB | |

One slow replica in five is hidden by the other four, so this hardly tests pacing. We then restarted all five on v2, and ran
`afloat storage migrate` on **four at once**, which no rollout would do, for 35 to 45 s:

| | p50 | p99 | p99.9 | longest pause | elections | a host's copy |
|---|---|---|---|---|---|---|
| at rest | 2.7 ms | 15.8 ms | 29.8 ms | 51 ms | 0 | |
| pacing on | 3.9 ms | 32.6 ms | 38.5 ms | 45 ms | 0 | 37 MiB/s |
| pacing off (10 s of rest included) | 7.0 ms | 80.5 ms | 131 ms | 166 ms | 0 | 46 MiB/s |

**We could not produce an election storm by turning pacing off.** The copy then makes writes slower, and deposes no leader.

The row without pacing is a second try. The first began some 10 s after the whole fleet had been killed and restarted, while hosts
were still reading 2.4 GB of snapshots. It shows pauses of up to 26 s and 34 elections, all of those before the copy began, so it
measures that restart as much as the copy. A ballast read took up to 15 s in the other fleet then: such a fleet needs about half a minute after a blackout.

## The dense shape

Ten hosts on five machines, with 4,000 groups: 2,000 replicas a host, and 4,000 on each disk and core. The machines' processors
were full throughout.

```sh
cluster-file.sh dense 4000 $A $B $C $D $E $A $B $C $D $E >$CLUSTER
drive.sh healthy rest:10
load.sh traffic traffic 1250; load.sh await traffic
drive.sh rest:15 forward rest:10 back forward commit rest:10
load.sh stop traffic
```

![Latency over a rollout of the dense fleet](scale/dense.svg)

```
           phase  seconds  writes       p50       p99   p99.9  touched p99  touched p99.9  longest pause  read p99  elections  failed  late p99
    rest v1/flat     15.5   19534   5.65 ms  61.44 ms  116 ms            -              -         201 ms  60.22 ms          0       0   0.59 ms
         forward    119.7  150319  12.62 ms    157 ms  275 ms       162 ms         281 ms         464 ms    154 ms          0       0   1.00 ms
  rest v2/pebble     20.7   25776  10.89 ms  89.41 ms  142 ms            -              -         197 ms  86.08 ms          0       0   0.80 ms
            back     50.9   63594  13.81 ms    213 ms  889 ms       228 ms         935 ms        1350 ms    240 ms        672       0   1.12 ms
          commit      2.6    3173  31.57 ms    331 ms  385 ms            -              -         405 ms    311 ms          0       0   1.06 ms
             all    209.4  262396  12.06 ms    165 ms  384 ms       179 ms         494 ms        1350 ms    168 ms        672       0   0.99 ms

All 384866 answers were right, and all 57228 keys written were read back.
```

| step | seconds | runs | cores | memory, MB | disk, MB | all disks, GB | peers | open files | messages/s | sent, kB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| rest:10 | 10 | 1 | 0.06 / 0.07 | 102 / 112 | 1 / 2 | 0.0 | 8 / 8 | 50 / 62 | 11,684 / 11,745 | 1,075 / 1,084 |
| rest:15 | 15 | 1 | 0.14 / 0.16 | 106 / 113 | 2 / 2 | 0.0 | 8 / 8 | 52 / 63 | 15,117 / 15,664 | 1,454 / 1,547 |
| forward | 51 | 1 | 0.16 / 0.20 | 113 / 139 | 13 / 15 | 0.1 | 8 / 8 | 46 / 63 | 17,378 / 20,110 | 1,590 / 1,899 |
| rest:10 | 10 | 1 | 0.17 / 0.18 | 129 / 142 | 15 / 17 | 0.1 | 8 / 8 | 48 / 58 | 15,997 / 16,469 | 101 / 146 |
| back | 51 | 1 | 0.17 / 0.21 | 132 / 159 | 21 / 32 | 0.2 | 8 / 8 | 47 / 60 | 18,463 / 26,943 | 1,052 / 2,594 |
| forward | 69 | 1 | 0.16 / 0.23 | 120 / 183 | 37 / 45 | 0.4 | 8 / 8 | 47 / 69 | 16,880 / 24,845 | 1,534 / 2,308 |
| rest:10 | 10 | 1 | 0.16 / 0.18 | 158 / 183 | 19 / 28 | 0.2 | 8 / 8 | 52 / 67 | 15,299 / 15,894 | 96 / 142 |

It works, but it **misses the targets**: touched p99 is 2.6 and 3.7 times that at rest. On the way back, a stall of over a second
cost 672 elections and a pause of 1.35 s. Hosts logged "the peer has gone silent"; we did not find what stalled. One core is too little
for 4,000 replicas and a migration on these machines.

An earlier try began with `load.sh ballast ballast 400`, and we stopped it after 100 s of `forward`, because the first host was copying
at only 4 to 5 MB/s. It had 106 elections in that time and a pause of 974 ms, and every key was read back. Its preload showed something else.
The hosts had counted 7,946 campaigns after a timeout, and stored 1 GB each for 200 MB of values. The likely cause of the bytes: the
client asks another host when a group is silent for 250 ms, then 500 ms, then each second. The write is applied once but logged
each time, which feeds an overload. That is neither confirmed nor fixed.
