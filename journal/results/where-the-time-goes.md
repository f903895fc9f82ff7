# Where the time goes

The main job on rented virtual machines of one core each. Their traffic goes through tunnels that use that core, their processors differ by up to a factor of two, and the hypervisor withholds from none to 70% of one.
**So compare a figure only with others of its own run.** [`where.py`](../../test/scripts/fleet/where.py) makes the tables from samples that each machine takes every 2 s.

## After the work on speed, on thirty hosts

**Two fleets, each of thirty hosts with 200 groups, 151 GB and 7,500 writes a second, rolled to fc543758 with two more hosts dead. One began on the real v1 of 23a0a9ec, and one on this tree's. In each, a rack of four lost power, a zone went back and forward, the commit ended, and all lost power with those two still dead.
Of 28.4 million answers none was wrong, every key was read back, no request failed outside the blackout, and no pause exceeded 0.72 s. So both passed.**

[The question](../testing/questions-for-many-machines.md#fifth-which-of-the-gains-in-a-rollouts-speed-hold-when-each-host-has-one-busy-core) was asked once, for 43 core-hours. No machine was left out, and no step was repeated. [All tables](thirty-hosts-tables.md) are as `report.py` made them.
The column for 0.1.0 is [an earlier run](#the-releases-code-on-thirty-hosts), from 0.0.6, on other machines, without the four slowest. The limits are counted as there. A rollout's seconds run from its first host's first step.

| | limit | 0.1.0 | aim | from the real 0.1.0 | from this tree's v1 |
|---|---|---|---|---|---|
| forward, s | 19 | 499 | 200 | 469, **missed** | 264, **missed** |
| a zone back, s | 1.8 | 277 | 70 | 100, **missed** | 68 |
| that zone forward again, s | 1.8 | 187 | 70 | 73, **missed** | 55 |
| commit, s | 1.8 | 214 | 30 | 78, **missed** | 51, **missed** |
| all groups serve after a blackout, s | 1.8 | 31 | 15 | 13 | 15 |
| the floor's p99, ms | | 19 | | 43 | 25 |
| p99 at rest over the floor's: on v1, mirrored, committed | 1 | 2.9, 2.2, 3.1 | 2 | 3.3 on 0.1.0's code, 1.2, 1.3 | 1.2, 1.8, 2.0 |
| p99 of the worst 10 s, over the floor's | 1 | 8.2 | 3 | 8.4, **missed**; 2.3 once no host ran 0.1.0 | 3.0 |
| a host's share of its core at rest, % | 6 | 25 to 31 | 12 | 24 on 0.1.0's code, 25, 23; **missed** | 19, 23, 21; **missed** |

The ratios of p99 are rough. Each floor was measured once, for a minute, and on ten machines [it drifted from 19 to 56 ms](../design/the-core-at-rest.md). The earlier blackout also lost a host for good, which these did not.

The last five columns below are percent of the hosts' cores until 90% had finished.

| phase | half | 90% | last | Afloat | sending | disk | stolen | idle |
|---|---|---|---|---|---|---|---|---|
| from 0.1.0: forward | 216 | 379 | 469 | 30 | 32 | 2 | 8 | 23 |
| back | 80 | 100 | 100 | 28 | 30 | 2 | 5 | 29 |
| forward again | 52 | 73 | 73 | 32 | 29 | 2 | 7 | 26 |
| commit | 57 | 63 | 77 | 29 | 29 | 2 | 7 | 29 |
| blackout, until a host has loaded | 23 | 61 | 177 | 37 | 27 | 4 | 9 | 20 |
| from this tree: forward | 135 | 189 | 264 | 28 | 27 | 3 | 8 | 29 |
| back | 64 | 68 | 68 | 28 | 27 | 3 | 7 | 30 |
| forward again | 39 | 55 | 55 | 29 | 26 | 2 | 8 | 29 |
| commit | 45 | 49 | 51 | 29 | 27 | 2 | 8 | 30 |
| blackout, until a host has loaded | 27 | 41 | 68 | 42 | 23 | 4 | 13 | 13 |

| the median host's step, s | 0.1.0 | from the real 0.1.0 | from this tree's v1 |
|---|---|---|---|
| the canary's whole turn | 126 | 75 | 53 |
| loading, going forward | 20 | 18 | 14 |
| comparing | 12 | 13 | 4 |
| reading for a switch back | 69 | 7 | 9 |
| loading, going back | 33 | 23 | 21 |

**Why the last ones were last.** Going forward they were slower machines. From 0.1.0, the last host had lost 21% of its time and loaded for 108 s, and another host took 92 s for its snapshots. From this tree, the last had lost 17%, and loaded for 45 s. The same host 25 ended the first fleet's commit and blackout.

**What each change gained alone** is in [fewer readings](../design/fewer-readings.md), [loading](../design/loading.md), [quick comparisons](../design/quick-comparisons.md), [stragglers](../design/stragglers.md#each-change-alone) and [the core at rest](../design/the-core-at-rest.md).

### What stands in the way of the aims

1. **Forward: five turns in a row, in the slowest cell.** A median turn is 25 s, so a cell of median machines is done about 150 s after the start. A cell cannot go faster than its slowest machine, since only one of its hosts may be out. Half of the hosts were done after 135 s, and the last tenth took 75.
2. **Loading is over half of a turn, and the core is then 3% idle.** Afloat gets 48% of the core meanwhile, and reads 173 MB/s. In a profile, restores were 52% of its samples, nearly all copying into fresh pages, reads and CRCs. Only a state machine that serves from its files avoids that.
3. **From 0.1.0, the old hosts' own work.** Their snapshots have no quick sum, they compare by SHA-256, they take snapshots at the old pace, and their p99 is 0.1.0's. A new build cannot change that.
4. **Commit: the slowest host, twice.** From this tree, all but 8 groups were compared within 16 s, the last group and the rehearsal took 19 s more, and the last host took 15 s to delete its mirror.
5. **The p99 on one machine.** The aim for the touched groups was 1.25 times that at rest. [It is 1.5 going forward and 1.8 going back](speed-beside-0.1.0.md), from restarts and unpaced reading and hashing. The p99 at rest has risen too.
6. **The core at rest.** [The cost is spread thin](../design/the-core-at-rest.md), and batching longer raises the median write, which is already 11 ms where the floor's is 6.

### What these runs do not show

- **They came before [two rules were taken back](../bugs/fleet/speed-1-quiet-cells-outran-the-comparison.md).** The canary is no longer the first host to have its snapshots, which it was from 0.1.0. And the first whole wave must now end before the next begins. That wave took 59 and 30 s, which bounds what the second rule can add going forward.
- Later changes to admission, and to the order in which replicas load, were not in them either.
- A zone goes back in two runs of the controller with `--soak`, so reading early had no part.
- They had no certificates, no capped disks and no kit. The load was not raised until the fleet fell behind.

## The release's code, on thirty hosts

**Thirty hosts with 200 groups, 148 GB and 7,500 writes a second rolled from the real v1 of 4e5f285d to e578f9a, with two more hosts dead. A rack of four lost power, a zone went back and forward, the commit ran to its end, and all lost power, after which one more host stayed dead.
Of 17.6 million answers none was wrong, all 450,647 keys were read back, and no request failed outside the blackout. So the run passed. It missed every aim for latency.**

[The question](../testing/questions-for-many-machines.md#third-does-the-code-that-is-released-pass-the-whole-scenario-and-what-is-its-p99-beside-the-floors) was asked once, for 24 core-hours. It is a twentieth of the full size, with the same data and load for each host, since the budget allowed no second run of 600.
[The record](fleet-30-of-0.1.0.json) and [the plot](fleet-30-of-0.1.0.svg) are as `report.py` made them. No step was repeated, and no host restarted unplanned. The driver had its defaults, but for `--limit 200`.

The median machine read 3,103 MB/s, wrote 2,184, hashed 1,585 and sent 106. V is a host's 2.75 GB of values. The limit gives the whole core to the phase, where the floor leaves 46% of it idle.
The last five columns are percent of the hosts' cores until 90% had finished, as [below](#full-size). Here a rollout's seconds run from its first host's first step.

| phase | s | limit | how it is counted | half | 90% | last | Afloat | sending | disk | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|---|---|
| start | 0.7 | 0.01 | read the program, sync once | 0.3 | 0.4 | 0.7 | | | | | |
| found | 1 | 0.01 | five round trips with a sync | 1 | 1 | 1 | 8 | 6 | 1 | 6 | 78 |
| fill | 240 | 52 | 2 V through each host's network | 236 | 237 | 237 | 36 | 27 | 6 | 9 | 16 |
| forward | 499 | 20 | five zones in turn: copy V, then read and hash both copies | 307 | 481 | 499 | 33 | 29 | 4 | 8 | 20 |
| a zone back | 277 | 1.7 | read and hash V | 223 | 277 | 277 | 32 | 30 | 4 | 10 | 16 |
| that zone forward | 187 | 1.7 | likewise | 139 | 187 | 187 | 34 | 29 | 4 | 13 | 12 |
| commit | 214 | 1.7 | hash V | 158 | 197 | 214 | 34 | 30 | 4 | 13 | 13 |
| blackout, until a host has loaded | 83 | 1.7 | read and hash V | 43 | 68 | 83 | 45 | 26 | 3 | 13 | 9 |
| read-back, by one generator | 33 | 5.2 | V / 5 through each host's network | | | 33 | 20 | 33 | 0 | 11 | 37 |

| writes, ms | p50 | p99 | p99 of the worst 10 s | longest pause |
|---|---|---|---|---|
| the floor, on the same machines | 6.5 | 19 | 24 | 131 |
| at rest on version 0.0.6 | 11.8 | 55 | 70 | 220 |
| going forward | 14.6 | 53 | 143 | 482 |
| the rack's power cut | 13.8 | 44 | 56 | 305 |
| a zone back | 14.6 | 50 | 84 | 400 |
| that zone forward | 16.1 | 74 | 156 | 529 |
| retiring a dead host | 16.9 | 88 | 113 | 950 |
| the commit | 14.6 | 59 | 131 | 896 |
| at rest after the commit | 10.8 | 58 | 76 | 351 |

| | aim | measured | |
|---|---|---|---|
| wrong or lost | none | none | met |
| failed writes, with one replica of a group down | none | none; 17,050 requests failed in the blackout | met |
| longest pause | 2 s | 0.95 s | met |
| longest pause with a fault | 0.5 s | 0.31 s for the rack's power cut; 0.95 s beside a starved host | **missed** |
| p99 at rest | 1.5 times the floor's 18.9 ms | 2.9 times on v1, 2.2 mirrored, 3.1 after the commit | **missed** |
| a rollout's worst 10 s | twice the floor's p99 | 8.2 times; 7.6 the first time forward | **missed** |
| forward | 10 min | 8 min 39 s | met |
| all serve after the blackout | 30 s | 31 s after the last host's start; those with all voters had leaders after 8 s | **missed** |

Our p99 is lower than in [the earlier run of thirty](#thirty-hosts), but the floor's has halved, so the ratios are worse. Going forward, p99 was no higher than at rest.

### Why the last ones were last

- **Forward: the canary's snapshots, then slower machines.** All waited 126 s for host 1, of which 93 were snapshots. The median host then took 20 s to load its state and 12 to compare. Two waves ended with a host that had lost 27 and 35% of its time.
  A silent dead host also costs every look at the whole fleet 5 s, which came to 19 s before the first wave and 5 s between waves.
- **Back: more work.** The median host spent 69 s on its paced reading, at 40 MB/s with the core 10% idle, and 33 s loading. The last had lost 38% of its time.
- **Forward again: more work.** A first wave takes its snapshots in its own turn, for 63 s. The last host had lost 25% of its time, and loaded for 73 s.
- **Commit: waiting for the disk's budget.** Comparing took about 50 s, the rehearsal 30, and the reading before the mirrors were deleted 130. The rehearsal said throughout what it waited for.
- **Blackout: loading state,** with the cores 9% idle. The last groups to serve were not those that needed a vouching, which the script gave as soon as the others had leaders.
- **Pauses: two slower machines.** Of 84 pauses over 250 ms outside the blackout, 70 were in the cells of hosts 6 and 21, which lost a quarter to a third of their time for long stretches.

### What stands in the way now

1. **The core.** At rest Afloat takes 25 to 31% of it where the floor takes 6, and the tunnels and the hypervisor take 37 to 46%. A write waits for five such machines' schedulers.
2. **Each host reads or writes V several times,** at 35 to 126 MB/s, in the tenth of its core that is left. [Reading less](../design/slow-hosts-in-rollouts.md#left-as-it-is) is the remedy, and was not built.
3. **A starved host still pauses its cell,** for up to 0.95 s here.

### What this run does not show

- **Of [the mends](../design/slow-hosts-in-rollouts.md), it used only the rehearsal's messages.** No host loaded for over two minutes, the first host was not slow, no fork was left behind, and the dead hosts had spares. The others rest on their tests.
  After the read-back, the plan of a repair without a spare found no host with room for the lost one's replicas, and refused.
- **The machines were chosen.** Of 34, the four that lost most time in a trial (12 to 36%) held no replicas, and two of those were the dead hosts. They were destroyed, and replaced by spares, before the fill. The generator was the best of three, and still lost 19% of its time going forward.
  Without its starved seconds, that phase's worst 10 s had a p99 of 90 ms, and the run's worst was the same.
- **One dead host was retired before the commit,** since a fleet of this size returns from a blackout by itself only if at most two hosts are silent.
- The supervisors and the generator ran 8a9361b, which is twenty minutes older. The program was replaced before the rollout, as an operator would install a release.
- The load was not raised until the fleet fell behind.

## Full size

**600 hosts with 4,000 groups, 3.0 TB stored and 150,000 writes a second rolled from the real v1 of 4e5f285d to 8ebf8610b, with six more hosts dead. Then a rack lost power, a zone went back and forward, and all lost power.
Of 471 million answers none was wrong, and no key that was read back was missing. The run did not pass: 39 writes timed out outside the blackout, groups paused for over 2 s, and the commit had not finished when the budget ended.**

It ran once, for 789 core-hours. [The record](../../docs/results/fleet-600.json), [the plot](../../docs/results/fleet.svg) and all tables (`journal/results/600-hosts-tables.md` in commit f61102df7) are made from the raw reports, by the `report.py` of b3baaf994, which only searches faster. [What was changed by hand](#how-the-run-went) is below.
Those tables are as `report.py` printed them, and this page explains them. The commit did not finish, so its row is only the time spent. The 38 generators are 19, started twice.

The limit is counted from what the median machine did with nothing else to do: it read 2,068 MB/s, wrote 1,452, hashed 1,527 and sent 102. V is a host's 2.75 GB of values.
**The limit gives the whole core to the phase.** Under this load the floor leaves 40% of it idle, so no program could come nearer than about 2.5 times.
The last five columns are percent of the hosts' cores, until 90% had finished. "Sending" is the tunnels and network interrupts, and "disk" is time that a core waited for it. The rest is the kernel's threads and the probes.

| phase | s | limit | how it is counted | half | 90% | last | Afloat | sending | disk | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|---|---|
| start | 1.4 | 0.01 | read the program, sync once | 0.5 | 0.7 | 1.4 | | | | | |
| found | 19 | 0.01 | five round trips with a sync | 7 | 8 | 11 | 7 | 5 | 1 | 7 | 81 |
| fill | 684 | 54 | 2 V through each host's network | 658 | 659 | 660 | 23 | 20 | 4 | 12 | 39 |
| forward | 808 | 29 | five zones in turn: copy V, then read and hash both copies | 404 | 600 | 808 | 33 | 31 | 4 | 13 | 17 |
| a zone back | 548 | 1.8 | read and hash V | 401 | 457 | 548 | 33 | 33 | 5 | 16 | 11 |
| that zone forward | 493 | 1.8 | likewise | 165 | 229 | 493 | 34 | 32 | 5 | 16 | 10 |
| commit, **unfinished** | over 377 | 1.8 | hash V | | | | 34 | 32 | 4 | 16 | 11 |
| blackout, until a host has loaded | over 70 | 1.8 | read and hash V | 43 | 69 or more | not sampled | 46 | 24 | 5 | 14 | 8 |
| read-back, by generators | 79 | 5.4 | V / 5 through each host's network | 60 | 76 | 79 | 26 | 37 | 1 | 18 | 21 |

Generators were starved too, by turns, and a starved one reports its own delays. So the last four columns count only the seconds in which a generator had lost under 25% of its time for the last 10 s, which were about two thirds.

| writes, ms | p50 | p99 | worst 10 s | longest pause | unstarved: p50 | p99 | worst 10 s | longest pause |
|---|---|---|---|---|---|---|---|---|
| the floor | 11.5 | 82 | 94 | 949 | 10.5 | 61 | 86 | 949 |
| at rest on v1 | 20.5 | 1,966 | 2,425 | 5,473 | 16.9 | 135 | 156 | 1,243 |
| forward | 21.5 | 393 | 3,867 | 7,513 | 19.5 | 108 | 168 | 2,201 |
| at rest, mirrored | 30.2 | 1,409 | 1,802 | 5,496 | 24.1 | 115 | 127 | 1,047 |
| 21 machines' power cut | 27.1 | 2,294 | 2,818 | 10,570 | 23.6 | 108 | 123 | 1,503 |
| a zone back | 25.6 | 1,114 | 3,539 | 34,199 | 22.0 | 102 | 135 | 2,880 |
| that zone forward | 25.6 | 184 | 606 | 3,273 | 23.0 | 106 | 172 | 3,109 |
| commit | 27.1 | 803 | 4,981 | 7,312 | 24.1 | 108 | 262 | 1,915 |

| | aim | measured | |
|---|---|---|---|
| wrong or lost | none | none | met |
| failed writes | none | 39 | **missed** |
| longest pause | 2 s, and 0.5 s with a fault | 3.1 s, and 1.5 s, even unstarved | **missed** |
| p99 at rest | 1.5 times the floor's | 24 times; unstarved, 2.2 | **missed** |
| a rollout's worst 10 s | twice the floor's p99 | 61 times; unstarved, 4.3, and 2.8 without the commit | **missed** |
| forward | 10 min | 13 min 31 s; 90% were done after 10 min | **missed** |
| all serve after the blackout | 30 s | 46 s after the last host's start; all had leaders after 37 s | **missed** |

All 39 failures came within 5 s at one generator, which had lost 51 to 64% of its time for the 40 s before, and resent 29,000 packets. No other generator saw a pause of over 1.9 s then.
The pauses of over 2 s at unstarved generators were five events. In each, a host of that cell was losing over 60% of its time.

### Why the last were last

- **Forward: the canary, and then slower machines.** All waited 192 s for host 1, of which 110 were its snapshots. It also held the directory, and its core was 4% idle at rest.
  After that the median host took 55 s: 24 to load its state, 15 to compare, and 6 to copy and verify. The slowest tenth had lost 23% of their time to the hypervisor, and the faster half 7%.
  The very last, host 550, was not starved. It began 161 s after its wave, since it had to wait for a starved host of its cell.
- **Back: more work, and the canary again.** The median host spent 82 s on a paced reading before its switch, and 44 s loading. The canary was a slow machine that had just lost power, and took 269 s, as long as the other 119.
- **Forward again: a fault.** A first wave has no wave before it in which to take snapshots, so those took 83 s. Hosts 66 and 271 then could not load their state within `--start-timeout`, so the driver put them back on v1 and halted.
- **Commit: waiting.** Comparing took 45 s. The rehearsal then printed nothing for 140 s, and was waiting for two calls to hosts when I ended it. Run again with `--no-rehearsal`, the commit compared everything again, and after 3 min still waited for snapshots in one cell.
- **Fill: waiting.** The load is a closed loop, so the slowest cell paces all, and hosts were 39% idle. Nine times a generator gave up because one write had not got through in 5 min. Each time the host, of 4e5f285d, had said that it was overloaded.
- **Found: waiting** for host 1.

### What stood in the way

1. **The core is full.** At rest Afloat takes 29 to 32% of it where the floor takes 8, and the tunnels and the hypervisor take half. Disks are not the limit: cores wait 5% of their time for them.
2. **Loading state,** at 121 MB/s from a disk that reads 2,000, with the core 7% idle. That is the longest step of a rollout, and nearly all of a blackout.
3. **The canary is often a slow machine,** and the whole fleet waits for it. In three of the five rollouts here that had one, the driver took a slow host in place of the one in its plan. It seems to take first a host that is behind.
4. **Work that is paced by a noisy machine:** the way back reads at 36 MB/s, and on thirty hosts the reading before a mirror is deleted took 160 s of the commit's 234.
5. **A starved host in a cell still pauses its groups** for 2 to 3 s. Whether it led them was not traced.

### How the run went

- **Only 500 machines could be had.** All were loaded with the floor, and the 22 with the least idle time were left out, as were three generators. 310 had one core and one host. 145 had two cores and two hosts, and the second one's power cuts were only kills and reboots.
  Nineteen generators carried the load. The floor's figures lack a twentieth, whose p99 was 1.7 s. The driver had `--limit 200 --patience 3m`.
- **`afloat repair` gave all of each dead host's replicas to one other host,** which then had 66 or 67 and would have run out of memory. So I began the fill again, after six of the machines that were left out had joined as spares and `afloat rebalance` had run.
- **Seven generators lost their record of the large values** when their fill gave up. So 63% of those were read back, all after the blackout.
- **I stopped the load for 2 min** so that the last hosts could go forward again, and the commit's first 8 s had none either. The keys of the load until then were read back there, before the blackout. Those of the second load were read back after it.
- **The blackout came before the commit,** at protocol level 1, where dead hosts hold up recovery. So the six were started with the rest. **A blackout with dead machines is therefore untested at this size.** Requests may fail in a blackout, and 4.9 million did.
- No budget was left to raise the load until the fleet fell behind.

## Thirty hosts

They began on the real v1 of 4e5f285d with 148 GB stored, and rolled to cdad8745 under 7,500 writes a second. Of 15.8 million answers none was wrong, every key was read back, and no request failed outside the blackout.
One machine had two cores and two hosts. Two machines of an [earlier attempt](#the-attempt-before-it) were left out for being starved.

The median machine read 2,089 MB/s, wrote 1,676, hashed 1,518 and sent 80. The columns are as above.

| phase | s | limit | how it is counted | half | 90% | last | Afloat | sending | disk | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|---|---|
| start | 0.4 | 0.01 | read the program, sync once | 0.3 | 0.3 | 0.4 | | | | | |
| found | 1 | 0.01 | five round trips with a sync | 1 | 1 | 1 | 9 | 7 | 1 | 10 | 73 |
| fill | 300 | 69 | 2 V through each host's network | 292 | 293 | 296 | 35 | 27 | 5 | 12 | 15 |
| forward | 565 | 28 | five zones in turn: copy V, then read and hash both copies | 291 | 545 | 565 | 34 | 29 | 4 | 12 | 14 |
| a zone back | 330 | 1.8 | read and hash V | 268 | 330 | 330 | 33 | 31 | 5 | 13 | 12 |
| that zone forward | 177 | 1.8 | likewise | 143 | 177 | 177 | 35 | 30 | 4 | 13 | 10 |
| commit | 234 | 1.8 | hash V | 166 | 198 | 234 | 36 | 30 | 3 | 15 | 10 |
| blackout, until a host has loaded | 95 | 1.8 | read and hash V | 46 | 72 | 95 | 46 | 26 | 2 | 12 | 7 |
| read-back, by one generator | 51 | 6.9 | V / 5 through each host's network | | | 51 | 17 | 33 | 0 | 10 | 40 |

| writes, ms | p50 | p99 | worst 10 s | longest pause | the process's share of its core, % |
|---|---|---|---|---|---|
| the floor | 8.4 | 38 | 45 | 208 | 7 |
| at rest on v1 | 14.1 | 72 | 78 | 254 | 27 |
| forward | 17.9 | 74 | 168 | 574 | 34 |
| at rest, mirrored | 19.5 | 106 | 115 | 268 | 32 |
| a machine's power cut | 18.9 | 88 | 139 | 670 | |
| a zone back | 17.4 | 70 | 139 | 527 | 33 |
| commit | 17.9 | 104 | 369 | 665 | 36 |
| at rest after the commit, 15 s | 12.8 | 70 | 76 | 242 | 29 |

At rest p99 was 1.9 times the floor's, and in the worst 10 s of going forward 4.4 times. **Both aims, 1.5 and 2, were missed.** After the blackout every group had a leader in 6 s, but the last served only after 35 s, since a leader must load its state first.

The median host spent 28 s loading its state after the restart, 19 s comparing, and 5 s copying and verifying. A wave's last host took up to twice as long as its median one.
The last were the canary, which had to take its snapshots first, and hosts that loaded slowly. They had lost no more to the hypervisor than the others.

### The attempt before it

The same machines first began a rollout to 7998b790, which was given up after 15 minutes and twelve hosts. None of its 10 million answers was wrong.

- **Verifying took the median host 52 s,** paced at 39 MB/s with the core 17% idle. Since a6bccd0e a restart stands for that reading, and it takes 2 s.
- **One starved machine became the canary, and took 520 s** while all waited.
- **Two machines set the whole tail.** With them the floor's p99 was 123 ms and ours 180; without them, 38 and 72. One had 70% of its time stolen and still led four groups, at 47 ms a commit where its peers took 10.
