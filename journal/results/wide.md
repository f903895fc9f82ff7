# Wide fleets on one machine

600 hosts with 4,000 groups of five were founded, used at every door, restarted all at once, rolled forward, committed and blacked out. 1,000 were founded and used.
**A host's CPU and connections for a start, a restart, a rollout, a commit and a blackout are within 1.5 times those among 50. `init` costs 1.65 times the CPU, and the doors' first use 1.8 times, with 2.9 times the dials. Those two miss our aim.**

```
make build && make -C bench wide WIDE="-hosts 600"
```

The figures are **single runs** at a86f5aa6, on one quiet 32-core machine. Each host is a supervisor, a door and a host process, with one processor and `GOGC=100`, without TLS or load, and with its store in memory.
600 idle hosts take 13 of the cores, and every step fills the machine, which makes each instruction dearer. So the column for 50 is the mean of **twelve fleets of 50 that ran at once**.

| for each host | CPU ms (a), 50 hosts | 600 | ratio | dials (a), 50 hosts | 600 | ratio | seconds, 600 | CPU ms at 600, before (b) |
|---|---|---|---|---|---|---|---|---|
| an idle second | 20 | 20 | 1.0 | 0.4 | 0.4 | 1.0 | | 21 |
| all start empty, with the idling | 150 (c) | 164 | 1.1 | 15 (c) | 15 | 1.0 | 3.6 | 619 |
| `init`, and 2 s more | 96 | 158 | **1.65** | 41 | 43 | 1.1 | 9.7 | 247 |
| one host restarts | 97 | 111 | 1.2 | 36 | 36 | 1.0 | | 91 |
| a client writes eight keys at each door | 41 | 74 | **1.8** | 12 | 35 | **2.9** | 2 | a write failed |
| all restart, doors too | 159 | 209 | 1.3 | 56 | 78 | 1.4 | 9.2 | |
| forward | 426 | 453 | 1.1 | 95 | 98 | 1.0 | 35 | |
| commit | 73 | 66 | 0.9 | 5.5 | 3.6 | 0.7 | 5.2 | |
| a blackout | 331 | 428 | 1.3 | 97 | 142 | 1.5 | 17 | |

(a) Beyond what the host would have used idling meanwhile. With the idling, `init`, a restart, forward and a blackout cost 1.6 to 1.7 times, since they take longer when one fleet has the whole machine. The dials of the first two steps include the idle ones.
(b) At the commit "Give the stages of a run on many machines a time limit", before [the work on doors and starts](../design/doors-among-many.md).
(c) One fleet alone, in an earlier run. The twelve took 298 ms, probably because they were the first to touch the machine's memory. That earlier run also had 600 hosts, under a profiler and as the first to touch it, and they took 429 ms. So this ratio is the least sure.

An idle host has 26 connections open among 50, 27 among 600 and 28 among 1,000. In the doors' step all 600 write in the same instant, so hosts are slow, and doors dial their other members to ask who leads. That is the likely cause of the extra dials, and was not confirmed.

**1,000 hosts,** with an election timeout of 3 s so that they idle at 12 ms a second, started in 10 s and were founded in 22. A host paid 275 ms for its start, 326 for `init`, 110 for a restart of its own and 81 for its door's first use. `status` took 0.9 s. They were not rolled.

The operator's commands are linear in the fleet. For each host, `status` takes 1.6 ms of CPU and `rollout forward` 67 ms. At 600 hosts the driver kept 1.2 cores busy, so give it several.

## Again, with the doors' mend

The same method at bb4f1f528, on a quiet 32-core machine. The first three rows ran twice, and the others once. The first run of 50 was also the first to touch the machine's memory.

| for each host | CPU ms (a), 50 hosts | 600 | ratio | dials (a), 50 hosts | 600 | ratio | seconds, 600 |
|---|---|---|---|---|---|---|---|
| all start empty, with the idling | 328, 139 | 195, 166 | 0.6, 1.2 | 17, 16 | 15, 16 | 0.9, 1.0 | 4.2, 3.7 |
| `init`, with the idling | 203, 161 | 392, 308 | **1.9, 1.9** | 41, 41 | 43, 43 | 1.1, 1.0 | 10.5, 8.6 |
| a client writes eight keys at each door | 52, 39 | 54, 52 | 1.0, 1.3 | 8.8, 8.5 | 11.7, 10.7 | 1.3, 1.3 | 9.6, 9.6 |
| all restart, doors too | 159 | 191 | 1.2 | 69 | 89 | 1.3 | 8.5 |
| forward | 418 | 501 | 1.2 | 108 | 113 | 1.0 | 35 |
| commit | 45 | 133 | **3.0** | 4.9 | 2.1 | 0.4 | 11.7 |
| a blackout | 296 | 404 | 1.4 | 101 | 172 | **1.7** | 17 |

**The doors now meet the aim of 1.5 times. The commit's CPU and a blackout's dials no longer do, and `init` still does not.** Less the idling, `init` cost 85 and 65 ms among 50, and 170 and 125 among 600, which is 2.0 and 1.9 times.
The commit is the least sure: its figure is what is left of 149 and 405 ms when an estimate of the idling is taken off, and the step took 11.7 s where it had taken 5.2. That the rehearsal's survey of an idle fleet is the cause is a guess. Neither was traced.

## 10,000 hosts, on paper

This extends the straight line through 50 and 600 hosts, at 6.67 groups a host. Where the line through 1,000 is steeper, that is the upper figure. The last three rows were measured at full size, once, with an earlier build.

| | at 10,000 hosts |
|---|---|
| a host restarts, CPU s | 0.4 |
| all restart; a blackout: CPU s of a host | 1.1; 2.1 |
| its dials then | 450; 900 |
| `init`, CPU s of a host; of one of the directory's | 1.2 to 2.4; 15 to 27 |
| forward, CPU s of a host; of the driver | 0.9; 670 |
| `status`, CPU s | 16 |
| the directory, MB; compressed, as it is sent | 5.8; 1.1 |
| a host follows one change, CPU ms | 36 |
| `init` places the groups, CPU s | 1 |

So no host pays more than a few seconds for any step. What still grows is that each host keeps the whole directory, and each door the whole topology: the fleet's total for a start has a term of N², at about 25 µs.
The directory's hosts paid 0.25, 1.05 and 2.8 s for `init`, which is more than linear. Each batch of marks costs them a pass over all groups, and a full machine makes more batches. If that went on, they would pay 300 s. The batches have since been made longer with the number of groups, which was not measured.

A host pauses 2 ms for each host of the fleet between two requests for news. So following changes takes the same share of its time at any size, and news takes up to 30 s to reach 10,000 hosts.

These limits stop such a fleet, or come close:

- **kv has 16,384 slots, so it can use no more groups than that.** At 6.67 groups a host that is 2,457 hosts. Your own state machines have no such limit.
- A door that serves keys of every group has a connection to every leader's host, and a host takes 10,000 by default. Beyond a few thousand hosts, put doors only beside the applications.
- The first directory is one command of at most 8 MiB, which is about 14,000 such hosts. More can be added afterwards.
- In `init`, the first host has 30 s to place the groups and to ask every host. At the cost of `status`, 10,000 hosts take one core 16 s, without TLS.
- An admin port takes 4,096 connections. In `init` and in a commit, each of the directory's five hosts would have about 2,700.

[The earlier run of 400 hosts](../design/wide-fleets.md) is in this file's history, at 06310bc8.
