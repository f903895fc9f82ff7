# Slow leaders on real hosts

**Decision:** a handover is rehearsed after one slow timing, a hypervisor's share counts against a processor, and a starved host is not asked back however it lost its place.
**Code:** `speed.go` and `cost.go` in `internal/leadership`; `internal/starvation/theft.go`. This builds on [the cost of a leader](the-cost-of-a-leader.md).

## A narrow link
The stage `narrow-leader` took 4.5 s at 7998b790, where 3 are allowed, and 2.6 s with [one admission](one-admission.md). A trace of a run of 2.7 s:

| step | seconds |
|---|---|
| until writes queue at a window | 0.5 |
| the first timing of the leader's paths | 0.6 |
| the second | 0.6 |
| the successor times its paths, and the leader its own once more | 0.6 |
| what is in flight gets through, and the election | 0.4 |

The second timing guarded against a stall, which the third does too. So it was deleted, and ten runs of the stage took 1.7 to 2.6 s, each with one change of leader. The price is a rehearsal, with its padding, after a single slow timing.
Starting the timings before writes queue, and a shorter queue during the handover, were not built: the limit is met without another rule.

## A slow state machine, and all slow
A leader whose state machine takes 50 ms for a batch went after 1.3 s (`slow-machine-leader`). With every state machine, link or processor slow for 12 s, no leader changed (`all-slow`).

## A starved leader that came back
`starved-leader` had once seen a second change after 6 s. Twelve traced runs, three at a time on four cores, did not repeat that: they took 1.2 to 2.8 s, with one change each.
But in two of them the leader had gone for another reason than its cost, once since it was behind. Such a host has no cost as leader to tell of, and that was all that kept the fleet from returning the group to it.
`TestAStarvedPreferredLeaderThatHasLostAnElectionIsNotAskedBack` shows the return in simulated time. Noticeable work now counts as well, on a host that is twice as slow as the leader's. That this was the cause of the one real failure is inferred.

## Time that a hypervisor takes
On 30 virtual machines, one that lost 70% of its time went on leading, at 47 ms a commit where its peers took 10. Those ran 4e5f285d, but this build would have done the same:
a thread's waits do not include stolen time, and the quickest of four timings avoids it. A host's pace is now multiplied by one plus the stolen time over the time worked, from `/proc/stat`.
The arithmetic has a test. It was not tried under a hypervisor that takes much.

## A frozen leader of many busy groups
Simulator seed 790001064 has one permit for each shard, and five busy groups. Their elections came a whole timeout apart. A busy group kept its permit until every follower had applied all that was committed, which under steady writes never happens.
It now keeps it until they have applied the term's first entry. In production that mattered beyond 1,024 busy groups in a shard.
