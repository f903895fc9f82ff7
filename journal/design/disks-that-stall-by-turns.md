# Leadership among disks that stall by turns

**Decision:** a stalled host gives way only to a fit one, and while all voters copy, a leader sits out a stall like its last ones. That mends most of the problem; a rule that mended more was undone.
**Code:** `internal/leadership/stall.go` and `lag.go`. Nothing on the wire changed.

## The problem
[The storm](election-storm.md) at 200 ms and 10 MiB/s had over 500 handovers. The hosts' debug logs of one run show 595 verdicts because a host was unfit, and 188 because a leader lagged.
A capped disk stalls for up to some seconds, and is then quick for a while. Both rules compare hosts at one moment, and at any moment some host looks better. Each handover then needs several syncs on such disks, and some ended in elections.

## Options
The run is that page's, with `-disk-mib 10 -host-args --election-timeout=200ms`, on four cores of a busy machine. Each row is one run. Every answer was checked, and no request failed.

| | handovers | other elections | longest pause, s | p99, s |
|---|---|---|---|---|
| Before. | 494 | 61 | 12.1 | 17.1 |
| No handover for a slow disk or a copy, as a floor. A hung leader would stay. | 0 | 0 | 2.5 | 15.4 |
| Every stall is remembered for 30 timeouts. | 177 | 61 | 9.7 | 15.6 |
| Among slow disks, a leader waits twice its longest stall. | 166 | 0 | 2.9 | 15.3 |
| That wait, and a memory that grows while the stalls go on. | 43 | 0 | 2.8 | 16.5 |
| Both, and a stalled host gives way only to a fit one, not to one that copies. | 39 | 0 | 3.7 | 14.7 |
| Those three, and a leader that lags for a short time takes only a quick successor. | 44 | 0 | 1.8 | 14.8 |

In those trials the longest stall included the one under way, so that wait never ended. The 33 groups need about 33 handovers as the first hosts finish their copies.

## What was undone
We first took the fifth row (113c51c0): repeated stalls kept a host unfit for up to 30 timeouts, and among unfit disks a leader waited twice its longest stall. Four runs had 34 to 80 handovers, no election, and pauses of 2.2 to 3.2 s.
Two independent attacks then found the same regression. After one stall of all disks, as when shared storage fails over, a leader whose disk hung stayed for 20 s, and writes stopped. That is one ordinary fault, and it must cost one election.
Nobody can tell a long stall from a hang until it ends. So the patience is now only for a group whose leader copies and that has no fit voter, which a rollout does not bring about. `TestALeaderWhoseDiskHangsIsReplacedInTimeThoughAllDisksHaveLatelyStalled` guards that.

Below, a stall is forgotten after five timeouts again, and a stalled host gives way only to a fit one.

| | handovers | other elections | longest pause, s | p99, s |
|---|---|---|---|---|
| That alone. | 129 | 26 | 7.3 | 16.1 |
| And the wait, while every voter has stalled within five timeouts. | 212 | 36 | 9.0 | 16.5 |
| The same, and each separate stall adds five timeouts. | 142 | 49 | 10.9 | 17.8 |
| **And the wait, only while all copy.** Chosen. | 186, 118 | 0, 5 | 2.3, 8.6 | 14.4, 17.6 |
| The same, with two hosts of 93481c62. | 142 | 17 | 11.5 | 18.4 |

The wait replaces the fixed one and a half timeouts where it is longer, and ends after 30. With milder settings, the chosen rules leave only the handovers that are wanted:

| | handovers: before; after | p99, ms: before; after |
|---|---|---|
| the default timeout of 1 s | 149; 31 | 167; 160 |
| 200 ms, and `--pacing-floor 1MiB` | 946; 35 | 44; 44 |

The longest stall also tells a leader that can go on from one that must go, which mended [pauses-3](../bugs/pauses/pauses-3-a-stranded-host.md) and deleted a timer.

## Costs
If all copy, and the leader's disk hangs for good, it stays for twice its longest recent stall. A host whose disk hangs while all the others copy gives each group away only once that has a write.

## What is left
In the harshest run, half of the remaining verdicts come from hosts that have finished their copies, and whose disks still stall. Disks that stall by turns without a copy pass leadership on as before.

## Wrong guesses
- We took the handovers for the cause of the p99. It is 15 s with no handover at all. The cause is the copy's floor of 8 MiB/s, on a disk of 10: with a floor of 1 MiB/s it is 44 ms, and the copy takes twice as long. The floor was not changed.
- We dropped the rule that a stalled host gives way only to a fit one, since it gained nothing in the harshest run. With the lower floor, its lack cost 422 handovers: one sync of 50 ms moved all of a host's groups.
