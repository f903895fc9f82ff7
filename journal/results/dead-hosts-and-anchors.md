# Blackouts, and rollouts past dead hosts

Single runs of `test/promises`, on a busy machine. None had a wrong answer or a lost write.

## Anchors
Two hosts are dead throughout, so two groups have four voters of five. No command is given. The anchors are in a folder that keeps its power, so this does not show that they are synced.

| every group served, after a blackout of | 20 hosts | 80 hosts |
|---|---|---|
| a cell | 1.3 s | 1.0 s |
| two zones | 1.3 s | 1.6 s |
| everything | 1.5 s | 2.1 s |

The stage `blackouts-anchored` has 150 hosts by default, which was not run: 80 took 9.6 GiB, of 15 that were at hand.

## `earlier-dead-hosts` with 50 hosts
All hosts shared four cores, and took 9.7 GiB. Forward with a death took 100 s, back 25 s, forward again 32 s, and the commit 21 s. Each succeeded at its first run. The dead were in the fleet again 25 s after their return.

**The stage failed,** since group 10 seemed to complete no write for 2.028 s, where 2 are allowed. The group was serving: in that time it answered four pipelines, each within 16 ms, and those do not count as the end of a pause.
Its two other writers pick a host at random after a failure, and each spent the time on two dials of a second to dead hosts. No write of theirs reached a live host. The stage is unchanged, and was not run again.

## The measure
With 25 hosts and seed 90331, and a writer added at each member, the stage passed: the longest pause was 130 ms, and no attempt at a live host took a second.
Judged by the two roaming clients alone, the same record has four gaps of 1.0 to 1.3 s. In each, those clients were dialling dead hosts, and the other writers completed 51 to 72 writes.
Their own random choice took them there. Hosts that hold no replica of a group named a dead host in nine redirects, beside 4,161 failed dials: such a host goes by the directory, until the repair.

## 150 hosts
One run of each stage at 1741b16ee, with seed 90401, on 32 cores that others shared at a load average of 60 to 290. All passed, and none of 5.7 million answers was wrong.

`earlier-dead-hosts` took 37 GiB. Three hosts were dead, and the longest pause was 448 ms, at the first death. Forward with a death in its wave took 128 s, back 31 s, forward again 49 s, and the commit 19 s, each at its first run. The dead were in the fleet again 26 s after their return.

| with two hosts dead, the groups served after a blackout of | without anchors: the 28 or 30 that had every voter | with anchors: all 30 |
|---|---|---|
| a cell | 1.7 s | 0.3 s |
| two zones | 1.0 s | 0.4 s |
| everything | 3.1 s | 1.1 s |

Without anchors, status's one command revived the two groups that lacked a voter.
