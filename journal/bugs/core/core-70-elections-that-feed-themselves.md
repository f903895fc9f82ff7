# With tens of thousands of groups, a restart began elections that did not end (core-70, known-17)

**Who found it.** An independent test of scale.

**How it showed.** Three real hosts with 40,000 groups shared four cores, and were restarted together. After 20 s, 33,707 groups had no leader, and one host had dropped 8.9 million messages.

**The cause.** A round of the event loop takes about 16,384 messages at most, and then runs the timers of every replica. With enough groups those ask more than the next round can read.
The answers then wait for longer than a timeout, or are dropped, so each new leader is given up.

**The fix, which is partial,** is `Shard.AdvanceBehind`. After a full inbox the shard's clock stands still, for up to eight rounds in a row, so the backlog is read first. Safety rests on no timer, so the models are unchanged.

| until every group had a leader; one run each | 25,000 | 40,000 | 70,000 | 100,000 |
|---|---|---|---|---|
| before | 6.0 s | not in 20 s | | |
| at most 1,024 requests for votes in a round | | not in 20 s | | |
| skip the timers for two beats while behind, but let the clock run | | 4.0 s | not in 20 s | |
| both of those | | 8.8 s | | |
| stop the clock while behind, for two beats at most | | not in 20 s | not in 20 s | |
| **stop the clock while behind, for eight rounds at most** | 1.7 s | 2.7 s | 6.6 s | 21 s |

The bound on campaigns was the expected cure, and only slowed the other.

**The tests.** `TestAShardReadsItsBacklogBeforeItGivesALeaderUpButNotForEver`. The finder's script passes with 25,000 groups, and twice with 50,000. At 50,000 a kill paused a sampled group for 1.8 s at most, and a switch caused no election.
No ordinary test has a loop whose inbox is full, and the simulator has no such inbox.

**The cost.** A shard whose inbox stays full runs its timers, and so sends its heartbeats, in only one round of nine. If nine rounds take more than two beats, its clock runs slow.

**What is left.** Nothing refuses more groups than a host can carry. `TestThousandsOfGroupsOnOneCoreElectLeadersAfterARestart` gives one core about four cores' worth of heartbeats, and still fails.
A kill is not shown to be better: at 40,000 groups the longest pause was 4.2 s in one run before, and 6.9 s and 1.4 s in two runs after.
