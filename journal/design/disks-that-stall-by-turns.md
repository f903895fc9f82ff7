# Leadership stays put among disks that stall by turns

**Decision:** a host remembers its own stalls. Repeated ones keep it unfit for longer, and among slow disks a leader sits out a stall like its last ones.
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

In those trials the longest stall included the one under way, so that wait never ended. The chosen form counts only stalls that have ended.
Each of the first two changes mends one of the two rules. The last two gain nothing more, and were dropped. The 33 groups need about 33 handovers as the first hosts finish their copies.

## What was chosen
- A first slow sync counts for five timeouts, as before. Each one that follows adds twenty times its length, up to 30 timeouts. That replaces the fixed five. A single hiccup must not keep a host's groups from it for half a minute.
- While no other voter has a quick disk, a leader lags only after twice its longest recent stall. That replaces the fixed one and a half timeouts wherever it is longer.

The same measure tells a leader that can go on from one that must go, which mended [pauses-3](../bugs/pauses/pauses-3-a-stranded-host.md) and deleted a timer.

## Costs
A host that has stalled repeatedly gets its groups back up to 30 timeouts later, where it took five. If every disk of a group keeps stalling, and the leader's then hangs for good, the pause is twice its longest stall.
With one slow disk nothing changes: the others are quick, so its leader goes after half a timeout.

## A wrong guess
We took the handovers for the cause of the p99. It is 15 s with no handover at all.
