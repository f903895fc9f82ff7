# Sixty one-core machines, with faults

Sixty hosts in five zones, 400 groups of five, and 15,000 writes and 3,750 reads a second with Zipf keys, from two four-core
generators. Commit bdda648, disks capped at 100 MiB/s, no TLS. [scale.md](scale.md) describes the machines, the scripts and the tables.
It was run once. A [later run](#the-rehearsal-with-25-gb-a-host) has fewer faults, and much more data.

**The fleet went forward, back, forward and through the commit during 24,000 unclean replica restarts and a blackout. Of 22.3 million
answers in the two passes, none was wrong and no request failed. No write was lost or doubled.**

```sh
cluster-file.sh sixty 400 $ADDRESSES >$CLUSTER
host.sh $ID start                                                   # on each host's machine
usage.py sample $CLUSTER 5 >$RESULTS/samples.jsonl &                # operator
drive.sh healthy; load.sh ballast ballast 300; load.sh await ballast    # each generator

load.sh traffic calm 7500 --watch-every 1s; load.sh await calm      # each generator; then cap the disks
drive.sh rest:20 forward rest:12 back-wave forward back             # operator
load.sh stop calm                                                   # each generator

load.sh traffic faults 7500 --watch-every 1s; load.sh await faults  # each generator
drive.sh forward back forward commit                                # operator, during the faults below
host.sh $ID reboot start                                            # on a machine whose power was cut
load.sh stop faults; load.sh stop ballast                           # each generator
afloat bench merge */faults.json --plot faults.svg
```

## First, without faults

![Latency over a calm rollout, forward and back](../results/scale/sixty-calm.svg)

```
           phase  seconds   writes      p50       p99     p99.9  touched p99  touched p99.9  longest pause  read p99  elections  failed  late p99
    rest v1/flat     42.1   631397  4.22 ms  44.48 ms  66.75 ms            -              -         280 ms  44.64 ms          0       0   0.25 ms
         forward    153.0  2294428  4.46 ms  45.79 ms  70.40 ms     47.58 ms       72.19 ms         949 ms  45.34 ms          0       0   0.24 ms
  rest v2/pebble     12.0   179780  5.28 ms  47.81 ms  74.56 ms            -              -         291 ms  45.98 ms          0       0   0.33 ms
            back    101.0  1514787  4.68 ms  47.42 ms  71.36 ms     49.38 ms       72.64 ms         764 ms  46.62 ms          0       0   0.26 ms
             all    308.1  4620392  4.53 ms  46.24 ms  70.59 ms     48.32 ms       72.45 ms         949 ms  45.73 ms          0       0   0.25 ms

All 6097036 answers were right, and all 320200 keys written were read back.
```

| | measured | target |
|---|---|---|
| touched p99, forward and back | 47.6 and 49.4 ms against 44.5 at rest: 1.07x, 1.11x | 1.5x: met |
| touched p99.9 | 72.2 and 72.6 ms against 66.8: 1.08x, 1.09x | 3x: met |
| p99 while dual-writing | 47.8 ms: 1.07x | 1.2x: met |
| failed writes, and elections, in 122 planned restarts | 0, 0 | met |
| longest pause | 949 and 764 ms, against 280 at rest | 25 ms: **missed** |
| time for a host, median and longest | forward 12 and 33 s; back 9 and 22 s | |
| time in all, a canary and five waves | forward 141 s; back 91 s | |

**The ratios flatter us.** A p99 of 44 ms at rest is high, and would hide a rollout that added several milliseconds. Reads had the same
tail, and the machines were at 96% of their processors as seen from outside, of which a host's process was a fifth.
The two long pauses each lasted through one second of the run and came at no restart. We did not find their cause. Later runs showed pauses like them when a host
was given leadership while it still replayed its log, which is [fixed](../../journal/testing/scale-runs.md); we cannot show that these two were the same.

## Then, with faults

Every 2.5 to 7.5 s after the last had ended, one of these was drawn at random, but for half a minute before the blackout:

| fault | for | times |
|---|---|---|
| a zone of 12 machines loses power and its unsynced writes, and reboots | 2 s | 55 |
| all 60 do, during the second `forward` | 1 s | 1 |
| a zone's processes are frozen | 3 s | 16 |
| one host is frozen | 3 s | 5 |
| two zones are cut off from the other three | 3 s | 4 |
| what one zone sends to the others is lost | 3 s | 6 |

That is 720 unclean starts of a host, and 24,000 of a replica, leaving out the directory's.

![Latency over a rollout with faults](../results/scale/sixty-faults.svg)

```
           phase  seconds    writes      p50       p99     p99.9  touched p99  touched p99.9  longest pause  read p99  elections  failed  late p99
    rest v1/flat     18.0    262794  4.10 ms  46.24 ms  66.24 ms            -              -         147 ms  44.67 ms          0       0   0.23 ms
         forward    504.4   7582515  5.98 ms    626 ms   3398 ms       555 ms        2953 ms        5578 ms    593 ms       4949       0   0.23 ms
       host down      6.1     74348  8.05 ms   4477 ms   5059 ms      4481 ms        5059 ms        5557 ms   3752 ms        462       0   5.65 ms
            back    107.0   1606187  5.64 ms    251 ms    816 ms       367 ms         859 ms        1667 ms    250 ms        896       0   0.21 ms
          commit     78.5   1177724  6.70 ms    532 ms    996 ms       804 ms        1055 ms        2067 ms    514 ms        756       0   0.25 ms
  rest v2/pebble    132.3   1981973  5.12 ms  53.63 ms  74.75 ms            -              -         262 ms  51.49 ms          0       0   0.24 ms
             all    846.2  12685541  5.78 ms    534 ms   3291 ms       643 ms        3416 ms        5578 ms    516 ms       7063       0   0.24 ms

The fleet's state could not be had 1 times, so some requests may be in the wrong phase.

All 16236304 answers were right, and all 382110 keys written were read back.
```

The 9,154 values of ballast, stored before the first pass, were read back at the end too. Each pass checks its own keys.

- **Pauses.** After the blackout the last group served 5.6 s after it had stopped, with no help from an operator. A zone's loss usually cost
  0.8 to 1.2 s. Besides the blackout, nine seconds had a pause above the target of 1.5 s, of up to 3.1 s. Two of the three longest came as a wave
  was restarting one zone and another lost power; we did not trace the rest.
- **The driver halted four times**, three of them after 30 s in which it never found all of a host's groups whole at once, and the script ran it again. With faults, a host took
  25 to 30 s forward and 10 s back, at the median.
- **One fault was not planned.** After a one-way partition, the network did not restore the links between host 48 and one zone for nearly four minutes.
  The commit needs every voter's promise, so it halted on 11 groups and named those hosts. The second run got through, and `status` was healthy once the links were back.

## What the hosts used

The first six rows are the calm pass.

| step | seconds | runs | cores | memory, MB | disk, MB | all disks, GB | peers | open files | messages/s | sent, kB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| rest:20 | 20 | 1 | 0.19 / 0.23 | 137 / 280 | 62 / 88 | 3.9 | 45 / 48 | 149 / 195 | 2,695 / 4,328 | 363 / 686 |
| forward | 141 | 1 | 0.21 / 0.43 | 249 / 330 | 186 / 234 | 11.5 | 37 / 48 | 117 / 186 | 2,770 / 4,701 | 307 / 737 |
| rest:12 | 12 | 1 | 0.22 / 0.26 | 301 / 333 | 190 / 249 | 11.6 | 37 / 44 | 114 / 159 | 2,621 / 4,295 | 136 / 337 |
| back-wave | 9 | 1 |   | 303 / 335 | 193 / 244 | 11.7 | 37 / 44 | 115 / 163 | | |
| forward | 12 | 1 | 0.22 / 0.31 | 304 / 335 | 201 / 248 | 12.1 | 37 / 44 | 116 / 164 | 2,694 / 4,421 | 138 / 346 |
| back | 91 | 1 | 0.21 / 0.36 | 280 / 369 | 225 / 278 | 13.6 | 38 / 45 | 113 / 170 | 2,790 / 4,832 | 341 / 759 |
| forward | 243 | 3 | 0.21 / 0.51 | 216 / 346 | 302 / 393 | 18.5 | 39 / 46 | 126 / 209 | 2,766 / 5,472 | 328 / 1,064 |
| back | 106 | 1 | 0.22 / 0.51 | 283 / 353 | 314 / 405 | 19.3 | 39 / 46 | 126 / 199 | 2,790 / 5,337 | 315 / 1,160 |
| forward | 268 | 2 | 0.22 / 0.69 | 264 / 368 | 436 / 591 | 26.0 | 38 / 46 | 130 / 212 | 2,803 / 10,515 | 331 / 3,136 |
| commit | 80 | 2 | 0.22 / 0.54 | 321 / 372 | 459 / 644 | 27.9 | 40 / 46 | 158 / 228 | 2,706 / 4,840 | 161 / 484 |

After the commit, `du` found 16.1 GB on all disks together, and at most 375 MB on one. That is far from 5 GB a host.

## The rehearsal, with 2.5 GB a host

The same fleet and load, on commit 7d10005, with the [script and faults of the largest run](scale-4-three-hundred-machines.md#the-commands). A rack was three machines here.
Twenty-one machines lost power, in 13 events. **No answer was wrong, no request failed, and the driver never halted.** Its `--patience` was 2 minutes, not the default 30 s.

![Latency over the rehearsal](../results/scale/sixty-rehearsal.svg)

```
           phase  seconds    writes       p50       p99     p99.9  touched p99  touched p99.9  longest pause  read p99  elections  failed  late p99
    rest v1/flat     55.0    825622   9.65 ms  65.15 ms    113 ms            -              -         304 ms  65.44 ms          0       0   0.46 ms
         forward    924.5  13864589  14.00 ms  75.71 ms    126 ms     77.69 ms         130 ms        1209 ms  71.17 ms         77       0   0.35 ms
  rest v2/pebble     87.4   1311496  13.79 ms  71.49 ms  98.81 ms            -              -         188 ms  68.42 ms          0       0   0.39 ms
            back     55.5    832744  15.80 ms  80.13 ms    684 ms     86.27 ms         869 ms        1192 ms  73.53 ms         34       0   0.41 ms
          commit     25.1    376416  15.20 ms  78.02 ms    366 ms       787 ms        1104 ms        1164 ms  73.41 ms          7       0   0.40 ms
             all   1147.6  17210867  13.85 ms  75.26 ms    127 ms     78.14 ms         137 ms        1209 ms  70.91 ms        118       0   0.36 ms

All 21908120 answers were right, and all 390989 keys written were read back.
```

| step | seconds | runs | cores | memory, MB | disk, MB | all disks, GB | peers | open files | messages/s | sent, kB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| rest:40 | 40 | 1 | 0.21 / 0.23 | 1,467 / 1,712 | 2,487 / 2,637 | 149.6 | 45 / 48 | 180 / 215 | 2,285 / 3,794 | 334 / 715 |
| forward | 777 | 1 | 0.22 / 0.60 | 1,528 / 1,837 | 5,112 / 5,318 | 307.2 | 37 / 48 | 187 / 384 | 2,354 / 4,370 | 306 / 1,003 |
| rest:20 | 20 | 1 | 0.22 / 0.25 | 1,743 / 1,845 | 5,117 / 5,321 | 307.5 | 36 / 43 | 332 / 382 | 2,245 / 3,783 | 139 / 372 |
| back-wave | 34 | 1 | 0.23 / 0.56 | 1,738 / 1,846 | 5,134 / 5,343 | 306.2 | 37 / 44 | 334 / 389 | 2,319 / 3,768 | 182 / 474 |
| forward | 140 | 1 | 0.23 / 0.59 | 1,747 / 1,852 | 5,179 / 5,494 | 311.8 | 36 / 42 | 335 / 389 | 2,289 / 4,187 | 146 / 430 |
| commit | 24 | 1 | 0.23 / 0.49 | 1,746 / 1,838 | 5,206 / 5,530 | 310.7 | 37 / 42 | 318 / 406 | 2,228 / 3,408 | 140 / 379 |
| rest:20 | 21 | 1 | 0.22 / 0.27 | 1,741 / 1,840 | 2,543 / 2,693 | 152.6 | 36 / 42 | 278 / 352 | 2,241 / 3,557 | 136 / 373 |

The 210,570 values of ballast were read back too, and `du` found 153 GB after the commit. A host took 94 s forward at the median and 187 s at most, and 25 and 33 s back.
A power loss paused a group for at most 1.21 s. Away from those, the longest pause was 276 ms forward and 474 ms back, against 304 ms at rest.
The way back lasted 55 s and had two of the events, which make its p99.9.

This was the second try. We stopped the first (a941493, 2.85 GB a host) in its fourth wave, to fix pauses of up to 1.5 s that followed each wave's restarts, and because
its waves were too long for the largest run's budget. Its 11.5 million answers were right, no request failed, and every key was read back.
