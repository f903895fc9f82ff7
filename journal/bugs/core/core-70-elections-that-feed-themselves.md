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

A kill is not shown to be better: at 40,000 groups the longest pause was 4.2 s in one run before, and 6.9 s and 1.4 s in two runs after.

## More groups than a host can carry

**The fix** is `internal/replica/capacity.go`. A founder refuses a group beyond 50,000 for each shard and second of the election timeout. That uses a spare value in its answer, at any level; a proposer on 93481c62 ignores it.
A store that has more still opens, and a change of members is not refused, since a repair must be able to refill it. So beyond 40,000 a shard times each beat, and its clock stands still until eight times that has passed.

`TestThousandsOfGroupsOnOneCoreElectLeadersAfterARestart` gives one core about four cores' worth of heartbeats. It always failed.

| times a beat's work | at most, for each replica | runs that passed, on a loaded machine |
|---|---|---|
| 8 | 4 µs | 4 of 7 |
| 8 | 12 µs | 4 of 4 |
| **8** | **16 µs** | 10 of 10, in about 3 s |
| 16, 24 or 32 | 8, 4 and 8 µs | 12 of 12 |

By reasoning, we did not slow smaller shards: a beat that also sends many writes would delay their heartbeats, and cause elections.

**The tests.** `TestAFounderRefusesMoreGroupsThanItCanCarry` and `TestOnlyAShardWithTooManyGroupsSlowsItsBeatsToWhatTheyCost`. The test above has a limit of 10 s on the real clock, and fails 20 of 20 on a fifth of a core, so it stays among the expected failures.
Real hosts refuse too; with 6,144 calls at once they overshot a trial limit of 40,000 by about 3,700. With 18,000 groups, a timeout of 100 ms and four cores, they elected in 1.2 s both with and without the slower clock.

**The cost.** Two readings of the clock in each round. Beyond 40,000, a dead leader is noticed later and requests time out later, by as much as the beats are stretched.

**What is left.** The limit does not know how fast the processor is, so a starved host can be overwhelmed below it.
