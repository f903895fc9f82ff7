# Tallowfield's fleet at full size

**Decision.** Run the main job on 600 one-core machines, after a rehearsal on 30.
**It ran on 480,** since no more than 500 machines could be had. [The results](../results/scale.md).
**Code.** `test/scripts/fleet`, `bench/cellfloor`.

## The question

Does a rollout keep its promises with 600 hosts, 4,000 groups, 5 GB a host and 150,000 writes a second, and at what p99 beside the floor's?

One 32-core machine cannot say. It carries about 400 idle hosts, or ten with this much data. The largest run so far had 300 machines, half the data on each, and code that has since been replaced.
Three things depend on the number of machines: a wave lasts as long as the slowest of 120 hosts, the driver and the directory serve all 600, and the tail is that of the worst of 120 cells.

The rehearsal has a question of its own: does a host of 5 GB get through every step on one core, 4 GiB of memory and 8 GiB of disk, and what causes each pause above 250 ms?
Comparing has never run at that size. Cells share no group, so a few can answer that. One generator loads 30 hosts in the full run, so 30 is the least that also tries a generator at its real load.

## The expected cost

| run | machines | cores | minutes | core-hours |
|---|---|---|---|---|
| rehearsal | 30 hosts, a spare, a generator, an operator | 36 | 45 | 27 |
| a check of what the rehearsal makes us mend | 10 hosts, a spare, a generator, an operator | 14 | 40 | 10 each time |
| full size | 600 hosts, a spare, 20 generators, an operator | 685 | 50 to 65 | 570 to 740 |

## What each attempt cost

| attempt | outcome | core-hours |
|---|---|---|
| rehearsal, first fill | My script forgot that five hosts hold each value, and offered each 12 GB. The kernel killed hosts for want of memory, up to ten times each. The small run on one machine had shown it, as 3.5 GB stored for 0.4 of values, and I took that for reserves. | 6 |
| rehearsal, with the two trials below | passed | 22 |
| 622 machines | refused at once: no cluster of more than 500 was available | 0 |
| 498 machines: the start, the floor, the founding | Two generators' machines were starved, so I replaced them and measured the floor again. That cost 34, and gained little: another generator was starved by then. | 123 |
| the fill | It [collapsed](../design/client-recovery.md#large-writes-to-a-busy-host), and was begun again twice. About 50 were lost. | 112 |
| the traffic, to the read-back | For seven minutes I waited for a healthy fleet without looking, while the provider had lost a machine. That cost 65. | 379 |

## The rehearsal

Thirty hosts began on the real v1 of f88932a2, with 2.4 GB of values and 4.4 GB stored each, and rolled to 388e0553. They went through every step. Of 11.5 million answers none was wrong, and no request failed.

| | p50, ms | p99 | worst 10 s | longest pause |
|---|---|---|---|---|
| floor | 6.9 | 12.0 | 13.6 | 41 |
| at rest on v1 | 11.3 | 25.6 | 33.8 | 192 |
| forward | 12.0 | 37.9 | 50.2 | 258 |
| power cuts: two machines, and a rack of three | 12.5 | 35.8 | 88.1 | 275 |
| a zone back | 12.3 | 32.3 | 43.0 | 240 |
| forward again | 13.3 | 35.8 | 42.0 | 282 |
| `repair --dead` onto a spare, in 156 s | 12.5 | 30.7 | 71.7 | 238 |
| commit | 12.0 | 56.3 | 56.3 | 163 |
| at rest on v2 | 11.0 | 24.1 | 35.8 | 115 |

Measured from outside, the floor alone took 76% of the median machine's core, and a rollout 93%. Two programs that carry a machine's packets took more than the host did.
The slowest host took 111 s, of which 76 were its snapshots and 12 its comparison. That led to [snapshots a whole wave ahead](../design/snapshots-ahead.md#a-whole-wave-ahead).

Seven pauses were above 250 ms, and none above 282. Two were those of a cell that had just lost a machine. One came with a stall of a host's process, and one with a stall of the network.
**Three have no recorded cause.** They and the network's were all in one cell, two of whose machines lost 165 s each to the hypervisor. So the probe now records stolen time and TCP's timeouts too.

**Wrong guesses.** I expected the unpaced hash of a comparison to need pacing. It took 9 to 15 s a host, and p99 was no higher then than during snapshots. I also expected more values to mean more stored bytes.
But snapshots follow the log, so a host is near 1.8 times its values only just before they fall due. With 2.75 GB of values, hosts stored less than these did with 2.4.

**Batching, on 15 more hosts** without data, in runs of 31 s. The machines were noisy, and these runs include the seconds that the batcher takes to begin.

| period | p50, ms | p99 |
|---|---|---|
| as 388e0553 chooses | 11.3, 9.8 | 35, 31 |
| as bdbd48b3 chooses | 11.7, 11.2 | 32, 30 |
| held at 8 ms | 14.6 to 15.2 | 23 to 25, in four runs |
| held at 10 ms; at 12 | 17.7; 19.8 | 60, 53; 73 |
| each new period may sync at once: as it chooses; held at 8 ms; at 6 | 9.9; 14.9, 15.1; 12.1 | 26; 23, 23; 20 |

So a period that is held beats one that comes and goes, and none reaches 1.5 times the floor. The last row tried my guess that syncs drift out of step with the periods. It changed nothing at 8 ms, and was not committed.

Ten of those hosts then took 2.75 GB of values each on the build of the full run, de075b95, and rolled through three waves.

## The full run

- **The fill** is the one place where size changed behaviour. A closed loop sends all its writes to the slowest of 96 cells, and the client's resends then drowned that cell. The rest of the fill, and the reading of those values, used a patched generator.
  The generators of the earlier passes were killed, so their reads are not counted. Every value was written again afterwards, and read back.
- **Three machines were lost unplanned,** one just after the rack's power cut, and two together five minutes later. The provider says only that such a machine was taken back or ran out of memory. Their hosts had 2.9 to 3.0 GB resident, as the others did.
  They took the place of the machine that I was going to destroy. I noted that phase's beginning by hand, at the first one's last sample.
- **Automatic repair passed over the idle spare,** which was in another zone. It spread the 34 replicas over hosts of the dead one's zone, as it is meant to. Four of those then had 41 replicas and 3.62 to 3.66 GB resident, on machines with 3.88 GB to give. That is little slack.
- **The other two were replaced** by empty machines, which were accepted, refilled on v1, and rolled forward with the zone that had gone back.

- **Three more were lost** while the zone went forward again. The driver halted, as it should. I noted that step by hand, repaired the fleet, and ran the driver again. The record counts those seconds as the rollout's, and as without faults. The last measurement at rest was cut to 15 s.
- **Going forward again is slower than the first time:** 108 s for the median host, against 44. One reason is that a first wave has no wave before it in which to take its snapshots.
- **The directory's cell had the most long pauses,** 136 of 1,177, though another cell had 119. It also lost power twice. Whether serving the directory is a cause was not traced.
- **The fill in the scripts is now simpler** than the one that ran: it writes every value twice. It has run only at a small size.
- The raw reports are too large for the repository. The steps (`docs/results/scale/480-hosts-steps.tsv` in commit ba9a1e0c) and the long pauses (`docs/results/scale/480-hosts-pauses.tsv` in commit ba9a1e0c) are kept.

All the attempts cost 642 core-hours. The run leaves no question for 1,000 machines. It leaves one for quieter ones: on these, much of the tail is the hypervisor's.
