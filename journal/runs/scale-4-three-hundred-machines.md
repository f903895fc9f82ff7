# Three hundred one-core machines

Three hundred hosts in five zones, 2,000 groups of five, 2.5 GB a host, and 75,000 writes and 18,750 reads a second with Zipf keys, from ten four-core
generators. Commit 7d10005, disks capped at 100 MiB/s, no TLS. [scale.md](scale.md) describes the machines and the tables. It was run once, after
a [clean rehearsal](scale-3-sixty-machines.md#the-rehearsal-with-25-gb-a-host) of the same script and binaries.

**The fleet went forward, one zone went back and forward again, and it committed, while 50 machines lost power. Of 198 million answers none was wrong,
no request failed, and no write was lost or doubled. The targets for pauses were missed: one group paused for 12.5 s.**

## What differed from the plan

- **Half the fleet.** We asked for 600 hosts. After 16 minutes the provider answered that it could start none, and that we should wait and ask for fewer. We then asked once, for 300.
  Sizes in between were not tried. Each host has the replicas and the load that it would have among 600.
- **Half the data.** 2.5 GB a host, not 5, of which 1.15 GB are live values. The only disk that loses unsynced writes with the power has 8 GiB, which allows 3.5 GB and its mirror.
  Time allowed less: at 2.85 GB, 600 machines would have risked overrunning the 500 core-hours that we had for them. At 2.5 we expected 410 to 490.
- **Two settings are not the defaults.** `--pacing-floor 48MiB`, without which a host took [well over twice as long](../../journal/testing/scale-runs.md); and the driver's `--patience 2m`, not 30 s.
- Changes made after 7d10005, among them the pacing of catch-up, were not in this run.

## The commands

```sh
cluster-file.sh large 2000 $ADDRESSES >$CLUSTER
main-job.sh start $ID       # on each host's machine, and again 3 to 5 s after it has lost power
main-job.sh watch           # operator
main-job.sh fill $NAME      # each generator, one for every 30 hosts; then cap the disks
main-job.sh traffic         # each generator
main-job.sh forward         # operator, as are the next two
main-job.sh back
main-job.sh commit
main-job.sh read-back       # each generator
main-job.sh usage           # operator
afloat bench merge */traffic.json --plot traffic.svg
```

Power was cut at full load, to one machine or to a rack of ten in one zone:

| during | one machine | a rack |
|---|---|---|
| forward | 7 times | 3 times |
| back | once | once |
| forward again | once | |
| commit, just after the decision | once | |

## Latency

![Latency over the rollout](../results/scale/three-hundred.svg)

```
           phase  seconds     writes       p50     p99    p99.9  touched p99  touched p99.9  longest pause  read p99  elections  failed  late p99
    rest v1/flat     55.2    4132609  40.93 ms  171 ms   298 ms            -              -         779 ms    158 ms          0       0   1.66 ms
         forward   1885.4  141389263  42.40 ms  173 ms   354 ms       178 ms         359 ms        1823 ms    161 ms        270       0   2.30 ms
  rest v2/pebble     41.3    2706689  43.94 ms  168 ms   313 ms            -              -        1752 ms    156 ms          0       0   1.94 ms
            back     80.1    6002886  47.90 ms  173 ms   419 ms       191 ms         893 ms       12462 ms    159 ms         98       0   2.60 ms
          commit     25.2    1884649  48.86 ms  241 ms   463 ms       595 ms        1170 ms        1335 ms    216 ms          6       0   2.14 ms
       host down      6.7     357356  53.12 ms  332 ms  1380 ms      1628 ms        1790 ms        1772 ms    301 ms          0       0   2.00 ms
             all   2094.0  156473452  42.72 ms  174 ms   358 ms       179 ms         367 ms       12462 ms    162 ms        374       0   2.29 ms

All 197581189 answers were right, and all 1993491 keys written were read back.
```

The 1,052,850 values of ballast, 69 GB, were read back too. The rate held: 75,005 writes a second on average, and 72,368 in the worst second.
The driver never halted by itself, and no host's process ended unplanned. "host down" is the last seconds, when some generators had begun to read back and hosts answered `status` late.

| | measured | target |
|---|---|---|
| touched p99, forward and back | 178 and 191 ms against 171 at rest: 1.04x, 1.12x | 1.5x: met |
| touched p99.9, power losses included | 359 and 893 ms against 298: 1.2x, 3.0x | 3x: met, going back by a hair |
| p99 while dual-writing | 168 ms: 0.98x | 1.2x: met |
| failed writes, in 420 planned restarts | 0 | met |
| longest pause away from power losses | 1.5 s, against 0.78 at rest; 1.8 s as the read-back began | 25 ms: **missed** |
| longest pause after a power loss | 1.0 to 2.1 s, above 1.5 in 6 events of 14; and once 12.5 s | 1.5 s: **missed** |
| elections | 374; we cannot tell whether all were due to the power losses | |
| time for a host forward, median and longest | 124 and 369 s; 93 and 209 s the second time | 300 s for twice the data: **missed** by the slowest |
| time for a host back | 28 and 49 s | 30 s for twice the data: **missed** |
| time in all | forward 28 min: a canary, and five waves of 265 to 370 s. Back 79 s, forward again 211 s, commit 26 s | |

**The ratios flatter us.** At rest p50 was 41 ms and p99 171, against 10 and 65 on sixty machines, though a host's process used no more of its core. The sixty were already at their
processor quota, most of it spent on carrying packets, and here each machine has twice the peers and the least round trip was 3 ms, not 1. A tail like that would hide a rollout that added tens of milliseconds.

**The pause of 12.5 s** held one group, whose preferred leader lost power while another of its hosts, restarted 14 s before, was still replaying its logs.
The other three were well. Our guess is that the replaying host won the election, and could answer only once it had reached that group: being unfit delays its campaign by just 80 ms, these machines
are slow to wake a link that was idle, and a leader that was behind did not hand over. `TestALeaderThatIsStillRestoringHandsOver` showed that such a leader stops its group, and since 9f3ca1d it hands over.
The logs do not say who led, and the run was not repeated, so that this was the cause is not confirmed.

**A wave lasts as long as its slowest machine.** Nine hosts in ten were done in 206 s. The slowest were also slow to replay their logs, 26 to 48 s against about 24.

The fill was a closed loop that saturated the hosts. By its end they had counted 137 campaigns after a timeout, and while it ran `status` called up to 11 of them down, for answering later than 1 s.

## What the hosts used

| step | seconds | runs | cores | memory, MB | disk, MB | all disks, GB | peers | open files | messages/s | sent, kB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| rest:40 | 40 | 1 | 0.19 / 0.23 | 1,483 / 1,725 | 2,545 / 3,274 | 769.8 | 101 / 114 | 366 / 554 | 2,139 / 3,109 | 320 / 656 |
| forward | 1667 | 1 | 0.21 / 0.59 | 1,678 / 2,042 | 5,484 / 6,281 | 1,654.0 | 59 / 113 | 384 / 654 | 2,199 / 4,663 | 272 / 800 |
| rest:20 | 20 | 1 | 0.22 / 0.27 | 1,742 / 1,913 | 5,488 / 6,285 | 1,656.4 | 55 / 67 | 404 / 601 | 2,134 / 3,097 | 132 / 404 |
| back-wave | 28 | 1 | 0.22 / 0.49 | 1,742 / 1,913 | 5,498 / 6,290 | 1,653.5 | 54 / 69 | 403 / 596 | 2,137 / 3,471 | 134 / 394 |
| back-wave | 51 | 1 | 0.22 / 0.56 | 1,728 / 1,913 | 5,466 / 6,316 | 1,503.6 | 60 / 89 | 416 / 620 | 2,232 / 3,488 | 195 / 686 |
| forward | 211 | 1 | 0.22 / 0.58 | 1,767 / 1,933 | 5,596 / 6,402 | 1,687.8 | 64 / 93 | 432 / 648 | 2,175 / 3,798 | 140 / 567 |
| commit | 26 | 1 | 0.22 / 0.53 | 1,775 / 1,952 | 5,601 / 6,403 | 1,688.6 | 65 / 93 | 388 / 754 | 2,117 / 3,438 | 133 / 397 |
| rest:20 | 20 | 1 | 0.22 / 0.27 | 1,763 / 1,952 | 2,706 / 3,012 | 814.0 | 65 / 93 | 374 / 751 | 2,115 / 3,374 | 132 / 394 |

After the commit, `du` found 815 GB on all disks together, and at most 3.0 GB on one. With mirrors the peak was 1.69 TB. The run took 291 core-hours, 64 of them waiting for the machines to start.
