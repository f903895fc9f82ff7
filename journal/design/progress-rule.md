# A leader is judged by what it gets done

**The problem.** At a6566c3 a leader could be bad in five ways, and none of them asked whether writes finish. One that sent heartbeats kept its group
stopped for good if its state machine hung, if only its large packets were lost, or if it was restoring while its followers' hosts restored other groups.
A flapping leader caused gaps of 4.3 s.

**The options.**

1. *The leader judges itself,* and steps down when work waits and nothing moves. A sketch of 15 lines passed the three tests. But on a flapping link the
   resignation can be lost, and the followers then wait a second timeout.
2. *The followers judge.* One that knows of overdue writes, and hears of no commit, asks for pre-votes, and the others stop defending the leader.
   The leader keeps the half that only it can see: followers have applied what it has not, so it hands over.

We chose 2 (`raft/progress.go`). Only 2 was built in full. A follower also answers a forwarded write from its own state machine when the leader is late, so
a hung state machine pauses only the writes that were sent to its own host.

**What went wrong on the way.**

- A follower whose link had just healed had overdue writes and a full log, and caused an election. So a complaint must last half a timeout.
- A follower that is behind must not complain, since the group may be waiting for it. Counting any pending offer of a snapshot as "behind" shielded a leader
  with a stalled disk: 6 s pauses in 9 of 600 seeds. Letting late news of old commits end a complaint cost 2.1 timeouts. So only current work shields.
- A flapping leader kept winning again. The last leader is now refused for a quarter of a timeout.
- Falling back from the data lane to the control lane would get round a bad connection, but it reorders forwarded writes. Rejected.
- Two seeds paused for 2.2 and 2.4 timeouts. A flapping leader committed one write and answered none, and that commit ended the complaints. A follower now sends its writes again when it
  sees a gap in the appends, since they share a connection. That mended one seed, and not the cause. Complaints now count as one as long as they are less than a whole timeout apart, which outlasts one commit.
  The rule still counts commits and not answers, so this is tested, not proved.
- It did go round, in three ways. Slow state machines took turns at being ahead: 20 handovers in 30 timeouts, and none once a leader must be half a timeout behind a follower.
  When no leader could commit there were 52 elections in 60 timeouts, so each leader in a row now gets twice the time. And a drained leader chose the same useless successor
  again and again, so whoever led last now comes last.
- There is now one notion of idle, and the simulator checks it by advancing idle replicas. That found three missed wake-ups at once, and a fourth later: a leader whose own disk filled.

Stopping idle groups' heartbeats altogether, in favour of watching each peer, was considered. It belongs with the cost of a write, not here.

**On real processes.** `afloat-lab torture --for 1s --seed 1 --impairment all`, one run, on six cores of a shared 32-core machine with a load average of 35 to 90.
The election timeout is 500 ms, so the bound is 1 s. The victim leads every group, and connecting takes 1 s. The probes write every 50 ms.

| impairment | longest pause, ms |
|---|---|
| slow or stalled disk, restoring, waiting for a snapshot, dead | 50 to 60 |
| hung or slow state machine | 80, 90 |
| flapping process (130 ms at a time), flapping link (870 ms) | 160, 520 |
| frozen, cannot send, cannot receive, two of five silent | 490 to 520 |
| cannot send, or receive, large packets | 540, 560 |

A second run, with seed 2 at c4b7ba8, also had 560 ms at most. [Suspicion](failure-detection.md) had by then brought a frozen host down to 210 ms.

Unit tests on a clock of their own hold each half of the rule, and that leadership stays put when all are slow (`replica/progress_test.go`).

## Is it simpler?

| | a6566c3 | now |
|---|---|---|
| timing rules | about 40, where they were used | 20 names in `raft/timing.go`, used in about 60 places |
| size rules | about 35, where they were used | 28 names in `raft/limits.go`; 4 stay beside their arguments in `replica/compaction.go` and `mirror.go` |
| gates | 7, in `replica` | none: one scheduler of 6 kinds and 2 priorities, outside it |
| notions of idle | 6 | 1 |
| notions of a bad leader | 5 | 1 rule in two halves; a host's fitness remains, to choose successors and to leave when draining, copying, full or damaged |

| lines, without tests | a6566c3 | before this step | with its core (6bfbe33) | at its end |
|---|---|---|---|---|
| `internal/raft` | 2,735 | 2,993 | 3,271 | 3,314 |
| `internal/replica` | 2,856 | 3,703 | 3,993 | 4,440 |
| `internal/background` | | | 188 | 210 |

**The aim was for the first two to get no longer, and it is missed.** Foundings, incarnations, repair, full disks and compaction had added 1,105 lines before this step.
The step itself added 568 there, although it took rules out: the rule of progress, the rehearsal, the windows and credit did not exist. Most of the rest is
the state machine's new interface and batching, which came at the same time. The two columns of rules were not counted in the same way: the first counts uses, the second names.
After the attack on this step, and with other steps' work, the two packages had 3,439 and 5,145 lines. Its mending added rules: see [overload](admission.md).
