# Permits, and ticking in slices

**Decision.** A shard bounds how many replicas campaign, transfer or are roused at once, lets groups with requests go first, and ticks many replicas in slices.
**It holds.** Beside a host of f88932a2 it keeps the other hosts serving, but cannot carry that host.
**Code.** `internal/raft/{permit,rest}.go`, `internal/replica/{permit,tick,capacity}.go`.

Figures are from `bench/dense` with three hosts of two cores, one run each, on a machine whose load was 40 to 130 on 32 cores. They differ by a third from run to run. [The results](../results/dense.md) have quieter ones.

## The problem

With 50,000 groups, a restart of all hosts left 48,426 without a leader after 25 s, and one host had dropped 15.7 million messages. Every candidate asked again on each beat. A round ticked all replicas,
and so sent 100,000 questions, but read only 16,384 messages. Answers then took longer than the election timeout, so even the winners were deposed.

The simulator had no processor. With a cost for each message and bounded queues it still did not collapse: queues overflowed, and all groups healed within 5 s. It needed the cost of advancing a replica too,
since that makes every round a beat. With 0.75 µs a message and 0.8 µs an advance, both times 250 for 200 groups, six of eight cases never healed.

## The options

| option | result |
|---|---|
| Larger queues | A review had tried that. 50,000 groups came through, but the cliff only moves. |
| Longer, random back-off for each candidate | Not built. The rate of questions would still grow with the groups, and small fleets would pay for it. |
| A bound on open campaigns, each ended by its answers | Chosen. It has no effect below 1,024 replicas a shard. |

## What each part gains

| change | before | after |
|---|---|---|
| Permits and slices | collapse at 50,000 | 100,000 at level 3 restart in 23 s |
| Places for replay and for loads grow with the replicas, and an idle follower applies at once (made together) | restart 23 s, drain 6.2 s, all led 3.0 s after a kill | 11.7 s, 2.9 s, 1.5 s |
| An idle replica is ticked only when heartbeats are due | 0.90 cores for 50,000 below level 3 | 0.73 |
| It is not advanced for a heartbeat that changes nothing (`Node.Rest`) | 0.73 cores, and a busy group's p99 of 71 ms | 0.42, and 31 ms |
| Most pre-votes of a peer that floods are ignored | 40,000 groups, one host of f88932a2, 30 s after a restart of all: 23,000 leaderless on each new host | none |
| The shard's clock waits for its sweep | in the simulator, 307 elections among 200 groups when all hosts were 16 times slower for 20 s | none |

The last row came from a run with 62,500 groups below level 3, while the machine's load was 110. The hosts had no time for their heartbeats, a backend switch cost 41,000 elections, and a busy group paused for 6.5 s.
Bounded elections had kept that from being a collapse, but hosts that are all slow should not time each other out at all.

A place for background work changes hands once in a round, so eight places held 100,000 replays to the pace of the rounds. What is left is memory latency: the profile's top lines are the first touch of each node, and the map of replicas.

## What failed

- **Granting a permit at the end of the round.** The leadership policy gives some verdicts once, and then waits seconds, so a transfer that was told to wait never began. Eight tests showed that. A free permit is now given at once.
- **Leaving pre-votes against a sitting leader unanswered** (16064d71) was to let heartbeats through to a restarting host of f88932a2. It gained nothing at 30,000, 40,000 or 50,000 groups.
  The harm came from the pre-votes that were *granted*: that host won more groups than it could lead. With 50,000 groups on the busy machine, it did not catch up within a minute even as a follower.
- **One line for all** was never built, since three cases rule it out. A request must not wait for 33,000 idle groups. Two survivors would campaign for the same groups in the same order, so the first in rank goes first.
  And groups without a quorum would keep their permits, so a permit runs out while others wait, and its holder moves to a line with longer turns.

## The limit

`Config.MaxReplicas` is a count, and not a measurement of load, so that the same call gets the same answer. A replica below level 3 counts as four. That keeps a host under the 65,536 slots that dialect 2 has for
heartbeats, a number which is frozen with the dialect. Sleeping groups use no slots, so the table did not have to grow.

## The store

`mirror.report` looked at every group after every step, and a switch of 100,000 groups was unfinished after 60 s. Running totals would have to be kept at every place that changes a shadow, and a switch's verdict would come to rest on them.
So the verdicts still survey, and reports reuse a survey for 10 ms for each thousand groups, or 30 times as long while nothing is written. The switch then took 27 to 43 s. Its last step still compares all records while writes wait, for 0.4 to 0.8 s.
