# The election storm

**Question.** A migration that saturates the disks is said to stall the log, cost heartbeats, and set off elections. [Real machines](../testing/scale-runs.md) showed none with pacing off. Can one be provoked, and what prevents it?

**The run.** Five hosts hold 33 groups and 120 MB of values each, and take 1,250 writes a second. All five copy their whole stores at once, each on the capped disk that holds its log. No file is shared.
No rollout would do that. The code was b9b4b04 with the changes to Pebble and to space, just before their merge. The volumes were in memory, the machine was busy, and each host had `GOMAXPROCS=3`.

```
bench/out/mainjob -bin bin -run storm -scale 0.05 -for 200s -disk-mib 5 [-host-args '--pacing=false --election-timeout=200ms']
```

Only pacing has a setting. A patch that was not kept turned off the rest:

| guards | how they were turned off |
|---|---|
| of the copy: leadership goes to fitter hosts, and the log is compacted first | `judgeFitness` always says `Fit`; `Options.Compacts` is false |
| of Raft: messages do not wait for the disk, and pre-vote | a shard empties its outbox only when no sync is pending or one has just ended; `countPreVotes` starts an election at once if no leader is known |

Each cell has three runs. Elections are those that no leader asked for. The p99 is of the writes during the copy; at rest it was 4 to 39 ms.

**A cap of 5 MiB/s, and the default election timeout of 1 s.** The load alone writes about 4.5 MiB/s.

| turned off | elections | p99, s | longest pause, s |
|---|---|---|---|
| nothing | 0, 0, 0 | 0.51, 0.85, 0.53 | 0.63, 0.55, 0.85 |
| pacing | 0, 0, 0 | 16, 25, 17 | 1.6, 1.4, 1.3 |
| pacing, and the copy's guards | 0, 0, 0 | 2.4, 2.4, 2.2 | 1.2, 0.73, 1.1 |
| pacing, and Raft's guards | **13, 86, 110** | 20, 21, 24 | 3.1, 6.7, 5.0 |
| all | 0, 0, 3 | 4.9, 11, 3.5 | 1.9, 1.8, 3.3 |

No request failed, except 75 in the run with 110 elections.

**A cap of 10 MiB/s, and an election timeout of 200 ms.**

| turned off | elections | p99, s | longest pause, s |
|---|---|---|---|
| nothing | 13, 194, 32 | 9.9, 12, 9.2 | 2.2, 4.6, 4.6 |
| pacing | 76, 6, 73 | 22, 22, 22 | 17, 12, 17 |
| pacing, and the copy's guards | 30, 13, 8 | 7.2, 6.8, 9.8 | 1.5, 1.1, 1.1 |
| pacing, and Raft's guards | **1,037, 1,213, 1,249** | 23, 22, 23 | 26, 26, 23 |
| all | (a), **39,165, 16,822** | 30, 18 | 41, 34 |

(a) This cluster never became whole, even before the copy. In the other two, 11,177 and 4,556 requests failed, and the storm outlasted the cap, so that thousands of keys could not be read back in time.
Some of that may be the patch's doing: Afloat ranks its candidates and relies on pre-vote, where plain Raft draws timeouts at random. No other run of this table failed a request.

**Gentler caps gave no election**, at the default timeout, whatever was turned off: one run each with 240 MB at 20 MiB/s, at 10 MiB/s, and at 20 MiB/s with 500 operations a second.
At 20 MiB/s p99 was 7 ms with every guard, as at rest, 403 ms without pacing, and 283 with none. At 10 MiB/s it was 41, 1,585 and 497.

## What this shows

- **The storm is real, and it is Raft's guards that prevent it.** With them, no run at the default timeout had one election. The two were only turned off together, apart from the gentle runs.
- **Pacing protects latency, not leadership.** It does so even at 5 MiB/s, which is below its floor.
- **Compacting first is the harsher load when it is not paced.** Without it the copy takes nearly twice as long, and stalls the log less.
- **A short timeout on a starved disk is not safe with every guard on.** At 200 ms there were also 520 to 590 handovers in a run, against 10 to 35 at 1 s, and a p99 of 10 s.
  The likely cause is that a sync of 50 ms then makes a host unfit to lead, so that leadership goes round among hosts that are all as slow. That [was so, and is mostly mended](disks-that-stall-by-turns.md), but it was not the cause of the p99.
