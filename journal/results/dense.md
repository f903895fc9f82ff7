# 100,000 groups on a host

Three hosts run as processes on one AMD EPYC machine, each with `GOMAXPROCS=2`, default settings and a replica of every group. The state machine is a counter. In `bench/`, run
`go run ./dense -groups 100000`, or `-groups 50000 -level 2`. During a fault, 60 busy groups each take 20 writes a second, and a random idle group takes one every 4 ms.
A pause is the longest that one of those writes took. At the end every group is read, and the sum of the counters is checked against the writes. It was right in every run that got that far.

## With clients waiting at every group

After a restart, every group now has a read waiting at once, which is retried until it is answered. These are **single runs** of 100,000 groups on a quiet 32-core machine, eight cores to a fleet, with the stores on its disk.
`-fleet` runs package fleet too. [The design](../design/dense-restarts.md) says what changed.

**Since then** a restart on Pebble has become a third shorter, and the idle figure with `-fleet` has proved to be 0.030: see the design.

| | measured | aim |
|---|---|---|
| idle cores a host | 0.024; **0.052** with `-fleet`, most of it the collector | 0.03 |
| a host is killed: pause of a busy group | 142 ms; **274** with `-fleet` | 250 ms |
| all restart, on flat files: until every group has answered | 8.7 s | |
| a blackout, on flat files | 13.5 s | |
| all restart, on Pebble beside a mirror | **28 s** | 10 s |
| a blackout, likewise | **44 s** | 10 s |
| a commit, which compares every group and raises its level | 28 s, of which 17 compare | 60 s |

One more run at bb4f1f528, without `-fleet`, had a quiet 32-core machine to itself (`-steps idle,kill,pebble,restart`). A host idled at 0.019 cores, and a kill paused a busy group for 144 ms.
After a restart on Pebble all groups had answered in **12.4 s**, of which the start took 4.6. That still misses the 10 s. The blackout was not run again.

## Earlier, with 1,024 reads at a time

The ranges are over one to six runs, on a machine that other work kept at a load of 40 to 120 on 32 cores. The work is bound by the latency of memory, so neighbours slow it: with four such fleets
at once on another machine, idle cores were 0.033 to 0.039, and a freeze paused a busy group for 390 to 570 ms.

| | f88932a2, 50,000 groups | 50,000 at level 2 | 100,000 at level 3 | aim at level 3 |
|---|---|---|---|---|
| idle cores a host | 0.74 | 0.42 to 0.45 | 0.017 to 0.028; 0.04 beside a mirror | 0.03 |
| p99 of one group at 1,000 writes a second | 175 ms | 31 ms | 2.7 and 3.4 ms, against 2.6 and 2.8 alone (a) | 1.5 times that alone |
| a host is killed: pause of a busy group | collapse | 510 to 610 ms | 140 to **380** ms | 250 ms |
| a host freezes: the same | 1.7 s | 440 to 480 ms | 170 to **320** ms | 250 ms |
| either: pause of an idle group | | 440 to 660 ms | 150 to 380 ms | 2 s |
| either: until the last idle group has a leader | | 2.3 to 3.3 s | 1.5 to 3.3 s | |
| all restart: until every group has answered a read | collapse | 9 to 13 s | 8.6 to **13.8** s | 10 s |
| a host switches backend | collapse | 22 to 40 s (b) | 27 to 43 s, with no unplanned election; the longest pause is 0.4 to 0.8 s | 60 s |
| a host returns on an empty disk: until all are healthy | | | 8.6 s | |
| heap a replica | 6.7 kB | 6.4 to 6.8 kB | 6.0 to 6.6 kB; 7.2 to 7.9 beside a mirror | |

(a) Two runs on the second machine.

(b) Three runs had 0, 17,000 and 5,500 unplanned elections, and paused a busy group for 0.5, 5.2 and 1.3 s. The last was at a load of 240.
The switching host probably had too little processor time for its heartbeats; that was not confirmed.

**Small fleets.** With 60 groups at level 2, run alternately three times on the second machine, a freeze paused writes for 107 to 125 ms, against 205 to 212 with f88932a2.
A kill paused them for 12 to 14 ms, against 5 to 12. This build ran beside four large fleets, and f88932a2 beside one.

**At the limits,** one run each. 240,000 groups at level 3 idled at 0.05 cores, paused for 0.6 s at a kill, and restarted in 38 s. 62,500 at level 2 idled at 0.54 cores, paused for 0.8 s, and restarted in 16 s.

**Beside a host of f88932a2** (`-last-host`), 30,000 groups came through a restart of all and that host's kill and return. With 40,000, every group had a leader 30 s after a restart of all, but not all had been read by then.
With 50,000, that host did not catch up within a minute of its return.
