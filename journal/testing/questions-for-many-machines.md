# Two questions for real machines

Both [have now been run](../results/where-the-time-goes.md), for 36 and 789 core-hours. The scripts are in `test/scripts/fleet`, and [the earlier run](full-size.md) says what went wrong then.

## First: what is a rollout's p99 beside the floor's, when each host has a disk and a core of its own?

One machine cannot say, since its hosts share one disk's syncs and a copy on one slows all. The last answer, on 30 machines, was 12 ms for the floor, 26 at rest and 50 to 56 in the worst 10 s.
The aims are 1.5 times the floor at rest, and twice in the worst 10 s. Cells share no group, so more machines would add only the worst of more cells. Thirty is the least that loads one generator as the full run does.

The stages are those of `FAULTS=none one-machine.sh`: floor, found, fill, traffic, forward, commit and read-back. Every answer is checked.

| run | machines | cores | minutes | core-hours |
|---|---|---|---|---|
| the question | 30 hosts of one core, a generator of four, an operator of two | 36 | 30 | 18 |
| the same machines then rehearse the second question's faults: a power cut, a zone back and forward, and a blackout | the same | 36 | 12 | 7 |
| a check of each mend | 10 hosts, a generator, an operator | 16 | 25 | 7 |

## Second: does the code keep its promises with 600 hosts, 4,000 groups, 3 TB and 150,000 writes a second, through a rollout and a blackout with dead machines?

No single machine holds that. One carries [600 idle hosts](../results/wide.md), or five with this much data. Run it once, and only after the first question has passed.

| | machines | cores |
|---|---|---|
| hosts | 475, of which the first 125 have two cores and a second host | 600 |
| generators, an operator, a spare | 20, 1, 1 | 80, 6, 1 |
| all | 497 | 687 |

It takes 55 to 70 minutes, or 630 to 800 core-hours. The last one cost 614, of which 150 were lost to waiting and to repeats.

`cluster-file.sh` deals hosts to zones in turn. So give it the 475 addresses, and then the first 125 again: the two hosts of a machine then share a zone, and no cell.
Each host needs its own `RESULTS` and `STORES`. The second store does not fit the volume that loses unsynced writes, so the power cuts of hosts 476 to 600 are only kills and reboots.

Both runs also ask where the time goes. Each machine's disk, network and processor are measured first, so that each phase has a limit to stand beside, and each machine is sampled throughout.

## What the scripts can do

- Every stage has a time limit, and notes its exit status in `RESULTS/stages`. So each can be run in the background, and a hang is seen.
- They begin on the real v1 of 4e5f285d, if that is `BIN/afloat-v1`. The first rehearsal with it failed, since that build knows no `--spare`. The spare is now started only when a machine is lost.
- The blackout is a stage, and `blackout_s` is the time from the last host's start until every group has a leader. Requests may fail in that phase, and in no other.
- The hosts in `DEAD` stay dead. `rollout forward` refuses while a dead host has replicas, so the stage `evacuate` replaces those first, and the hosts stay in the fleet through the rollout, the commit and the blackout.

They were rehearsed unattended on four cores, with the stores in memory, 10 MB of values a host, and an eighth to a fifth of the load. So the latencies mean nothing.

| | hosts | answers | wrong | failed |
|---|---|---|---|---|
| the first question's stages | 30 | 135,740 | 0 | 0 |
| every stage, with one host dead throughout; all served 6 s after the blackout | 20 | 216,781 | 0 | 0 |

**Not rehearsed:** two hosts on one machine's address with separate disks, and the fill at full size with more than one cell.

## Before either: one full host

Does a host of 5 GB go forward, back and forward again in 120 s each, on one core, 4 GiB of memory and 8 GiB of disk? The last run took 90, 93 and 176 s. One machine can answer that, in about eight minutes:

```sh
make build && BIN=bin test/scripts/fleet/large-host.sh /var/tmp/large   # as root
```

It does: [25, 96 and 23 s](../design/one-reading-of-a-large-host.md), in a cell of three.

## What the first question changed in the plan for the second

Thirty machines gave no wrong answer, and nothing hung. Two of them were so starved that one held up the rollout for nine minutes, which 700 cores cannot wait for.
So the full run takes 5% more machines than it needs, loads them all with the floor, and leaves out those with the least idle time. The zone with the dead hosts has two-core machines, whose memory takes the replicas that move.
That is 720 cores for 65 minutes, or 780 core-hours.

## Third: does the code that is released pass the whole scenario, and what is its p99 beside the floor's?

The second question was answered with no: 39 writes failed, the commit was unfinished, a third of the large values were not read back, and the blackout had no dead machine. [What it showed is mended](../design/slow-hosts-in-rollouts.md).
There is no budget to ask it again, so this asks the same of each host, in a smaller fleet: the real v1 of 4e5f285d, 5 GB and 250 writes a second for each host, two dead hosts in the rollout, a rack's power cut,
a zone back and forward, the commit to its end, a blackout from which a further machine does not return, and every key read back.

One machine cannot say: thirty such hosts need 90 GB of memory, 200 GB of disk and a core each, and only real machines lose unsynced writes. Thirty is the least that will do. Fences, which let a fleet return from a blackout
past dead hosts, begin at 15 hosts. A canary is changed only in waves of four others, so from 25. And thirty can be compared with the run before.

| | machines | cores | minutes | core-hours |
|---|---|---|---|---|
| hosts that hold replicas; dead hosts; left out | 30; 2; 2 | 30; 2; 2 | 50; 6; 3 | 25.3 |
| generators; left out | 2; 1 | 8; 4 | 50; 3 | 6.9 |
| operator | 1 | 2 | 50 | 1.7 |
| all | 38 | 48 | | 34, of 174 that are left |

Every machine is first tried for 12 s with short bursts of work. The four most starved hosts and the most starved generator are left out, and two of those four become the dead hosts. The floor runs on the thirty that remain.

[It passed, and missed the aims for latency](../results/where-the-time-goes.md#the-releases-code-on-thirty-hosts). It took 39 minutes and 24 core-hours, since one generator was enough.

## Fourth: at rest on one busy core, is it better to batch steadily, and what should a host measure to decide that?

At 250 writes a second for each host, Afloat takes 25 to 31% of a rented core where the floor takes 6, and its p99 is 2.9 times the floor's. On one large machine, steady batching saves 45% of the processor time and triples p99.
That machine cannot say what happens where a packet costs the host's own core tens of microseconds, and a write waits for five schedulers. Two cells are the least that show whether an answer depends on the machines.

The hosts change their rule together every 16 s, so that all rules meet the same noise, three times each. The floor runs before and after. Some hosts are profiled with the kernel's symbols.

| run | machines | cores | minutes | core-hours |
|---|---|---|---|---|
| the rules, and what each host measures under them | 10 hosts of one core, a generator of two, an operator of one | 13 | 20 | 4.5 |
| the chosen rule and the cuts, beside 0.1.0 and the floor | the same | 13 | 20 | 4.5 |
