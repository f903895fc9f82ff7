# Each cell goes at its own pace

**Decision.** Once the canary has passed, and without a soak, a host waits only for its peers of earlier waves. At first a wave only left its slowest tenth behind, which the first sections describe. [The last ones](#no-wave-waits-at-all) say what replaced that.
**Holds:** yes.
**Code:** `fleet/crew.go`.

## The problem

On thirty machines of one core, of whose time the hypervisor took up to 70%, the steps of a host of 2.75 GB took these seconds, from 4e5f285d to 7998b790.

| | snapshots | catching up | copying | verifying | comparing |
|---|---|---|---|---|---|
| the median of seven hosts | 18 | 23 | 8 | 75 | 21 |
| the slowest machine | 121 | 82 | 41 | 230 | 38 |

[Verifying is gone](one-reading-of-a-large-host.md), and snapshots are taken a wave ahead. That leaves 52 s and 161. One machine in thirty was that slow, so each wave of 120 has several.
Five such waves then take over 800 s, in two thirds of which nearly all hosts wait. But a cell shares no group with any other. One with a slow machine needs 161 + 4 × 52 = 369 s.

## Options

| option | verdict |
|---|---|
| No waves: each host begins when its earlier peers are done | The least time. But the checks between waves, for crashes, deaths and worse service, would have no place, and a build could reach a whole cell when few hosts had run it. |
| Move a straggler's peers to the wave after the next | It needs no waiting turns, but a slow cell loses a whole wave for being a second late. |
| **Leave a tenth behind, and let their peers wait for them** | Chosen. The checks between waves stay, and have nine tenths of a wave to judge. |

## Why it is safe

The rule was never that one zone is in hand, but that no two hosts in hand share a group. A host is claimed in the directory only once every peer of an earlier wave has ended its turn, with its comparison. Each still checks by itself that it can be spared.
A failure or a pause stops the stragglers as it does the hosts of one wave. If a host dies, all turns end before the waves are planned anew. A driver that takes over keeps the begun waves in their order, so a straggler still goes before its peers.
A soak is the operator's wish to see a whole wave at work, so it leaves none behind. Nor does a wave of under ten hosts, going back, or a rolling restart.

## With it

- A host compares two large groups at a time. On those machines one comparison after another took 15 s for 2.4 s of hashing, with a fifth of the core idle, since each waits for the slowest of five hosts. On one core all hashing shares the same slices, so a write waits no longer.
- A chunk of a snapshot that is not cached is read past the page cache (`disk.ForOneReading`). `pread` was 3.2 s of the 7.7 that the restores took in a profile of 20 s there.
  On the full host of [the other entry](one-reading-of-a-large-host.md), the kernel's time for 100 MB of restore fell from 0.17 s to 0.09, and the restart took 14 and 20 s in place of 17. Comparing took 3 and 5 s there, as before, since its peers are quick.

With only the second reading gone, the thirty machines went forward in 566 s. Half of a wave was done after 55 s, and its last host after 60 to 122. Their waves have six hosts, and so leave none behind.

## No wave waits at all

A wave of six leaves nobody behind, so the run of thirty gained nothing. Two of its waves ended with a host that had lost a third of its time. At 600 hosts, nine tenths of each wave still waited for the slowest of them.

The next wave is now claimed as soon as any later host has no unfinished peer. That is the first option above, and its two objections are met like this:

- **The checks between waves** belong to the turns. Each host first looks for crashes among all that were rolled, as it did within a wave. One that has waited for a peer also ends the period of the check for worse service, if that is due.
- **A build can reach a whole cell early.** That stays true. But the canary has passed by then, and each group is compared at each of its hosts' turns, whatever the other cells do. An operator who wants to see a whole zone at work has `--soak`.
  That argument was wrong, since [a quiet canary proves little](../bugs/fleet/speed-1-quiet-cells-outran-the-comparison.md). A wave with some group's first new replica now leaves only a tenth behind.

It now also holds for going back and for a rolling restart. A wave still ends before the next if it has a canary, or a host on which a program has failed or was caught, and with `--limit 1` or `--hosts`. While a dead host waits to be replaced, waves do not overlap either, since replicas move only between them.

Two things had to change for a rerun. A host that has failed stays in the claim, where another cell's heartbeat would have dropped it. And the hosts that were in hand go first by themselves, and not with the rest of their zones: after two interruptions, a zone can hold an untouched peer of a host that is half done.
I first let any free host open the next wave. A spare has no peers, so all waves were claimed at once, and status showed the last from the start.

## Each change alone

Fifteen real hosts of this tree's v1, in five cells of three, with 60 MB of values each and 600 requests a second. The stores were in memory, and the hosts shared three cores of a machine whose load was 150 to 900. Hosts 1 and 8 ran for 8 ms in every 58 (`limits/starve.py`).
The driver had a switch for each change, and the five took turns, three times. No answer was wrong. These are seconds.

| forward | the canary is done | half of the hosts | all |
|---|---|---|---|
| none | 22.6, 21.9, 16.2 | 27.6, 27.9, 23.0 | 37.4, 37.5, 33.7 |
| cells at their own pace | 23.5, 17.7, 19.9 | 27.9, 23.1, 24.3 | 38.5, 31.7, 34.1 |
| [snapshots from the start](snapshots-beside-the-canary.md) | 20.1, 18.5, 17.6 | 24.3, 24.2, 23.7 | 32.1, 32.6, 32.4 |
| the first to finish is the canary | 7.5, 9.5, 8.3 | 23.6, 22.0, 22.8 | 32.5, 30.9, 31.6 |
| all three | 9.1, 9.5, 8.0 | 17.1, 18.7, 16.2 | 27.4, 25.6, 26.4 |

The canary's own time varies by 7 s, so compare what comes after it: 16.0 s with none, 14.4 with the pace, and 13.6 with the snapshots. Those two gains are near the noise.
The pace cannot gain much by itself here, since only one slow host is left after the canary, and its cell needs all that time. Together they gain more once the slow canary has joined a wave: 23.2 s became 17.6.

With the real 0.1.0 and 0.0.6 as the old release, the same fleet went forward in 25.8 and 29.4 s, back in 14.2 and 15.2, forward again in 21.1 and 22.0, and then committed. Each ran once, with every answer right.
Going back and forward again, the slow host stayed the canary. There were no snapshots to judge it by, and it had not made the 1,000 syncs that the plan asks for.

## The steps of a turn

These are the median host's seconds going forward, on three hosts with a core and 250 MB each, in three rollouts.

| checking | draining | restarting | catching up | copying |
|---|---|---|---|---|
| 0.00 to 0.03 | 0.11 to 0.16 | 0.09 to 0.10 | 0.28 to 0.79 | 0.33 to 0.38 |

No step has a fixed sleep but the canary's two seconds, which are a promise. A poll comes after an eighth of the time waited so far, and after at most 1 s, or 0.25 s for a store. So a turn of 35 s loses about a second.
Polling four times as often would win under a second of that, and cost a loading host reports on its one core. It was not built.

## What a rollout adds to p99

Those three hosts took 1,500 requests a second, while each part of a turn was run by itself, three times in turn. These are the p99 of writes in ms. The machine's load was about 300.

| at rest | status polled | leaderships moved | all groups hashed, again and again | a rolling restart | forward | back |
|---|---|---|---|---|---|---|
| 7.2 | 6.8, 6.4, 5.9 | 45.1, 6.1, 6.7 | 9.2, 11.0, 10.2 | 7.8, 13.1, 8.4 | 6.8, 7.2, 19.5 | 7.7, 11.8, 14.1 |

The controller's polls add nothing, and nor do transfers, but for one run. Hashing adds about 40%, and a restart 10 to 80%. Both are unpaced, so the core is full while they last.
An earlier run, whose driver shared the generator's core at the same priority, had 18 ms for hashing and 16 for restarts. So some of the excess on one machine is the measurement's own. Five hosts on three cores had 1.4 times the p99 at rest going forward, and 1.6 going back.
**The aim of 1.25 is not met.** Pacing the hashes would lengthen every turn, and was not tried. Runs that differ by a factor of three cannot show a gain of that size, so that needs quiet machines.
